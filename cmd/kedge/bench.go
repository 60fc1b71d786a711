package main

import (
	"encoding/json"
	"errors"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/lab/bench"
)

func init() {
	cmd := &cobra.Command{Use: "bench", Short: "Measure what Kedge costs a job, and how it scales"}
	cmd.AddCommand(benchJobCommand(), benchReplayCommand(), benchControlCommand(), benchScaleCommand(), benchStoreCommand())
	cmd.AddCommand(benchCampaignCommand(), benchCampaignTrialCommand())
	root.AddCommand(cmd)
}

func benchJobCommand() *cobra.Command {
	cfg := bench.Config{Bytes: 64 << 20, Drain: 2e6}
	cmd := &cobra.Command{
		Use:   "job [SYSTEM...] [flags] [-- AGENT_FLAGS]",
		Short: "The runtime that checkpoints cost a job with a rank on every core",
		Long: `Measure the runtime that checkpoints cost a job with a rank on every core. It needs a C
compiler. The job steps alone, beside idle agents, and through checkpoints and a drain.
Then it is restored, and every byte is checked.

Systems take turns. Each is KIND[+VARIATION...][:PREFIX], and the default is: floor kedge

  kedge   this build, or that in PREFIX   +undrained +long-slices +plain +cow +deferred +by-value
  floor   one copy, plain TCP and direct I/O             +undrained +long-slices +planted
  files   each rank writes a file in the store while the job waits
  scr, veloc, fti   that library, with Open MPI          +small-pages; scr +xor +undrained

Root can shape links, run the other libraries, and see who took a rank's core. Kedge and
its job then run as the user nobody, except with +cow. kedge+long-slices needs a build with
GOFLAGS=-tags=lab.

On several machines, start it on each with the same flags but --host. Then bring their
--records together for kedge bench replay. With neither --store nor --store-hosts, each
machine serves its own share of an S3 store, on the cores that its nodes leave.`,
		Example: `  kedge bench job
  sudo kedge bench job floor kedge kedge:/opt/old --size 312MB --link 39MB/s --drain 15MB/s
  kedge bench job --hosts a,b,c,d,s --store-hosts 1 --host 2 --nodes 1 --records records`,
	}
	report := reportFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if cfg.Systems = args; cmd.ArgsLenAtDash() >= 0 {
			cfg.Systems, cfg.AgentArgs = args[:cmd.ArgsLenAtDash()], args[cmd.ArgsLenAtDash():]
		}
		if len(cfg.Systems) == 0 {
			cfg.Systems = []string{"floor", "kedge"}
		}
		if cfg.Ranks == 0 {
			cfg.Ranks = max(1, (runtime.NumCPU()-1)/max(1, cfg.Nodes)-cfg.SpareCores)
		}
		records, err := bench.Run(cmd.Context(), cfg, cmd.ErrOrStderr())
		if len(records) == 0 || len(cfg.Hosts) > 1 {
			return err
		}
		return errors.Join(err, report(records))
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.IntVar(&cfg.Repeats, "repeats", 1, "trials of each system")
	flags.IntVar(&cfg.Nodes, "nodes", min(4, max(2, runtime.NumCPU()-1)), "nodes on this machine")
	flags.IntVar(&cfg.Ranks, "ranks-per-node", 0, "each has a core (default as many as leave the machine one core)")
	flags.IntVar(&cfg.SpareCores, "spare-cores", 0, "cores of each node that have no rank")
	flags.Var((*units.Size)(&cfg.Bytes), "size", "the mean state of a rank; the job that this stands for saves 312MB every 5 minutes")
	flags.Float64Var(&cfg.Spread, "spread", 0.75, "how far a node's smallest and largest shards are from the mean, as a share of it")
	flags.StringVar(&cfg.Data, "data", "ocean", "ocean, noise, or a file of big-endian float64 values to repeat")
	flags.DurationVar(&cfg.Step, "step", time.Millisecond, "work between barriers")
	flags.BoolVar(&cfg.MemoryBound, "memory-bound", false, "a step rewrites state, instead of spinning on the clock; it cannot be replayed")
	flags.Var((*units.Rate)(&cfg.Link), "link", "a node's link, for each of its ranks (default unshaped)")
	flags.BoolVar(&cfg.ReceiveOnRanks, "receive-on-ranks", false, "with --link, the kernel receives on a node's cores, not on those left over")
	flags.Var((*units.Rate)(&cfg.Drain), "drain", "the store's rate, for each node; keep it low enough for one drain to last the trial")
	flags.BoolVar(&cfg.Diskless, "diskless", false, "nodes keep checkpoints in memory; other libraries get huge pages")
	flags.BoolVar(&cfg.WithoutAVX512, "without-avx512", false, "tell Go and glibc not to use it")
	flags.DurationVar(&cfg.Window, "window", 4*time.Second, "how long the job is watched alone and idle; it is watched twice as long in the drain")
	flags.DurationVar(&cfg.Idle, "idle", 0, "how long it is watched beside idle agents, whose chores are seconds apart (default --window)")
	flags.IntVar(&cfg.WarmUp, "warm-up", 0, "checkpoints after the first that are not timed")
	flags.IntVar(&cfg.Checkpoints, "checkpoints", 2, "checkpoints after those that are timed")
	flags.BoolVar(&cfg.LoseNode, "lose-node", false, "also restore after the loss of a node")
	flags.StringVar(&cfg.Dir, "dir", "/var/tmp", "a directory on a disk, for the nodes")
	flags.StringVar(&cfg.Store, "store", "", "a directory in which to make the store (default --dir)")
	flags.StringVar(&cfg.Records, "records", "", "a directory in which to keep each trial's record")
	flags.StringSliceVar(&cfg.Hosts, "hosts", nil, "every machine; those of the job need equal --ranks-per-node")
	flags.IntVar(&cfg.Host, "host", 0, "this machine's index in --hosts")
	flags.IntVar(&cfg.StoreHosts, "store-hosts", 0, "so many of the last --hosts serve a throttled S3 store, with $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY")
	flags.IntVar(&cfg.Port, "port", 7400, "the first of the ports to use: one, one for each store host, and two for each rank")
	flags.StringVar(&cfg.NetworkProcess, "network-process", "", "the name of a process that carries the network's traffic, to be replayed apart")
	flags.DurationVar(&cfg.ShortestGap, "shortest-gap", 0, "leave shorter gaps out of the records, unless the library took them")
	return cmd
}

func benchReplayCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "replay DIR...",
		Short:   "The figures in the records that kedge bench job left, with barriers of any period",
		Example: "  kedge bench replay records --barriers 1ms,5ms,20ms",
		Args:    cobra.MinimumNArgs(1),
	}
	report := reportFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, dirs []string) error {
		records, err := bench.Read(dirs)
		if err != nil {
			return err
		}
		return report(records)
	}
	return cmd
}

// reportFlags gives a command the flags of a report, and returns the function that prints one.
func reportFlags(cmd *cobra.Command) func([]*bench.Record) error {
	periods := cmd.Flags().DurationSlice("barriers", []time.Duration{time.Millisecond, 20 * time.Millisecond}, "periods to replay")
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if slices.ContainsFunc(*periods, func(period time.Duration) bool { return period < 10*time.Microsecond }) {
			return errcode.New(errcode.Invalid, "--barriers must be 10us or longer")
		}
		return nil
	}
	return func(records []*bench.Record) error {
		rows := bench.Report(records, *periods)
		if *asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(rows)
		}
		return bench.WriteTables(cmd.OutOrStdout(), rows)
	}
}
