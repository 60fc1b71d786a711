// Package plan simulates a whole run, with the service's own placement, choice of
// drain, retention and choice of restore, to say what it would lose and need.
package plan

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/format/retention"
)

// maxEvents bounds the checkpoints of one simulated run, and its failures.
const maxEvents = 2e6

// Config describes a job and its machine. Sizes and rates are of one node, in
// bytes and bytes a second, except the store's.
type Config struct {
	Nodes, RackSize int
	State           int64
	Work            time.Duration // the run's length with no checkpoints and no failures
	Interval        time.Duration
	Allocation      time.Duration // 0: the run fits in one
	Change          Change
	Keepers         int           // if Change has some; 0: the best number
	KeeperAhead     time.Duration // as for `kedge run`
	KeeperRoom      int64         // of one; 0: enough
	Queue           time.Duration // before each allocation
	Overhead        time.Duration // of each allocation, in which its agents start and end
	Spares          int           // or BestSpares

	Pause, Slowdown time.Duration // of one checkpoint
	Node            *Node         // if set, the slowdown is worked out from it instead
	AgentCore       AgentCore
	SaveTime        time.Duration // from a call until it is saved; 0 to work it out from the rates
	Cores           int           // of a node, if there is no Node
	Notice          time.Duration // from a fault until the next launch
	Relaunch, SetUp time.Duration // from a launch until the ranks run; and from then until they restore
	Remembered      time.Duration // the part of SetUp that a relaunch after a fault is spared
	NodeWait        time.Duration // for a node to return, when no spare is left
	RestoreWait     time.Duration // for dead nodes to return, before a restore takes an older checkpoint

	MemoryRate, NetworkRate, DiskRate, StoreRate int64
	Compression                                  float64
	Diskless                                     bool
	Memory                                       int64 // a diskless agent's; 0: enough

	NodeFailure, RackFailure time.Duration // mean time between them in the whole machine; 0: never
	Outage, MachineOutage    time.Duration // the same for losses of OutageRacks at once, and of every node
	OutageRacks              int
	RowRacks                 int           // in each row of the topology; 0: it has none
	Repair                   time.Duration // until a lost node is a spare again
	Keep, KeepDurable        int
	KeepTerms                []retention.Term // the rest of --keep-durable
	Step                     time.Duration    // of work; only a term of steps needs it
	DurableWithin            time.Duration    // 0: the drain never rests
	Copies                   int
	Runs                     int // simulated, each with its own failures
	Seed                     uint64
}

func (c Config) validate() error {
	switch {
	case c.RackSize < 1 || c.Nodes <= c.RackSize || c.Nodes > 100_000:
		return errcode.New(errcode.Invalid, "--nodes must fill more than one rack of --rack-size, and be 100,000 at most")
	case min(c.State, c.MemoryRate, c.NetworkRate, c.DiskRate, c.StoreRate) <= 0 || !(c.Compression >= 1):
		return errcode.New(errcode.Invalid, "--state and every rate must be positive, and --compression at least 1")
	case c.Node != nil && (c.Node.Cores < 1 || c.Node.Cores > 10_000 || min(c.Node.SaveRate, c.Node.PackRate, c.Node.DiskWorkRate, c.Node.StoreWorkRate, c.Node.CoreRate) <= 0 || c.Node.Barrier <= 0):
		return errcode.New(errcode.Invalid, "--cores must be 1 to 10,000, and --barrier and the cores' rates positive")
	case c.Node != nil && !(c.Node.IdlePercent >= 0 && c.Node.IdlePercent <= 100):
		return errcode.New(errcode.Invalid, "--idle-percent must be 0 to 100")
	case !(c.slowest() >= 1 && c.slowest() <= 100):
		return errcode.New(errcode.Invalid, "--slowest must be 1 to 100")
	case c.AgentCore == FreeCore && c.cores() < 2:
		return errcode.New(errcode.Invalid, "--agent-core free needs --cores 2 or more")
	case c.Spares < BestSpares || c.Spares > c.Nodes || c.Outage > 0 && c.OutageRacks < 1:
		return errcode.New(errcode.Invalid, "--spares must be from 0 to --nodes, or best, and --outage-racks positive")
	case c.RowRacks < 0:
		return errcode.New(errcode.Invalid, "--row-racks must be a number of racks, or 0 for no rows")
	case min(c.Work, c.Interval) <= 0 || slices.Min(append(c.meanTimes(), c.waits()...)) < 0:
		return errcode.New(errcode.Invalid, "--work and --interval must be positive, and no time can be negative")
	case c.Work.Seconds()/c.Interval.Seconds() > maxEvents:
		return errcode.New(errcode.Invalid, "that is over %.0f checkpoints; shorten --work, which hardly changes the shares", maxEvents)
	case slices.ContainsFunc(c.meanTimes(), func(mean time.Duration) bool { return mean > 0 && c.Work/mean > maxEvents }):
		return errcode.New(errcode.Invalid, "that is over %.0f failures; check the times between failures and outages, or shorten --work", maxEvents)
	case min(c.Keep, c.KeepDurable, c.Runs) < 1 || c.Runs > 1000 || c.Copies < 2 || c.Copies > 3:
		return errcode.New(errcode.Invalid, "--keep and --keep-durable must be positive, --runs 1 to 1000, and --copies 2 or 3")
	case c.Step < 0 || c.Step == 0 && slices.ContainsFunc(c.KeepTerms, func(t retention.Term) bool { return t.Steps != 0 }):
		return errcode.New(errcode.Invalid, "--keep-durable counts steps, so give the time that one takes with --step")
	case c.Change == SameNodes && c.Diskless:
		return errcode.New(errcode.Invalid, "--change same-nodes needs the nodes' disks, so leave out --diskless")
	case c.Remembered < 0 || c.Remembered > c.SetUp:
		return errcode.New(errcode.Invalid, "--remembered is a part of --set-up, so it must be from 0 to %v", c.SetUp)
	case c.Keepers != 0 && (!c.Change.byKeepers() || c.Keepers < c.Copies || c.Keepers > c.Nodes):
		return errcode.New(errcode.Invalid, "--keepers needs a --change that has some, and must be from --copies to --nodes")
	case c.hasKeepers() && c.KeeperRoom != 0 && c.keeperRoom() > c.KeeperRoom:
		return errcode.New(errcode.Invalid, "each of %d keepers would need %v, which is more than --keeper-room", c.keepers(), units.Size(c.keeperRoom()))
	case c.Memory != 0 && !c.Diskless:
		return errcode.New(errcode.Invalid, "--memory changes the plan only with --diskless")
	case c.mode() == sizing.Never:
		return errcode.New(errcode.Invalid, "--memory cannot hold one snapshot; give %v or more", units.Size(c.job().Least(sizing.ThroughStore)))
	case c.Allocation > 0 && c.skipsStore() && c.stopAfter() < c.resumeTime(c.fetchTime())+c.Interval.Seconds():
		return errcode.New(errcode.Invalid, "an allocation of %v leaves no time to work between a relaunch and its end", c.Allocation)
	case c.Allocation > 0 && !c.skipsStore() && c.stopAfter() < c.resumeTime(c.drainTime())+c.Interval.Seconds():
		return errcode.New(errcode.Invalid, "an allocation of %v leaves no time to work between a cold read and a last drain of %.0f s each", c.Allocation, c.drainTime())
	}
	return nil
}

