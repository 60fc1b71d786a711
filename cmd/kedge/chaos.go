package main

import (
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/lab/chaos"
	"halyard.example/kedge/internal/lab/history"
)

func init() {
	group := &cobra.Command{Use: "chaos", Short: "Break a cluster on purpose, and check the record against the promises"}
	group.AddCommand(chaosCheck(), chaosRank(), chaosHandOver(), &cobra.Command{
		Use: "unchanged HISTORY keeps|deletes|overwrites", Hidden: true, Args: cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, args []string) error { return chaos.Unchanged(args[0], args[1]) },
	})
	group.AddCommand(chaosRun()...)
	root.AddCommand(group)
}

func chaosRun() []*cobra.Command {
	var config chaos.Config
	run := &cobra.Command{
		Use:   "run [SCENARIO...]",
		Short: "Play fault scenarios on local clusters",
		Long: `Play fault scenarios, each on a local cluster in namespaces of its own, and check
their histories. With no name, play all but the soaks and steady.

Scenarios: ` + strings.Join(chaos.Names(), ", ") + ".",
		Example: `  kedge chaos run tour
  kedge chaos run --parallel 4 --seed 7
  kedge chaos run soak --failures 600`,
		RunE: func(cmd *cobra.Command, names []string) error {
			return chaos.Run(cmd.Context(), config, names, cmd.OutOrStdout())
		},
	}
	play := &cobra.Command{
		Use: "play SCENARIO", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, names []string) error { return chaos.Play(cmd.Context(), config, names[0]) },
	}
	flags := run.Flags()
	flags.StringVar(&config.Dir, "dir", "", "where each scenario gets a directory (default a temporary one)")
	flags.Uint64Var(&config.Seed, "seed", 1, "fixes the faults, their victims and their phases")
	flags.IntVar(&config.Parallel, "parallel", 1, "scenarios at once")
	flags.IntVar(&config.Failures, "failures", 600, "node failures in the soak")
	flags.Int64Var(&config.Checkpoints, "checkpoints", 22000, "checkpoints in the steady run")
	flags.BoolVar(&config.Keep, "keep-records", false, "keep the history and logs of scenarios that pass too")
	flags.BoolVar(&config.DefaultCaps, "default-caps", false, "leave --memory and --disk to the agents, unless a scenario sets its own")
	play.Flags().AddFlagSet(flags)
	return []*cobra.Command{run, play}
}

func chaosCheck() *cobra.Command {
	options := history.Defaults
	check := &cobra.Command{
		Use:     "check HISTORY...",
		Short:   "Judge recorded histories against the promises",
		Example: `  kedge chaos check --skew 200ms histories/*.jsonl faults.jsonl`,
		Args:    cobra.MinimumNArgs(1),
		RunE:    func(cmd *cobra.Command, paths []string) error { return chaos.Check(paths, options, cmd.OutOrStdout()) },
	}
	flags := check.Flags()
	flags.DurationVar(&options.Skew, "skew", options.Skew, "the most by which two machines' clocks differed")
	flags.IntVar(&options.Keep, "keep", options.Keep, "the agents' --keep")
	flags.IntVar(&options.KeepDurable, "keep-durable", options.KeepDurable, "the agents' --keep-durable")
	flags.DurationVar(&options.MaxPause, "max-pause", options.MaxPause, "the longest pause allowed beyond a rank's own copy; p99 must be under the longer of this and 1s")
	flags.DurationVar(&options.Progress, "progress", options.Progress, "the longest time without a save while there is no fault")
	return check
}

