// Package demo runs Kedge's main job on one machine: an ocean model loses a rack,
// outlives its allocation, and still ends with the right answer.
package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/figures"
	"halyard.example/kedge/internal/lab/ocean"
	"halyard.example/kedge/internal/lab/s3server"
	"halyard.example/kedge/internal/launch/local"
)

const (
	nodes       = 16
	racks       = 4
	lostRack    = "rack1"
	minBytes    = 1 << 20
	maxBytes    = 512 << 20
	minInterval = 100 * time.Millisecond
	maxInterval = 3 * time.Second
	hangLimit   = 5 * time.Minute
	endless     = 1 << 60
)

// Config says where the demo runs.
type Config struct {
	Dir    string // the cluster goes in a new directory under it; by default a temporary one
	Binary string // the kedge program; by default the running one
	// Interval is the time between checkpoints. They follow the service's advice,
	// which goes by the clock, so the demo takes about as long on any machine.
	Interval time.Duration
	Bytes    int64 // of state, on all ranks together
}

type demo struct {
	Config
	out     io.Writer
	outMu   sync.Mutex
	began   time.Time
	setup   local.Config
	cluster *local.Cluster
	model   ocean.Config
	place   []int // each rank's node

	// The job's three runs: until the rack dies, until the allocation ends, and to the end.
	first, second, third *run
	rackDied             time.Time
	fromPartners         *pb.Event
	fromStore            *pb.Event
	toSaved, drains      map[uint64]float64 // seconds, by checkpoint
}

// Run tells the story on out. It fails if Kedge breaks a promise.
func Run(ctx context.Context, cfg Config, out io.Writer) error {
	if cfg.Interval < minInterval || cfg.Interval > maxInterval {
		return errcode.New(errcode.Invalid, "--interval must be from %v to %v", minInterval, maxInterval)
	}
	if cfg.Bytes < minBytes || cfg.Bytes > maxBytes {
		return errcode.New(errcode.Invalid, "--size must be from %v to %v; kedge bench takes larger states", units.Size(minBytes), units.Size(maxBytes))
	}
	return local.InTempDir(ctx, cfg.Dir, func(dir string) error {
		ctx, cancel := context.WithTimeoutCause(ctx, hangLimit, errcode.New(errcode.Timeout, "the demo is stuck after %v", hangLimit))
		defer cancel()
		d := &demo{out: out, Config: cfg, began: time.Now(), model: ocean.Defaults(), toSaved: map[uint64]float64{}, drains: map[uint64]float64{}}
		d.setup = local.Config{Dir: dir, Binary: cfg.Binary, Nodes: nodes, Racks: racks, Memory: "256MiB", Attached: true,
			AgentArgs: []string{"--interval", d.Interval.String()}}
		for _, step := range []func(context.Context) error{d.startCluster, d.runModel, d.loseRack, d.changeAllocation, d.compare} {
			if err := step(ctx); err != nil {
				return err
			}
		}
		return nil
	})
}

// print takes a lock, as a running model's events are told from another goroutine.
func (d *demo) print(format string, args ...any) {
	d.outMu.Lock()
	defer d.outMu.Unlock()
	fmt.Fprintf(d.out, format+"\n", args...)
}

func (d *demo) heading(format string, args ...any) { d.print("\n"+format, args...) }

func (d *demo) say(format string, args ...any) {
	d.print("%6.1fs  %s", time.Since(d.began).Seconds(), fmt.Sprintf(format, args...))
}

func (d *demo) startCluster(ctx context.Context) (err error) {
	d.print("1. Start %d nodes in %d racks", nodes, racks)
	d.model.Grid, d.model.Steps = ocean.GridOfBytes(d.Bytes, d.model.Seed), endless
	stored, err := d.model.StoredBytes()
	if err != nil {
		return err
	}
	rate := int64(float64(stored) / (ocean.DrainIntervals * d.Interval.Seconds()))
	d.setup.StoreRate = fmt.Sprint(rate, "B/s")
	if d.cluster, err = local.Up(ctx, d.setup); err != nil {
		return err
	}
	d.place = d.cluster.Placement(nodes, 0)
	d.say("up; the store takes %v, so a drain needs about %v checkpoint intervals", units.Rate(rate), ocean.DrainIntervals)
	return nil
}

func (d *demo) runModel(ctx context.Context) (err error) {
	d.heading("2. Run the ocean model: %d ranks, %d x %d cells, %v of state, a checkpoint every %v",
		nodes, d.model.Width, d.model.Height, units.Size(d.model.Bytes()), d.Interval)
	if d.first, err = d.launch(ctx); err != nil {
		return err
	}
	if err := d.first.await(ocean.Durable, 1); err != nil {
		return err
	}
	if err := d.first.await(ocean.Saved, len(d.first.log.Events(ocean.Saved))+1); err != nil {
		return err
	}
	return d.collect(ctx)
}

