package main

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/format/retention"
	"halyard.example/kedge/internal/ops/plan"
)

func init() {
	c := plan.Config{State: 40e9, NetworkRate: 5e9, DiskRate: 5e9, StoreRate: 40e9}
	var node plan.Node
	// docs/plan.md says where each default was measured.
	coreRates := []struct {
		rate       *int64
		name, help string
		aCore      int64
	}{
		{&c.MemoryRate, "memory-rate", "how fast a node's ranks copy their state together", 1.5e9},
		{&node.PackRate, "pack-rate", "how fast all of its cores compress", 1.4e9},
		{&node.SaveRate, "save-rate", "how fast they hash, send, receive and verify", 170e6},
		{&node.InterruptRate, "interrupt-rate", "how fast they do the kernel's part of that; 0 if it is on other cores", 1e9},
		{&node.DiskWorkRate, "disk-work-rate", "how fast they hand bytes to the disk", 21e9},
		{&node.StoreWorkRate, "store-work-rate", "how fast they verify bytes and hand them to the store", 3.3e9},
	}
	rule := retention.Rule{Last: 2}
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "plan",
		Short: "Simulate a whole run: runtime lost, the best interval, and what it needs",
		Long: `Simulate a whole run with Kedge's own placement, drain and retention code. The
defaults describe 2,048 nodes with 40 GB each for 76 days. kedge doctor prints this
command with your own nodes' rates. No cluster is needed.`,
		Example: `  kedge plan
  kedge plan --nodes 512 --state 96GB --store-rate 20GB/s --allocation-time 12h --compression 2 --json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c.KeepDurable, c.KeepTerms = rule.Last, rule.Terms
			for _, r := range coreRates {
				if !cmd.Flags().Changed(r.name) {
					*r.rate = r.aCore * int64(node.Cores)
				}
			}
			if !cmd.Flags().Changed("slowdown") {
				c.Node = &node
			}
			if !cmd.Flags().Changed("pause") && c.MemoryRate > 0 {
				c.Pause = time.Duration(float64(c.State) / float64(c.MemoryRate) * float64(time.Second))
			}
			report, err := plan.Make(cmd.Context(), c)
			if err != nil {
				return err
			} else if asJSON {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(report)
			}
			return report.WriteText(cmd.OutOrStdout())
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.IntVar(&c.Nodes, "nodes", 2048, "nodes with ranks")
	flags.IntVar(&c.RackSize, "rack-size", 32, "nodes in a failure domain")
	flags.Var((*units.Size)(&c.State), "state", "one node's state")
	flags.DurationVar(&c.Work, "work", 76*24*time.Hour, "the run's length with no checkpoints and no failures")
	flags.DurationVar(&c.Interval, "interval", 5*time.Minute, "work between checkpoints")
	flags.DurationVar(&c.Allocation, "allocation-time", 0, "the length of an allocation (default: the run fits in one)")
	flags.DurationVar(&c.Pause, "pause", 0, "the slowest rank's pause (default one copy at --memory-rate)")
	flags.DurationVar(&c.Slowdown, "slowdown", 0, "what a checkpoint adds to the steps after it (default worked out from the cores and rates)")
	flags.IntVar(&node.Cores, "cores", 128, "a node's cores, all with a rank")
	flags.DurationVar(&node.Barrier, "barrier", 20*time.Millisecond, "time between the job's barriers")
	flags.Float64Var(&node.IdlePercent, "idle-percent", 0.2, "what idle agents take from the job, as kedge bench job prints it")
	for _, r := range coreRates {
		flags.Var((*units.Rate)(r.rate), r.name, fmt.Sprintf("%s (default %v a core)", r.help, units.Rate(r.aCore)))
	}
	flags.DurationVar(&c.Relaunch, "relaunch", 15*time.Second, "from a fault until the new ranks call kedge_restore")
	flags.DurationVar(&c.RestoreWait, "restore-wait", 30*time.Second, "how long a restore waits for dead nodes before it takes an older checkpoint")
	flags.Var((*units.Rate)(&c.NetworkRate), "network-rate", "from one agent to another, with TLS")
	flags.Var((*units.Rate)(&c.DiskRate), "disk-rate", "one node's disk")
	flags.Var((*units.Rate)(&c.StoreRate), "store-rate", "the store, for the whole job")
	flags.Float64Var(&c.Compression, "compression", 1, "how many times smaller the state is once compressed")
	flags.BoolVar(&c.Diskless, "diskless", false, "nodes keep their copies in memory")
	flags.Var((*units.Size)(&c.Memory), "memory", "what a diskless agent may use, which decides how it saves (default enough)")
	flags.DurationVar(&c.NodeFailure, "node-failure", 3*time.Hour, "mean time between node failures in the whole machine; 0 for never")
	flags.DurationVar(&c.RackFailure, "rack-failure", 30*24*time.Hour, "mean time between losses of a whole rack; 0 for never")
	flags.IntVar(&c.Keep, "keep", 2, "saved checkpoints to keep")
	flags.Var(&rule, "keep-durable", retention.Usage)
	flags.DurationVar(&c.Step, "step", 0, "the time of one step, if --keep-durable counts steps")
	flags.IntVar(&c.Copies, "copies", 2, "domains that hold each shard")
	flags.IntVar(&c.Runs, "runs", 8, "runs to average, each with its own failures")
	flags.Uint64Var(&c.Seed, "seed", 1, "decides the failures")
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	root.AddCommand(cmd)
}
