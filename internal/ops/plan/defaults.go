package plan

import (
	"time"

	"halyard.example/kedge/internal/control/timing"
)

// Defaults describes 2,048 nodes with so many cores and 40 GB each.
func Defaults(cores int) Config {
	all := func(aCore int64) int64 { return aCore * int64(cores) }
	c := Config{
		Nodes: 2048, RackSize: 32, State: 40e9, Work: 76 * 24 * time.Hour, Interval: 5 * time.Minute,
		Spares: BestSpares, Overhead: 15 * time.Second, Notice: 10 * time.Second, SetUp: 4 * time.Minute, NodeWait: 10 * time.Minute,
		Outage: 200 * 24 * time.Hour, MachineOutage: 200 * 24 * time.Hour, OutageRacks: 16, Repair: 24 * time.Hour,
		Relaunch: time.Minute, RestoreWait: 30 * time.Second, AgentCore: CheaperCore, Change: Drain,
		MemoryRate: all(1.5e9), NetworkRate: 5e9, DiskRate: 5e9, StoreRate: 40e9, Compression: 1,
		NodeFailure: 3 * time.Hour, RackFailure: 30 * 24 * time.Hour, Keep: 2, KeepDurable: 2, Copies: 2, DurableWithin: timing.DurableWithin, Runs: 8, Seed: 1,
		Node: &Node{
			Cores: cores, PackRate: all(1.4e9), SaveRate: all(170e6), InterruptRate: all(1e9), DiskWorkRate: all(21e9), StoreWorkRate: all(3.3e9),
			CoreRate: 1.4e9, Barrier: 20 * time.Millisecond, Loan: 450 * time.Millisecond, IdlePercent: 0.1,
		},
	}
	c.Pause = c.CopyTime()
	return c
}

// CopyTime is how long the slowest node's ranks take to copy their state.
func (c Config) CopyTime() time.Duration {
	return time.Duration(c.slowest() * float64(c.State) / float64(max(1, c.MemoryRate)) * float64(time.Second))
}
