// Package bench measures Kedge on a local cluster, beside the hardware's floors
// and beside blocking file-per-rank writes.
package bench

import (
	"context"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/lab/ocean"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/node/affinity"
)

const (
	maxRanksPerNode = 1024
	maxRegions      = 10000
	minShardBytes   = 4 << 10
	// memoryPerState is the default cap, in units of a node's state: two
	// checkpoints of its own, one of its partner's, and room for uneven shards.
	memoryPerState = 4
	minMemory      = 128 << 20
	minStoreRate   = 1e6 // the cluster's own log shares the store's budget with a drain's chunks
)

// Config is what all the benchmarks share.
type Config struct {
	Dir    string `json:"-"` // the cluster goes in a new directory under it
	Binary string `json:"-"`
	// Progress, if it is not nil, gets a line for each measurement as it is made.
	Progress io.Writer `json:"-"`

	Nodes        int           `json:"nodes"`
	Racks        int           `json:"racks"`
	RanksPerNode int           `json:"ranks_per_node"`
	ShardBytes   int64         `json:"shard_bytes"` // the mean
	Regions      int           `json:"regions"`     // of each rank
	Mode         string        `json:"mode"`
	FreeCores    int           `json:"spare_cores"` // negative: nothing is pinned
	Diskless     bool          `json:"diskless"`
	Memory       int64         `json:"memory_bytes"`
	StoreRate    int64         `json:"store_bytes_per_s"`
	Step         time.Duration `json:"step_ns"`
	Repeats      int           `json:"repeats"`
	Seed         uint64        `json:"seed"`
	AgentArgs    []string      `json:"agent_args,omitempty"`
	Schedule     Schedule      `json:"schedule,omitzero"` // for Job only

	holders int // nodes with no ranks
}

func (cfg *Config) ranks() int        { return cfg.Nodes * cfg.RanksPerNode }
func (cfg *Config) stateBytes() int64 { return int64(cfg.ranks()) * cfg.ShardBytes }

// complete checks the settings and fills in those that follow from others. By
// default the store takes drainTime to hold the whole state.
func (cfg *Config) complete(drainTime time.Duration) error {
	var machine unix.Sysinfo_t
	if err := unix.Sysinfo(&machine); err != nil {
		return err
	}
	switch {
	case !slices.Contains([]string{ocean.Auto, ocean.COW, ocean.Deferred, ocean.Copy}, cfg.Mode):
		return errcode.New(errcode.Invalid, "there is no mode %q; choose auto, cow, deferred or copy", cfg.Mode)
	case cfg.Nodes+cfg.holders < 2 || cfg.Nodes > local.MaxNodes || cfg.Racks == 1:
		return errcode.New(errcode.Invalid, "a benchmark needs 2 to %d nodes in at least 2 racks; correct --nodes or --racks", local.MaxNodes)
	case cfg.Regions < 1 || cfg.Regions > maxRegions:
		return errcode.New(errcode.Invalid, "--regions must be from 1 to %d", maxRegions)
	case cfg.RanksPerNode < 1 || cfg.RanksPerNode > maxRanksPerNode:
		return errcode.New(errcode.Invalid, "--ranks-per-node must be from 1 to %d", maxRanksPerNode)
	case cfg.ShardBytes < minShardBytes || cfg.Repeats < 1 || cfg.Step <= 0:
		return errcode.New(errcode.Invalid, "--size must be at least 4KiB, and --repeats and --step must be positive")
	// The state, its snapshot and the partner's copy are all in this machine's memory.
	case 3*float64(cfg.ShardBytes)*float64(cfg.ranks()) > float64(machine.Totalram)*float64(machine.Unit):
		return errcode.New(errcode.NoRoom, "this machine's memory cannot hold the state three times; lower --size, --nodes or --ranks-per-node")
	}
	if cfg.Racks == 0 {
		cfg.Racks = min(4, cfg.Nodes)
	}
	if cfg.Memory == 0 {
		cfg.Memory = max(minMemory, memoryPerState*int64(cfg.RanksPerNode)*cfg.ShardBytes)
		if cfg.Diskless {
			cfg.Memory *= 3 // every retained checkpoint stays in memory too
		}
	}
	if cfg.StoreRate == 0 {
		cfg.StoreRate = max(minStoreRate, int64(float64(cfg.stateBytes())/drainTime.Seconds()))
	}
	return nil
}

// bench is one benchmark at work.
type bench struct {
	Config
	setup      local.Config
	cluster    *local.Cluster
	report     *Report
	place      []int  // each rank's node
	generation uint64 // of the newest data; no two checkpoints hold the same
	passes     int    // over each block, for a step that lasts Step
	peakMemory uint64 // the most that any agent has had resident
	// peakOverhead is the most that any agent has had besides the buffers that its cap bounds.
	peakOverhead uint64
}

// run gives measure a running cluster, and reports what it measured.
func run(ctx context.Context, name string, cfg Config, shape func(*local.Config), measure func(*bench, context.Context) error) (*Report, error) {
	b := &bench{Config: cfg, report: newReport(name, cfg), passes: 1}
	if wanted := cfg.ranks() + cfg.Nodes*max(0, cfg.FreeCores); wanted > runtime.NumCPU() {
		b.report.note("this wants %d cores and has %d, so the times include waits for a core", wanted, runtime.NumCPU())
	}
	pin, err := cfg.pinning()
	if err != nil {
		return nil, err
	}
	return b.report, local.InTempDir(ctx, cfg.Dir, func(dir string) (err error) {
		b.setup = local.Config{Dir: dir, Binary: cfg.Binary, Nodes: cfg.Nodes + cfg.holders, Racks: cfg.Racks, Diskless: cfg.Diskless,
			Memory: fmt.Sprint(cfg.Memory), StoreRate: fmt.Sprint(cfg.StoreRate, "B/s"), AgentArgs: cfg.AgentArgs, Attached: true, Customize: pin}
		if shape != nil {
			shape(&b.setup)
		}
		if b.cluster, err = local.Up(ctx, b.setup); err != nil {
			return err
		}
		for rank := range cfg.ranks() {
			b.place = append(b.place, rank/cfg.RanksPerNode)
		}
		if err := measure(b, ctx); err != nil {
			return err
		}
		b.noteMemory()
		b.report.add("agent peak memory", Bytes, float64(b.peakMemory))
		b.report.add("agent peak memory besides its buffers", Bytes, float64(b.peakOverhead))
		return nil
	})
}

// pinning gives each node a core for each rank, and the free ones. Nodes share
// cores if the machine has too few.
func (cfg *Config) pinning() (func(*local.Node), error) {
	if cfg.FreeCores < 0 {
		return func(*local.Node) {}, nil
	}
	cores, err := affinity.Of(os.Getpid())
	if err != nil {
		return nil, err
	}
	each := min(runtime.NumCPU(), cfg.RanksPerNode+cfg.FreeCores)
	return func(node *local.Node) {
		var own affinity.Cores
		for i := range each {
			own = append(own, cores[(node.Index*each+i)%len(cores)])
		}
		node.Prefix = []string{"taskset", "--cpu-list", own.String()}
	}, nil
}
