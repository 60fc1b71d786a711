package agent

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"
	"unicode/utf8"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/control/cluster"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/retention"
	"halyard.example/kedge/internal/node/briefing"
	"halyard.example/kedge/internal/node/snapshot"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/node/transfer"
)

// Config has a field for each flag of `kedge agent`, whose help describes them.
type Config struct {
	Store, Dir, Socket           string
	Name, Host, Domain, Topology string
	Listen, Advertise, Network   string
	Allocation                   string
	Memory, Disk, DrainRate      int64
	Diskless, IgnoreNaNs         bool
	TakeOver, Keeper             bool
	KeepRule                     retention.Rule
	Wire                         transfer.Wire
	Keep, Copies                 int
	Nodes, StoreSlots            int
	RestoreWait, AttemptDeadline time.Duration
	DurableWithin                time.Duration // 0: the drain never rests
	Heartbeat                    time.Duration // 0: by the size of the cluster
	Interval                     time.Duration // 0: from the measured cost and failure rate
	Log                          *slog.Logger
	Briefing                     *briefing.Asker    // set for a spare of an ensemble, which may start while the store is down
	Tethered                     bool               // see pb.Hello
	Signals                      <-chan os.Signal   // that the process outlives
	Departure                    *cluster.Departure // nil if it never asks whether it may end

	within     []string // the domains around c.Domain
	autoMemory bool     // Memory was not given
}

// Defaults returns the settings of an agent that is given no flags.
func Defaults() Config {
	c := Config{
		Listen: ":0", Keep: 2, Copies: 2, KeepRule: retention.Rule{Last: 2},
		RestoreWait: 30 * time.Second, AttemptDeadline: 2 * time.Minute, Interval: 5 * time.Minute, DurableWithin: timing.DurableWithin,
	}
	if job := os.Getenv("SLURM_JOB_ID"); job != "" {
		c.Allocation = "slurm-" + job + "." + cmp.Or(os.Getenv("SLURM_RESTART_COUNT"), "0")
	}
	return c
}

// maxKeep bounds the retention settings, which size every report.
const maxKeep = 1000

// complete checks the settings, and fills in those that depend on the machine.
func (c *Config) complete() error {
	for _, rule := range []struct {
		broken bool
		text   string
	}{
		{c.Keep < 1 || c.Keep > maxKeep, fmt.Sprintf("--keep must be from 1 to %d", maxKeep)},
		{c.Copies < 2 || c.Copies > 3, "--copies must be 2 or 3"},
		{c.Nodes < 0 || c.StoreSlots < 0, "--nodes and --store-slots cannot be negative"},
		{c.DurableWithin < 0, "--durable-within cannot be negative; with 0 the drain never rests"},
		{c.Heartbeat < 0 || c.Heartbeat > 4*time.Second, "--heartbeat must be 4s at most"},
		{c.RestoreWait < time.Millisecond || c.AttemptDeadline < time.Millisecond, "--restore-wait and --attempt-deadline must be 1ms or more"},
		{!utf8.ValidString(c.Name + c.Host + c.Socket + c.Allocation + c.Advertise), "--name, --host, --socket, --allocation and --advertise must be valid UTF-8"},
		{strings.Count(c.Advertise, ":") == 1, "--advertise takes a host with no port: the ports are those of --listen"},
		{isInterface(c.Advertise), "--advertise takes a host: to send copies over an interface, give --network"},
		{c.TakeOver && c.Allocation == "", "--take-over needs an --allocation"},
		{c.Diskless && c.Disk != 0, "--disk has no meaning with --diskless: leave one out"},
	} {
		if rule.broken {
			return errcode.New(errcode.Invalid, "%s", rule.text)
		}
	}
	hostname, err := os.Hostname()
	if err != nil {
		return err
	}
	c.Host = cmp.Or(strings.TrimSpace(c.Host), hostname)
	c.Name = cmp.Or(strings.TrimSpace(c.Name), hostname)
	c.Socket = cmp.Or(c.Socket, snapshot.SocketFor(c.Store))
	if c.Socket, err = vfs.Abs(c.Socket); err != nil {
		return err
	}
	at, err := topology.Locate(c.Name, c.Domain, c.Topology)
	if err != nil {
		return err
	}
	c.Domain, c.within = at.Rack, at.Within
	if c.Dir == "" && !c.Diskless {
		c.Dir = DefaultDir()
	}
	if c.Memory == 0 {
		c.Memory, c.autoMemory = tier.MemoryLimit(), true
	}
	return nil
}

func (c *Config) hello(control, data string) *pb.Hello {
	return &pb.Hello{
		Name: c.Name, Domain: c.Domain, Within: c.within, Host: c.Host, Socket: c.Socket, Diskless: c.Diskless, Allocation: c.Allocation, Tethered: c.Tethered, Keeper: c.Keeper,
		ControlAddress: control, DataAddress: data, PlainWire: c.Wire == transfer.Plain,
		Settings: &pb.Settings{
			Keep: uint32(c.Keep), KeepDurable: uint32(c.KeepRule.Last), KeepRule: c.KeepRule.String(), Copies: uint32(c.Copies),
			HeartbeatMs:   c.Heartbeat.Milliseconds(),
			RestoreWaitMs: c.RestoreWait.Milliseconds(), AttemptDeadlineMs: c.AttemptDeadline.Milliseconds(),
			IntervalMs: c.Interval.Milliseconds(), DrainBytesPerS: c.DrainRate, DurableWithinMs: c.DurableWithin.Milliseconds(),
			StoreSlots: uint32(c.StoreSlots), Nodes: uint32(c.Nodes),
		},
	}
}

// DefaultDir returns this user's directory in a place that lasts through a reboot.
func DefaultDir() string { return vfs.UserDir("/var/tmp", vfs.Shared) }