func (d *demo) loseRack(ctx context.Context) error {
	d.heading("3. Kill %s with its disks, and resume on fresh nodes", lostRack)
	before, err := s3server.ReadCounters(ctx, d.cluster.Store())
	if err != nil {
		return err
	}
	d.rackDied = time.Now()
	if err := d.cluster.Wipe(lostRack); err != nil {
		return err
	}
	d.first.ranks.Kill()
	newest := d.first.log.Last(ocean.Saved)
	fresh, err := d.cluster.Add(ctx, nodes/racks, fmt.Sprint("rack", racks))
	if err != nil {
		return err
	}
	dead := slices.IndexFunc(d.cluster.Nodes(), func(n local.Node) bool { return n.Rack == lostRack })
	copy(d.place[dead:], fresh)
	d.say("node%d to node%d are dead and wiped; node%d to node%d take their ranks", dead, dead+len(fresh)-1, fresh[0], fresh[len(fresh)-1])

	if d.second, d.fromPartners, err = d.resume(ctx); err != nil {
		return err
	}
	after, err := s3server.ReadCounters(ctx, d.cluster.Store())
	if err != nil {
		return err
	}
	if d.fromPartners.GetId() < newest.ID {
		return fmt.Errorf("resumed from step %d, though step %d was saved", d.fromPartners.GetStep(), newest.Step)
	}
	if read := cmp.Or(after.BytesRead-before.BytesRead, d.fromPartners.GetTiers().GetStore()); read != 0 {
		return fmt.Errorf("the restore read %d bytes from the store, though partners held every shard", read)
	}
	d.say("that is the newest saved checkpoint, and the store counted 0 bytes read")
	return d.second.await(ocean.Saved, 2)
}

func (d *demo) changeAllocation(ctx context.Context) (err error) {
	d.heading("4. Stop, drain, wipe every node, and resume from the store")
	if _, err := d.cluster.Do(ctx, &pb.Command{Verb: pb.Command_HALT}); err != nil {
		return err
	}
	if err := d.second.ranks.Wait(); err != nil {
		return err
	}
	stopped := d.second.log.Last(ocean.Stopped)
	if _, err := d.cluster.Do(ctx, &pb.Command{Verb: pb.Command_DRAIN, Wait: true}); err != nil {
		return err
	}
	d.say("step %d is durable", stopped.Step)
	if err := errors.Join(d.collect(ctx), d.cluster.Down(), d.cluster.Wipe("all")); err != nil {
		return err
	}
	if d.cluster, err = local.Up(ctx, d.setup); err != nil {
		return err
	}
	d.say("a new allocation of %d empty nodes is up", nodes)
	d.place, d.model.Steps = d.cluster.Placement(nodes, 0), stopped.Step+stopped.Step/8+1
	if d.third, d.fromStore, err = d.resume(ctx); err != nil {
		return err
	}
	if d.fromStore.GetId() != stopped.ID {
		return fmt.Errorf("resumed from step %d, though step %d was durable", d.fromStore.GetStep(), stopped.Step)
	}
	return errors.Join(d.third.ranks.Wait(), d.collect(ctx))
}

func (d *demo) compare(ctx context.Context) error {
	d.heading("5. Run the same %d steps with no checkpoints and no failures, and compare", d.model.Steps)
	// The last run's drain would take processor time from this one, and flatter Kedge.
	if err := d.cluster.Kill("all"); err != nil {
		return err
	}
	d.model.Mode = ocean.None
	began := time.Now()
	plain, err := ocean.RunOn(ctx, d.cluster, d.place, d.model)
	if err != nil {
		return err
	}
	want, got := plain.Last(ocean.Finished), d.third.log.Last(ocean.Finished)
	if want.Digest == "" || got.Digest != want.Digest {
		return fmt.Errorf("the digests differ: %s after the failures, %s without", got.Digest, want.Digest)
	}
	d.say("the digests match: %s", got.Digest)
	return d.summarise(plain, want.Time.Sub(began))
}

// resume launches the model, and returns after its first new step.
func (d *demo) resume(ctx context.Context) (*run, *pb.Event, error) {
	r, err := d.launch(ctx)
	if err != nil {
		return nil, nil, err
	}
	if err := r.await(ocean.Stepped, 1); err != nil {
		return nil, nil, err
	}
	started := r.log.Last(ocean.Started)
	if started.ID == 0 {
		return nil, nil, errors.New("the model found no checkpoint, though one was saved")
	}
	restore, err := d.cluster.AwaitEvent(ctx, "restore", started.ID)
	if err == nil {
		d.say("restored step %d in %s: %s", started.Step, figures.Seconds(started.Seconds), figures.Tiers(restore.GetTiers()))
	}
	return r, restore, err
}
