// Bench runs one MPI job on Kedge, on plain files and on other checkpoint
// libraries, in turns, and prints what each costs. See docs/performance.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/node/affinity"
)

// options is one experiment. It is recorded in the JSON beside the figures.
type options struct {
	Task        string
	Systems     []string
	Ranks       int
	Nodes       int
	Bytes       uint64 // of a rank, on average
	Uneven      bool
	Work        string
	Network     string
	SpareCores  int  // of a node; negative if nothing is bound
	Roam        bool // ranks are bound to their node, not to a core
	Cores       int  // that the benchmark may use
	Interval    time.Duration
	Repeats     int
	Checkpoints int
	Keep        int
	Intervals   int
	Failures    int
	Seed        uint64

	prefixes        map[string]*string
	disk, memory    string
	hugeMemory      string
	size, json      string
	intervalSteps   int
	repeat          int
	programs, nonce string
	bound           affinity.Cores // the nodes', in order
}

// storeShare is how many checkpoints pass while the store takes one.
const storeShare = 7

func (o *options) storeRate() float64 {
	return float64(o.Bytes) * float64(o.Ranks) / (storeShare * o.Interval.Seconds())
}

func main() {
	o := &options{prefixes: map[string]*string{}, nonce: fmt.Sprint("bench", os.Getpid())}
	cmd := &cobra.Command{
		Use:   "bench costs|job",
		Short: "Compare Kedge with plain files and other checkpoint libraries",
		Long: "costs measures the pause, the slowdown, the time to saved, and restores.\n" +
			"job measures the runtime that a job loses to checkpoints and node failures.\n" +
			"Without --spare-cores, everything shares the cores that bench may use.",
		Example:      "  go run ./bench costs --spare-cores 2 --kedge /opt/kedge --veloc /opt/veloc",
		ValidArgs:    []string{"costs", "job"},
		Args:         cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		SilenceUsage: true,
		RunE: func(cmd *cobra.Command, args []string) error {
			o.Task = args[0]
			return run(cmd.Context(), o)
		},
	}
	flags := cmd.Flags()
	for _, name := range []string{"kedge", "veloc", "scr", "fti"} {
		o.prefixes[name] = flags.String(name, "", "the prefix where "+name+" is installed")
	}
	o.prefixes[other] = flags.String(other, "", "the prefix of another build of Kedge")
	flags.StringSliceVar(&o.Systems, "systems", nil, "any of "+strings.Join(systemNames(), ", ")+
		"; add +huge to a peer, or any of +diskless, +undrained, +plain and +other to Kedge (default: the main ones that are installed)")
	flags.IntVar(&o.Ranks, "ranks", 8, "ranks")
	flags.IntVar(&o.Nodes, "nodes", 8, "simulated nodes, each a failure domain")
	flags.StringVar(&o.size, "size", "256MiB", "state of each rank")
	flags.BoolVar(&o.Uneven, "uneven", false, "vary the ranks' state from 0.25 to 1.75 times --size")
	flags.StringVar(&o.Work, "work", "memory", "what bounds a step: memory, on an ocean's data, or latency, on random words")
	flags.StringVar(&o.Network, "network", "tcp", "how MPI, and so the other libraries, reach other nodes: tcp or memory")
	flags.IntVar(&o.SpareCores, "spare-cores", -1, "bind each rank to a core, and give each node this many more; -1 binds nothing")
	flags.BoolVar(&o.Roam, "roam", false, "with --spare-cores, let ranks move among their node's cores")
	flags.DurationVar(&o.Interval, "interval", 1500*time.Millisecond, "computing time between checkpoints")
	flags.IntVar(&o.Repeats, "repeats", 3, "runs of each system")
	flags.IntVar(&o.Checkpoints, "checkpoints", 7, "costs: intervals measured in each run")
	flags.IntVar(&o.Keep, "keep", 2, "finished checkpoints that Kedge's and VeloC's nodes keep")
	flags.IntVar(&o.Intervals, "intervals", 15, "job: its length")
	flags.IntVar(&o.Failures, "failures", 1, "job: nodes lost")
	flags.Uint64Var(&o.Seed, "seed", 1, "job: seed of the failure schedule")
	flags.StringVar(&o.disk, "disk", "/var/tmp", "a directory on a disk, for the store and Kedge's nodes")
	flags.StringVar(&o.memory, "memory", "/dev/shm", "a tmpfs directory, for the other libraries' nodes")
	flags.StringVar(&o.hugeMemory, "huge-memory", "", "a tmpfs directory mounted with huge=always, for +huge")
	flags.StringVar(&o.json, "json", "", "also write every figure to this file")

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := cmd.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func (o *options) check() (err error) {
	if o.Bytes, err = humanize.ParseBytes(o.size); err != nil || o.Bytes < 1024 {
		return fmt.Errorf("--size %q is not a size of 1KiB or more, such as 256MiB", o.size)
	}
	if o.Nodes < 2 || o.Ranks < o.Nodes || o.Ranks%o.Nodes != 0 {
		return errors.New("--nodes must be 2 or more, and --ranks a multiple of it")
	}
	if o.Repeats < 1 || o.Checkpoints < 1 || o.Keep < 1 || o.Interval <= 0 {
		return errors.New("--repeats, --checkpoints, --keep and --interval must be positive")
	}
	if networks[o.Network] == "" || o.Work != "memory" && o.Work != "latency" {
		return errors.New("--network is tcp or memory, and --work is memory or latency")
	}
	if o.Failures < 0 || o.Failures > o.Intervals-2 {
		return errors.New("--failures must be from 0 to --intervals minus 2")
	}
	for _, path := range append(slices.Collect(maps.Values(o.prefixes)), &o.disk, &o.memory, &o.hugeMemory) {
		if *path == "" {
			continue
		}
		// The slow store knows its files by the names that the kernel gives them.
		if *path, err = filepath.Abs(*path); err == nil {
			*path, err = filepath.EvalSymlinks(*path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func run(ctx context.Context, o *options) error {
	if err := o.check(); err != nil {
		return err
	}
	if err := o.divideCores(); err != nil {
		return err
	}
	chosen, err := chooseSystems(o)
	if err != nil {
		return err
	}
	if o.programs, err = os.MkdirTemp(o.disk, "kedge-bench-"); err != nil {
		return err
	}
	defer os.RemoveAll(o.programs)
	if err := compile(ctx, o, append([]system{noCheckpoints}, chosen...)); err != nil {
		return err
	}
	pace, err := trial(ctx, o, noCheckpoints, measurePace)
	if err != nil {
		return err
	}
	o.intervalSteps = int(math.Ceil(o.Interval.Seconds() / pace["step_time"]))

	measure := measureCosts
	if o.Task == "job" {
		measure, chosen = measureJob, append([]system{noCheckpoints}, chosen...)
	}
	report := newReport(o, chosen)
	var failed error
	for o.repeat = range o.Repeats {
		for _, s := range chosen {
			start := time.Now()
			result, err := trial(ctx, o, s, measure)
			if ctx.Err() != nil {
				return errors.Join(ctx.Err(), failed, report.write(os.Stdout))
			}
			if err != nil {
				failed = errors.Join(failed, fmt.Errorf("%s, run %d: %w", s.name, o.repeat+1, err))
			}
			fmt.Fprintf(os.Stderr, "run %d of %d: %s took %.1f s\n", o.repeat+1, o.Repeats, s.name, time.Since(start).Seconds())
			report.add(s.name, result, err)
		}
	}
	return errors.Join(failed, report.write(os.Stdout))
}
