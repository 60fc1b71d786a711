package main

import (
	"context"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/lab/bench"
)

func init() {
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Measure Kedge on a cluster on this machine",
		Long: `Measure Kedge on a cluster on this machine. Each benchmark uses fresh data and
uneven shards, checks every restored byte, and measures the hardware's floors and
blocking file-per-rank writes in the same run. Flags after -- go to the agents.`,
		Example: `  kedge bench save --nodes 8 --size 256MiB --mode deferred --spare-cores 0
  kedge bench restore --nodes 2 --ranks-per-node 64 --size 8MiB --json`,
	}
	cmd.AddCommand(
		benchControlCommand(),
		benchScaleCommand(),
		benchCommand("save", "Pause, slowdown and time to saved", 8, 5, bench.Save),
		benchCommand("restore", "Restore from own memory, after a lost node, from own disk and from the store", 8, 3, bench.Restore),
		benchCommand("drain", "The share of the store's rate that a drain and a cold restore use", 8, 3, bench.Drain),
		benchCommand("stragglers", "Time to saved and durable with one partner, drainer or disk at a tenth of its speed", 4, 3, bench.Stragglers),
		benchCommand("pair", "The cost of a GiB, on one node with ranks and its partner", 1, 1, bench.Pair),
		benchJobCommand(),
		&cobra.Command{
			Use:    "rank",
			Short:  "One rank of a benchmark, which starts it",
			Hidden: true,
			RunE: func(cmd *cobra.Command, _ []string) error {
				return bench.ServeRank(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout())
			},
		})
	root.AddCommand(cmd)
}

func benchJobCommand() *cobra.Command {
	var schedule bench.Schedule
	cmd := benchCommand("job", "Runtime lost by the ocean model while nodes die", 8, 1,
		func(ctx context.Context, cfg bench.Config) (*bench.Report, error) {
			cfg.Schedule = schedule
			return bench.Job(ctx, cfg)
		})
	cmd.Flags().IntVar(&schedule.Intervals, "intervals", 20, "the job's length, in checkpoint intervals")
	cmd.Flags().IntVar(&schedule.Failures, "failures", 2, "nodes to kill and wipe, at about even gaps")
	cmd.Flags().DurationVar(&schedule.NodeFailure, "node-failure", 0, "kill nodes at random instead, with this mean time between them, and compare with kedge plan; there is no baseline")
	cmd.Flags().BoolVar(&schedule.Baseline, "baseline", true, "also run the job with blocking file-per-rank writes")
	return cmd
}

func benchCommand(name, short string, nodes, repeats int, measure func(context.Context, bench.Config) (*bench.Report, error)) *cobra.Command {
	cfg := bench.Config{ShardBytes: 64 << 20}
	var asJSON, progress bool
	cmd := &cobra.Command{
		Use:     name + " [flags] [-- AGENT_FLAGS]",
		Short:   short,
		Example: "  kedge bench " + name + " --size 256MiB --mode copy --json",
		Args:    onlyAfterDash,
		RunE: func(cmd *cobra.Command, args []string) error {
			if cfg.AgentArgs = args; progress {
				cfg.Progress = cmd.ErrOrStderr()
			}
			report, err := measure(cmd.Context(), cfg)
			if err != nil {
				return err
			}
			return report.Write(cmd.OutOrStdout(), asJSON)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&cfg.Dir, "dir", "", "work in a new directory under this one (default: the temporary directory)")
	flags.IntVar(&cfg.Nodes, "nodes", nodes, "nodes with ranks")
	flags.IntVar(&cfg.Racks, "racks", 0, "failure domains (default 4, or one for each node if that is fewer)")
	flags.IntVar(&cfg.RanksPerNode, "ranks-per-node", 1, "ranks on each node")
	flags.IntVar(&cfg.Regions, "regions", 4, "regions into which a rank's state is divided")
	flags.Var((*units.Size)(&cfg.ShardBytes), "size", "the mean state of a rank")
	flags.StringVar(&cfg.Mode, "mode", "auto", "auto, cow, deferred or copy")
	flags.IntVar(&cfg.FreeCores, "spare-cores", -1, "pin each node to a core for each rank and this many more; -1 pins nothing")
	flags.BoolVar(&cfg.Diskless, "diskless", false, "keep checkpoints in memory and in the store only")
	flags.Var((*units.Size)(&cfg.Memory), "memory", "each agent's memory cap (default: 4 times its node's state, or 12 if diskless)")
	flags.Var((*units.Rate)(&cfg.StoreRate), "store-rate", "the store's bandwidth (default: in proportion to the state)")
	flags.DurationVar(&cfg.Step, "step", time.Second, "compute time between checkpoints")
	flags.IntVar(&cfg.Repeats, "repeats", repeats, "measurements of each figure")
	flags.Uint64Var(&cfg.Seed, "seed", 1, "decides the data, the shards' sizes and the failures")
	flags.BoolVar(&progress, "progress", term.IsTerminal(int(os.Stderr.Fd())), "print each measurement to standard error as it is made")
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}