// meanTimes are between the failures of each kind.
func (c Config) meanTimes() []time.Duration {
	return []time.Duration{c.NodeFailure, c.RackFailure, c.Outage, c.MachineOutage}
}

func (c Config) waits() []time.Duration {
	return []time.Duration{
		c.Allocation, c.Queue, c.KeeperAhead, c.Overhead, c.Pause, c.Slowdown, c.SaveTime, c.Notice, c.Relaunch, c.SetUp, c.NodeWait, c.RestoreWait, c.Repair, c.DurableWithin,
	}
}

// job is one node's part, as far as its room goes.
func (c Config) job() sizing.Job {
	job := sizing.Job{State: c.State, Keep: c.Keep, Copies: c.Copies, Diskless: c.Diskless, Ratio: c.Compression}
	if c.Node != nil {
		job.Ranks = c.Node.Cores
	}
	return job
}

func (c Config) mode() sizing.Mode {
	if c.Memory == 0 {
		return sizing.EveryCall
	}
	return c.job().Mode(c.Memory)
}

// moveTime is the seconds for a node to send a copy of so many bytes to each partner. Each disk writes its own and its partners' at once.
func (c Config) moveTime(bytes float64) float64 {
	sending := bytes * float64(c.Copies-1) / float64(c.NetworkRate)
	if c.hasCore() {
		sending = max(sending, bytes*float64(c.Copies-1)/float64(c.Node.CoreRate))
	}
	if c.Diskless {
		return sending
	}
	return max(sending, bytes*float64(c.Copies)/float64(c.DiskRate))
}

// saveTime is the seconds from a call until it is saved.
func (c Config) saveTime() float64 {
	if c.SaveTime > 0 {
		return c.SaveTime.Seconds()
	}
	if c.mode() == sizing.ThroughStore {
		return float64(c.State)/float64(c.MemoryRate) + c.drainTime()
	}
	if c.Node == nil {
		return max(c.CopyTime().Seconds(), c.moveTime(c.copyBytes()))
	}
	// The burst has half of each core.
	_, least := c.march()
	return c.CopyTime().Seconds() + c.slowest()*2*float64(c.State)/float64(c.Node.PackRate) + max(least, c.slowest()*c.moveTime(c.copyBytes()))
}

// fetchTime is the seconds to bring one bundle from another node.
func (c Config) fetchTime() float64 {
	if c.Diskless {
		return c.copyBytes() / float64(c.NetworkRate)
	}
	return c.copyBytes() / float64(min(c.NetworkRate, c.DiskRate))
}

// storeTime is the seconds that the store takes over some bundles.
func (c Config) storeTime(bundles int) float64 {
	return max(float64(bundles)*float64(c.State)/c.Compression/float64(c.StoreRate), c.fetchTime())
}

func (c Config) drainTime() float64 { return c.storeTime(c.Nodes) }

// durableAfter is the seconds from the start of a saved checkpoint's turn at the store until it is durable.
func (c Config) durableAfter() float64 {
	if c.mode() == sizing.ThroughStore {
		return 0
	}
	return c.drainTime()
}