func chaosRank() *cobra.Command {
	config := chaos.Rank{Bytes: 1 << 20}
	rank := &cobra.Command{
		Use:   "rank --history FILE --run NAME --rank R --size N",
		Short: "Be one rank of a job that records all it sends and gets back",
		Long: `Be one rank of a job that records all it sends and gets back. It restores the newest
checkpoint, if any, and then rewrites all its state right after each checkpoint call.
Ranks need no launcher and no shared files. To relaunch, start them all with a new --run.`,
		Example: `  kedge chaos rank --history /var/tmp/history.jsonl --run first --rank 3 --size 12 --domain rack1 --bytes 200MB --pace 5s`,
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return config.Main(cmd.Context(), cmd.OutOrStdout()) },
	}
	host, _ := os.Hostname()
	flags := rank.Flags()
	flags.StringVar(&config.History, "history", "history.jsonl", "the file to append to, one for each machine; keep it off disks that lose power")
	flags.StringVar(&config.Run, "run", "", "the same on every rank, and new at each launch")
	flags.IntVar(&config.Rank, "rank", 0, "this rank, from 0")
	flags.IntVar(&config.Size, "size", 0, "the number of ranks")
	flags.StringVar(&config.Node, "node", host, "this node's name, as recorded faults give it")
	flags.StringVar(&config.Domain, "domain", "", "this node's failure domain")
	flags.StringVar(&config.Socket, "socket", "", "the agent's socket (default $KEDGE_SOCKET, or the agent's default)")
	flags.StringVar(&config.Mode, "mode", "mixed", "cow, auto, deferred or copy; mixed takes the last three by turns")
	flags.Var((*units.Size)(&config.Bytes), "bytes", "the mean size of a shard; shards range from 1/16 to 11/4 of it")
	flags.BoolVar(&config.Even, "even", false, "give every shard the mean size")
	flags.BoolVar(&config.Smooth, "smooth", false, "hold state of which two thirds compress, in place of noise")
	flags.Int64Var(&config.Steps, "steps", -1, "steps to take in this run; 0 only restores, and -1 never ends")
	flags.Int64Var(&config.LastStep, "last-step", 0, "end after this step, however often the job is relaunched")
	flags.DurationVar(&config.Pace, "pace", time.Second, "time between checkpoints")
	flags.BoolVar(&config.Lockstep, "lockstep", false, "also wait for each checkpoint's outcome")
	flags.Int64Var(&config.PinEvery, "pin-every", 0, "pin each checkpoint whose step is a multiple of this")
	flags.BoolVar(&config.WrongStep, "wrong-step", false, "name a wrong step at every third checkpoint")
	flags.StringVar(&config.Start, "start", chaos.StartRestore, "restore; or blind (no restore), probe (only that) or rewind (restore, then count from step 1)")
	flags.StringVar(&config.Outputs, "outputs", "", "append each step to an output in this directory")
	flags.BoolVar(&config.Heedless, "heedless", false, "wait for no checkpoint, and exit with 0 whatever they return")
	flags.BoolVar(&config.Replace, "replace", false, "let checkpoints push out work that this run does not continue")
	flags.DurationVar(&config.Patience, "patience", time.Minute, "how long to wait for the agent, and for the first and last checkpoints")
	flags.StringSliceVar(&config.Barrier, "barrier", nil, "a HOST:PORT for each rank, in order, at which they meet after every step")
	flags.DurationVar(&config.BarrierEvery, "barrier-every", 100*time.Millisecond, "how long a rank sleeps between barriers")
	flags.Uint64Var(&config.Grid, "grid", 0, "hold blocks of global arrays, in the layout with this number; later runs may change it, and --size")
	flags.Int64Var(&config.NaNsFrom, "nans-from", 0, "with --grid: gain NaNs at this step")
	flags.StringVar(&config.SetUps, "set-ups", "", "have a remembered set-up, whose keys are in this directory")
	flags.BoolVar(&config.ByValue, "by-value", false, "save and load as Fortran and Python do")
	flags.BoolVar(&config.Spin, "spin", false, "bind to one core, and keep it busy")
	return rank
}

func chaosHandOver() *cobra.Command {
	var config chaos.HandOver
	command := &cobra.Command{
		Use: "hand-over --after RUN --nodes N STORE", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			config.Store = args[0]
			return config.Main(cmd.Context(), cmd.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.History, "history", "history.jsonl", "the file to append to")
	flags.StringVar(&config.After, "after", "", "the run that has ended")
	flags.IntVar(&config.Nodes, "nodes", 1, "how many agents of the successor to wait for")
	_ = command.MarkFlagRequired("after") // the flag exists
	return command
}
