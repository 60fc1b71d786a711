// Coupled measures the runtime that checkpoints cost a job that fills its nodes,
// on one machine or many. See docs/performance.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/bench/internal/source"
	"halyard.example/kedge/internal/node/affinity"
)

const (
	// savedPerSecond is the state that a rank saves for each second of work.
	savedPerSecond = 1e6
	// storeShare is how many checkpoints pass while the store takes one, uncompressed.
	storeShare = 6.7
	// racks is how many failure domains the nodes are dealt into.
	racks = 4
)

type options struct {
	prefixes  []string
	hosts     []string
	host      int
	storeHost string
	onlyStore bool
	port      int
	nodes     int // on each host
	freeCores int
	spare     int
	size      string
	steps     []time.Duration
	works     []string
	interval  time.Duration
	intervals int
	repeats   int
	split     bool
	floor     bool
	dir       string
	agentArgs []string

	bytes uint64           // of a rank, on average
	cores []affinity.Cores // of each node on this host
}

func main() {
	o := &options{}
	cmd := &cobra.Command{
		Use:   "coupled --kedge PREFIX[,PREFIX...] [-- AGENT_FLAG...]",
		Short: "Measure what checkpoints cost a job with a rank on every core",
		Long: "Each rank saves 1 MB for each second of work, and the store takes one uncompressed checkpoint in 6.7.\n" +
			"With several hosts, start it on each, with the same flags but --host, and the same KEDGE_STORE_SECRET.\n" +
			"Hosts must have equally many cores. The first prints the figures, and serves the store unless --store-host does.",
		Example:      "  go run ./bench/coupled --kedge /opt/kedge,/opt/kedge-old --step 20ms,1ms --split",
		SilenceUsage: true,
		RunE: func(cmd *cobra.Command, args []string) error {
			o.agentArgs = args
			return run(cmd.Context(), o, os.Stdout)
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&o.prefixes, "kedge", nil, "where each build is installed; they take turns")
	flags.StringSliceVar(&o.hosts, "hosts", []string{"127.0.0.1"}, "every machine")
	flags.IntVar(&o.host, "host", 0, "this machine's index in --hosts")
	flags.StringVar(&o.storeHost, "store-host", "", "a further machine that serves the store")
	flags.BoolVar(&o.onlyStore, "serve-store", false, "this machine is the --store-host")
	flags.IntVar(&o.port, "port", 7400, "the first of the ports to use, three for each node of a host and one more")
	flags.IntVar(&o.nodes, "nodes", 4, "nodes on each host, which share its cores out")
	flags.IntVar(&o.freeCores, "free-cores", 0, "cores of each host that are no node's: for the store, and a network that needs one")
	flags.IntVar(&o.spare, "spare-cores", 0, "cores of each node that have no rank")
	flags.StringVar(&o.size, "size", "10MB", "the mean state of a rank; shards are 0.25 to 1.75 times this")
	flags.DurationSliceVar(&o.steps, "step", []time.Duration{20 * time.Millisecond}, "times between barriers")
	flags.StringSliceVar(&o.works, "work", []string{"processor"}, "what bounds a step: processor, memory or both")
	flags.DurationVar(&o.interval, "interval", 0, "work between checkpoints (default 1s for each MB of --size)")
	flags.IntVar(&o.intervals, "intervals", 9, "intervals in a run; fewer than 7 hold no whole drain")
	flags.IntVar(&o.repeats, "repeats", 3, "runs of each build")
	flags.BoolVar(&o.split, "split", false, "also run with idle agents and with no drain, and measure the floors")
	flags.BoolVar(&o.floor, "floor", false, "measure the floors, which --split does too")
	flags.StringVar(&o.dir, "dir", "/var/tmp", "a directory on a disk, for the nodes and the store")

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := cmd.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func (o *options) check() (err error) {
	if o.bytes, err = humanize.ParseBytes(o.size); err != nil || o.bytes < 1024 {
		return fmt.Errorf("--size %q is not a size of 1KiB or more, such as 10MB", o.size)
	}
	if o.interval == 0 {
		o.interval = time.Duration(float64(o.bytes) / savedPerSecond * float64(time.Second))
	}
	o.floor = o.floor || o.split
	switch {
	case len(o.prefixes) == 0:
		return errors.New("--kedge must name where Kedge is installed")
	case o.host < 0 || o.host >= len(o.hosts):
		return errors.New("--host must be an index in --hosts, from 0")
	case (len(o.hosts) > 1 || o.storeHost != "") && os.Getenv(secretVariable) == "":
		return errors.New("several hosts need the same " + secretVariable)
	case o.nodes < 1 || o.allNodes() < 2:
		return errors.New("there must be 2 nodes or more; raise --nodes")
	case o.intervals < 1 || o.repeats < 1 || o.freeCores < 0 || o.spare < 0:
		return errors.New("--intervals and --repeats must be positive, and counts of cores cannot be negative")
	case len(o.steps) == 0 || slices.Min(o.steps) <= 0 || slices.Max(o.steps) > o.interval:
		return errors.New("--step must be positive, and no longer than the interval")
	case slices.ContainsFunc(o.works, func(w string) bool { return w != "processor" && w != "memory" }):
		return errors.New("--work takes processor, memory, or processor,memory")
	}
	for i := range o.prefixes {
		if o.prefixes[i], err = filepath.Abs(o.prefixes[i]); err != nil {
			return err
		}
	}
	return nil
}

func (o *options) allNodes() int { return o.nodes * len(o.hosts) }

// ranksBefore returns how many ranks the nodes before this one have.
func (o *options) ranksBefore(node int) (ranks int) {
	for earlier := range node {
		ranks += len(o.cores[earlier%o.nodes]) - o.spare
	}
	return ranks
}

func (o *options) ranks() int { return o.ranksBefore(o.allNodes()) }

func (o *options) storeRate() float64 {
	return float64(o.bytes) * float64(o.ranks()) / storeShare / o.interval.Seconds()
}

// divideCores shares the cores out among the nodes, and moves this process to the free ones.
func (o *options) divideCores() error {
	all, err := affinity.Of(os.Getpid())
	if err != nil {
		return err
	}
	used := len(all) - o.freeCores
	if used < o.nodes*(1+o.spare) {
		return fmt.Errorf("%d cores are too few for a rank on each node; lower --nodes, --spare-cores or --free-cores", len(all))
	}
	for node := range o.nodes {
		o.cores = append(o.cores, all[node*used/o.nodes:(node+1)*used/o.nodes])
	}
	if o.freeCores == 0 {
		return nil
	}
	return all[used:].Confine()
}

func run(ctx context.Context, o *options, out io.Writer) (err error) {
	if err := o.check(); err != nil {
		return err
	}
	if o.dir, err = os.MkdirTemp(o.dir, "kedge-coupled-"); err != nil {
		return err
	}
	defer os.RemoveAll(o.dir)
	if o.onlyStore {
		return o.serveStores(ctx)
	}
	if err := source.Unpack(o.dir); err != nil {
		return err
	}
	for build, prefix := range o.prefixes {
		if err := source.Compile(ctx, o.dir, "cc", o.program(build), prefix, "kedge", "job/main.c", "job/team.c"); err != nil {
			return err
		}
	}
	if err := o.divideCores(); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for local := range o.nodes {
		group.Go(func() error {
			n, err := join(ctx, o, o.host*o.nodes+local)
			if err != nil {
				return err
			}
			defer n.close()
			return n.measureAll(ctx, out)
		})
	}
	return group.Wait()
}

func (o *options) program(build int) string { return filepath.Join(o.dir, fmt.Sprint("job", build)) }

func (o *options) kedgeProgram(build int) string {
	return filepath.Join(o.prefixes[build], "bin", "kedge")
}
