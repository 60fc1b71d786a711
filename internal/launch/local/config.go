package local

import (
	"fmt"
	"strconv"
	"time"

	"halyard.example/kedge/internal/base/errcode"
)

// MaxNodes bounds a local cluster, so that a slip of the finger cannot exhaust the machine.
const MaxNodes = 2048

// Config describes a cluster to start. A zero field takes the agent's or the store's default.
type Config struct {
	Dir    string
	Binary string // the kedge program; by default the running one

	Nodes     int
	Racks     int   // Nodes are divided as evenly as possible; by default 4, or Nodes if that is less
	RackSizes []int // unequal racks, in place of Nodes and Racks
	Spares    int   // more nodes, in a rack of their own, on which NodeOf places no rank

	Diskless    bool
	Memory      string // as the agent's flag, such as "1GiB"
	Disk        string
	Keep        int
	KeepDurable int
	Copies      int
	RestoreWait time.Duration // by default 10 s
	AgentArgs   []string      // for every agent; they override the above

	StoreRate  string   // such as "100MB/s"
	Store      string   // a store elsewhere, for which there is no server
	PlainStore bool     // no server: agents use Dir/store directly
	StoreHost  string   // where the server listens; by default on loopback
	StoreArgs  []string // for the server

	// Attached makes the cluster's processes die with the one that started them.
	Attached bool `json:"-"`
	// Customize may change each node before it first starts.
	Customize func(*Node) `json:"-"`
}

// Node is one simulated machine.
type Node struct {
	Index int
	Name  string // "node" and Index
	Rack  string
	Spare bool

	Prefix []string // goes before the command of its agent and of ranks from Command, such as ip netns exec
	Listen string   // the agent's --listen
	Args   []string // more flags for its agent; they override the cluster's
	Env    []string // more variables for its agent
}

// rackSizes checks the configuration and returns how many working nodes each rack has.
func (cfg *Config) rackSizes() ([]int, error) {
	if cfg.Dir == "" {
		return nil, errcode.New(errcode.Invalid, "a local cluster needs a directory; give one with --dir")
	}
	if min(cfg.Racks, cfg.Spares, cfg.Keep, cfg.KeepDurable, cfg.Copies) < 0 || cfg.RestoreWait < 0 {
		return nil, errcode.New(errcode.Invalid, "racks, spares, keep, keep-durable, copies and restore-wait cannot be negative")
	}
	if cfg.PlainStore && cfg.StoreRate != "" {
		return nil, errcode.New(errcode.Invalid, "a plain store has no server to throttle; leave out --plain-store or --store-rate")
	}
	total := cfg.Nodes
	if len(cfg.RackSizes) > 0 {
		total = 0
		for _, size := range cfg.RackSizes {
			if size < 1 || size > MaxNodes {
				return nil, errcode.New(errcode.Invalid, "a rack cannot have %d nodes; give each 1 to %d", size, MaxNodes)
			}
			total += size
		}
	}
	if total < 1 || total > MaxNodes-cfg.Spares {
		return nil, errcode.New(errcode.Invalid, "a local cluster has 1 to %d nodes, spares included; correct --nodes or --spares", MaxNodes)
	}
	if len(cfg.RackSizes) > 0 {
		return cfg.RackSizes, nil
	}
	racks := cfg.Racks
	if racks == 0 {
		racks = min(4, total)
	}
	if racks > total {
		return nil, errcode.New(errcode.Invalid, "%d nodes cannot fill %d racks; lower --racks or raise --nodes", total, racks)
	}
	sizes := make([]int, racks)
	for node := range total {
		sizes[node*racks/total]++
	}
	return sizes, nil
}

// agentFlags are the flags that all agents share.
func (cfg *Config) agentFlags() []string {
	flags := []string{"--restore-wait", cfg.RestoreWait.String()}
	add := func(name string, value int) {
		if value != 0 {
			flags = append(flags, name, strconv.Itoa(value))
		}
	}
	if cfg.Memory != "" {
		flags = append(flags, "--memory", cfg.Memory)
	}
	if cfg.Disk != "" {
		flags = append(flags, "--disk", cfg.Disk)
	}
	add("--keep", cfg.Keep)
	add("--keep-durable", cfg.KeepDurable)
	add("--copies", cfg.Copies)
	return append(flags, cfg.AgentArgs...)
}

func rackName(index int) string { return fmt.Sprint("rack", index) }
