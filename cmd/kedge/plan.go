package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/format/retention"
	"halyard.example/kedge/internal/ops/plan"
	"halyard.example/kedge/internal/store"
)

func init() {
	c, aCore := plan.Defaults(128), plan.Defaults(1)
	node := c.Node
	coreRates := []struct {
		rate       *int64
		name, help string
		aCore      int64
	}{
		{&c.MemoryRate, "memory-rate", "how fast a node's ranks copy their state together", aCore.MemoryRate},
		{&node.PackRate, "pack-rate", "how fast all of its cores compress", aCore.Node.PackRate},
		{&node.SaveRate, "save-rate", "how fast they hash, send, receive and verify", aCore.Node.SaveRate},
		{&node.InterruptRate, "interrupt-rate", "how fast they do the kernel's part of that; 0 if it is on other cores", aCore.Node.InterruptRate},
		{&node.DiskWorkRate, "disk-work-rate", "how fast they hand bytes to the disk", aCore.Node.DiskWorkRate},
		{&node.StoreWorkRate, "store-work-rate", "how fast they verify bytes and hand them to the store", aCore.Node.StoreWorkRate},
	}
	rule := retention.Rule{Last: 2}
	var asJSON bool
	var location string
	cmd := &cobra.Command{
		Use:   "plan",
		Short: "Simulate a whole run: runtime lost, the finishing date, and the best interval and spares",
		Long: `Simulate a whole run with Kedge's own placement, drain and retention code. The
defaults describe 2,048 nodes with 40 GB each for 76 days. kedge doctor prints this
command with your own nodes' rates. No cluster is needed.`,
		Example: `  kedge plan
  kedge plan --nodes 512 --state 96GB --store-rate 20GB/s --allocation-time 12h --queue 33h --compression 2 --json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c.KeepDurable, c.KeepTerms = rule.Last, rule.Terms
			for _, r := range coreRates {
				if !cmd.Flags().Changed(r.name) {
					*r.rate = r.aCore * int64(node.Cores)
				}
			}
			if cmd.Flags().Changed("slowdown") {
				c.Node, c.Cores = nil, node.Cores
			}
			if !cmd.Flags().Changed("pause") {
				c.Pause = c.CopyTime()
			}
			timedWhole := cmd.Flags().Changed("relaunch")
			if !timedWhole && location != "" {
				timed, err := lastStartUp(cmd.Context(), location)
				if err != nil {
					return fmt.Errorf("read the job's relaunch time: %w; or give it with --relaunch", err)
				}
				c.Relaunch, timedWhole = cmp.Or(timed, c.Relaunch), timed > 0
			}
			if timedWhole && !cmd.Flags().Changed("set-up") {
				c.SetUp = 0
			}
			report, err := plan.Make(cmd.Context(), c)
			if err != nil {
				return err
			}
			if report.Submit(time.Now()); asJSON {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(report)
			}
			return report.WriteText(cmd.OutOrStdout())
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.IntVar(&c.Nodes, "nodes", c.Nodes, "nodes with ranks")
	flags.IntVar(&c.RackSize, "rack-size", c.RackSize, "nodes in a failure domain")
	flags.IntVar(&c.RowRacks, "row-racks", 0, "racks in each row, if the topology names rows")
	flags.Var((*units.Size)(&c.State), "state", "one node's state")
	flags.DurationVar(&c.Work, "work", c.Work, "the run's length with no checkpoints and no failures")
	flags.DurationVar(&c.Interval, "interval", c.Interval, "work between checkpoints")
	flags.DurationVar(&c.Allocation, "allocation-time", 0, "the length of an allocation (default: the run fits in one)")
	flags.Var(&c.Change, "change", "how the job gets to its next allocation: by a drain from all nodes or from keepers, or as with kedge run --chain or --same-nodes")
	flags.IntVar(&c.Keepers, "keepers", 0, "the nodes that drain, if --change has keepers (default best)")
	flags.Var((*units.Size)(&c.KeeperRoom), "keeper-room", "the disk of one of those, or its memory if it has none (default enough)")
	flags.DurationVar(&c.KeeperAhead, "keeper-ahead", 0, "how long before the job would have to drain a small job of them starts (default as for kedge run)")
	flags.DurationVar(&c.Queue, "queue", 0, "the wait for each allocation")
	flags.DurationVar(&c.Overhead, "allocation-overhead", c.Overhead, "the time in each that goes to starting and ending the agents")
	flags.Func("spares", "the `number` of nodes held to replace dead ones (default best)", func(text string) error {
		count, err := strconv.ParseUint(text, 10, 31)
		if c.Spares = int(count); text == "best" {
			c.Spares = plan.BestSpares
		} else if err != nil {
			return errors.New("give a whole number, or best")
		}
		return nil
	})
	flags.DurationVar(&c.Pause, "pause", 0, "the slowest rank's pause (default one copy at --memory-rate)")
	flags.DurationVar(&c.Slowdown, "slowdown", 0, "what a checkpoint adds to the steps after it (default worked out from the cores and rates)")
	flags.DurationVar(&c.SaveTime, "save-time", 0, "from a checkpoint call until it is saved (default worked out likewise)")
	flags.IntVar(&node.Cores, "cores", node.Cores, "the cores of a node that could have a rank")
	flags.Var(&c.AgentCore, "agent-core", "the agent's own: none, a free one of --cores, or a spare one beside them")
	flags.Var((*units.Rate)(&node.CoreRate), "core-rate", "how fast that core sends and receives at once")
	flags.DurationVar(&node.Barrier, "barrier", node.Barrier, "time between the job's barriers")
	flags.Float64Var(&node.IdlePercent, "idle-percent", node.IdlePercent, "what idle agents take from the job, as kedge bench job prints it on one machine")
	flags.Float64Var(&node.Slowest, "slowest", 0, "how many times longer the slowest node takes to save than these rates say (default 1.3 for 4 nodes, and 2.5 for 96 or more)")
	for _, r := range coreRates {
		flags.Var((*units.Rate)(r.rate), r.name, fmt.Sprintf("%s (default %v a core)", r.help, units.Rate(r.aCore)))
	}
	flags.DurationVar(&c.Notice, "notice", c.Notice, "from a fault until the next launch")
	flags.DurationVar(&c.Relaunch, "relaunch", c.Relaunch, "from a launch until the ranks call kedge_restore, less --set-up; the job's own, if --store has it")
	flags.DurationVar(&c.SetUp, "set-up", c.SetUp, "the model's own, at each launch; none by default if --relaunch or --store gives the whole time")
	flags.DurationVar(&c.Remembered, "remembered", 0, "the part of --set-up that the model has Kedge remember, and so skips after a fault")
	flags.DurationVar(&c.NodeWait, "node-wait", c.NodeWait, "how long a job with no spare left waits before it gives up its allocation")
	flags.StringVar(&location, "store", "", "the store of a job that kedge run has resumed (default $KEDGE_STORE)")
	flags.DurationVar(&c.RestoreWait, "restore-wait", c.RestoreWait, "how long a restore waits for dead nodes before it takes an older checkpoint")
	flags.Var((*units.Rate)(&c.NetworkRate), "network-rate", "from one agent to another, with TLS")
	flags.Var((*units.Rate)(&c.DiskRate), "disk-rate", "one node's disk")
	flags.Var((*units.Rate)(&c.StoreRate), "store-rate", "the store, for the whole job")
	flags.Float64Var(&c.Compression, "compression", c.Compression, "how many times smaller the state is once compressed")
	flags.BoolVar(&c.Diskless, "diskless", false, "nodes keep their copies in memory")
	flags.Var((*units.Size)(&c.Memory), "memory", "what a diskless agent may use, which decides how it saves (default enough)")
	flags.DurationVar(&c.NodeFailure, "node-failure", c.NodeFailure, "mean time between node failures in the whole machine; 0 for never")
	flags.DurationVar(&c.RackFailure, "rack-failure", c.RackFailure, "mean time between losses of a whole rack; 0 for never")
	flags.DurationVar(&c.Outage, "outage", c.Outage, "mean time between losses of --outage-racks at once; 0 for never")
	flags.IntVar(&c.OutageRacks, "outage-racks", c.OutageRacks, "the neighbouring racks that such an outage takes")
	flags.DurationVar(&c.MachineOutage, "machine-outage", c.MachineOutage, "mean time between losses of every node; 0 for never")
	flags.DurationVar(&c.Repair, "repair", c.Repair, "how long a lost node stays away")
	flags.IntVar(&c.Keep, "keep", c.Keep, "saved checkpoints to keep")
	flags.Var(&rule, "keep-durable", retention.Usage)
	flags.DurationVar(&c.DurableWithin, "durable-within", c.DurableWithin, "how old the newest durable checkpoint may get while the drain rests; with 0 it never rests")
	flags.DurationVar(&c.Step, "step", 0, "the time of one step, if --keep-durable counts steps")
	flags.IntVar(&c.Copies, "copies", c.Copies, "domains that hold each shard")
	flags.IntVar(&c.Runs, "runs", c.Runs, "runs to average, each with its own failures")
	flags.Uint64Var(&c.Seed, "seed", c.Seed, "decides the failures")
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	root.AddCommand(cmd)
}

// lastStartUp returns how long the job last took from its launch to its restore, or 0 if that is not known.
func lastStartUp(ctx context.Context, location string) (time.Duration, error) {
	st, err := store.Open(location)
	if err != nil {
		return 0, err
	}
	defer st.Close()
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	n, err := jobstate.Last(ctx, st)
	return time.Duration(n.GetStartUpMs()) * time.Millisecond, err
}
