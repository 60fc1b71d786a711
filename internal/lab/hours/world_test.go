//go:build faketime

package hours

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/agent"
	"halyard.example/kedge/internal/node/snapshot"
	"halyard.example/kedge/internal/run"
	"halyard.example/kedge/internal/store"
)

const (
	working, spares = 3, 1
	ranksPerNode    = 128
	rankBytes       = 64 << 10
	nodeBytes       = 40e9
	scale           = int64(nodeBytes) / (ranksPerNode * rankBytes)

	grain     = 100 * time.Millisecond
	linkRate  = 5e9
	storeRate = working * nodeBytes / 2000 // a drain or a cold restore takes 2,000 s
	stepTime  = 5 * time.Minute            // each ends with a checkpoint
)

// world is an allocation, its store, and what the job has been through.
type world struct {
	*testing.T
	dir   string
	began time.Time
	store *pipe
	nodes []*node
	racks int

	heartbeat time.Duration // of the agents that start from now on
	slowEnd   bool          // the last drain takes as long as any; most tests save that time
	// beforeStep is called by rank 0, and the others wait for it.
	beforeStep func(ctx context.Context, launch int, step int64)

	log      []string
	launches []time.Time
	resumed  []int64       // the step that each launch went on from
	skipped  sync.Map      // why, by step
	roomBeat atomic.Uint64 // the last that a rank heard
	savedIn  sync.Map      // the time from the call, by step
}

type node struct {
	name    string
	in, out *pipe
	delay   atomic.Int64 // of each write and sync on its disk
	host    snapshot.Host
	life    context.Context
	stop    func()
}

func newWorld(t *testing.T, racks int) *world { return newWorldAt(t, racks, 0) }

func newWorldAt(t *testing.T, racks int, heartbeat time.Duration) *world {
	w := &world{T: t, store: newPipe(storeRate, scale, grain), racks: racks, heartbeat: heartbeat, dir: t.TempDir(), began: time.Now(), beforeStep: func(context.Context, int, int64) {}}
	t.Cleanup(vfs.Observe(func(op vfs.Op) {
		for _, n := range w.nodes {
			if strings.HasPrefix(op.Path, filepath.Join(w.dir, n.name)+"/") && (op.Verb == vfs.Wrote || op.Verb == vfs.Synced) {
				for began := time.Now(); time.Since(began) < time.Duration(n.delay.Load()) && n.life.Err() == nil; {
					time.Sleep(min(time.Second, time.Duration(n.delay.Load())))
				}
			}
		}
	}))
	t.Cleanup(w.release)
	require.NoError(t, setup.InitAt(t.Context(), filepath.Join(w.dir, "store")))
	w.allocate("first")
	return w
}

// allocate starts agents on new nodes, with the disks that `kedge plan` asks for.
func (w *world) allocate(allocation string) {
	w.release()
	w.start(allocation, false)
}

func (w *world) start(allocation string, takeOver bool) {
	for i := range working + spares {
		n := &node{name: fmt.Sprint(allocation, i), in: newPipe(linkRate, scale, grain), out: newPipe(linkRate, scale, grain)}
		w.nodes = append(w.nodes, n)
		c := agent.Defaults()
		c.Store, c.Dir, c.Name, c.Domain = filepath.Join(w.dir, "store"), filepath.Join(w.dir, n.name), n.name, fmt.Sprint("rack", i%w.racks)
		c.Listen, c.Advertise, c.Allocation, c.Nodes = "127.0.0.1:0", fmt.Sprint("127.0.1.", i+1), allocation, working+spares
		c.TakeOver, c.Heartbeat = takeOver, w.heartbeat
		c.Disk = sizing.Of(sizing.Job{State: ranksPerNode * rankBytes, Ranks: ranksPerNode, Keep: c.Keep, Copies: c.Copies}).Disk
		c.Log = slog.New(slog.NewTextHandler(w.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("node", n.name)
		shared, err := store.Open(c.Store)
		require.NoError(w, err)
		var cancel context.CancelFunc
		n.life, cancel = context.WithCancel(context.Background())
		var running sync.WaitGroup
		n.stop = func() { cancel(); running.Wait() }
		running.Go(func() {
			err := agent.Simulate(n.life, c, shared, slowStore{shared, w.store, rankBytes, new(sync.Mutex)}, true, func(hello *pb.Hello, host snapshot.Host) {
				n.host = host
				assert.NoError(w, plugIn(n.life, hello, n.in, n.out))
			})
			assert.Error(w, n.life.Err(), "%s ended: %v", n.name, err)
		})
	}
	time.Sleep(time.Minute)
}

// release ends the allocation, and wipes its disks.
func (w *world) release() {
	for _, n := range w.nodes {
		w.kill(n)
	}
	w.nodes = nil
}

func (w *world) kill(n *node) {
	n.stop()
	assert.NoError(w, os.RemoveAll(filepath.Join(w.dir, n.name)))
}

// finish has the real supervisor take the job to a step, and requires that it ends with that step durable.
func (w *world) finish(last int64, c run.Config) {
	result := w.run(last, c)
	require.Equal(w, run.Finished, result.Outcome)
	require.Equal(w, last, result.Durable.Step)
}

func (w *world) run(last int64, c run.Config) run.Result {
	w.store.rate.Store(storeRate)
	result, err := run.Run(w.Context(), run.Config{
		Command: []string{"true"}, Store: filepath.Join(w.dir, "store"), Ranks: working * ranksPerNode, Spares: spares, HangAfter: c.HangAfter, Deadline: c.Deadline,
		Simulate: func(ctx context.Context, run string, nodes []*pb.Hello) error { return w.launch(ctx, run, nodes, last) },
		OnEvent: func(e run.Event) {
			if w.log = append(w.log, e.Text); !strings.HasPrefix(e.Text, "drained") {
				w.Log(time.Since(w.began).Round(time.Second), e.Text)
			}
		},
	})
	w.Log(time.Since(w.began).Round(time.Second), result)
	require.NoError(w, err)
	for step, why := range w.skipped.Range {
		w.Errorf("step %d was skipped: %s", step, why)
	}
	return result
}

func state(rank int, step int64) []byte {
	b := make([]byte, rankBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(rank), byte(rank >> 8), byte(step)}).Read(b)
	return b
}

// launch is the job. Its ranks meet after their restore, and before each call.
func (w *world) launch(ctx context.Context, run string, hosts []*pb.Hello, last int64) (err error) {
	w.launches = append(w.launches, time.Now())
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	ranks := make([]snapshot.Rank, len(hosts))
	for i, hello := range hosts {
		n := w.nodes[hello.Name[len(hello.Name)-1]-'0']
		defer context.AfterFunc(n.life, func() { abort(errors.New("a rank was killed")) })()
		k, opened := n.host.Open(snapshot.Hello{Job: "job", Run: run, Rank: uint32(i), Size: uint32(len(hosts))}, func(s snapshot.Status) { w.roomBeat.Store(s.RoomBeat) })
		if opened != nil {
			return opened
		}
		ranks[i] = k
		defer func() { k.Close(err == nil) }()
	}
	each := func(do func(int, snapshot.Rank) error) error {
		var all errgroup.Group
		for i, k := range ranks {
			all.Go(func() error { return do(i, k) })
		}
		return all.Wait()
	}
	steps := make([]int64, len(ranks))
	if err := each(func(rank int, k snapshot.Rank) (err error) { steps[rank], err = w.restore(ctx, rank, k); return err }); err != nil {
		return err
	}
	from := steps[0]
	assert.Equal(w, []int64{from}, slices.Compact(steps))
	w.resumed = append(w.resumed, from)
	w.Log(time.Since(w.began).Round(time.Second), "the ranks go on from step", from)
	_ = each(func(_ int, k snapshot.Rank) error {
		_, release := k.Prepare(ctx, rankBytes)
		release()
		return nil
	})
	for step := from + 1; step <= last; step++ {
		w.beforeStep(ctx, len(w.launches), step)
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(stepTime):
		}
		if err := each(func(rank int, k snapshot.Rank) error { return w.checkpoint(ctx, rank, k, uint64(step-from), step) }); err != nil {
			return err
		}
		go func() {
			called := time.Now()
			if _, err := ranks[0].Wait(ctx, uint64(step-from), false); errors.As(err, new(*snapshot.Skipped)) {
				w.skipped.Store(step, err.Error())
			} else if err == nil {
				w.savedIn.Store(step, time.Since(called))
			}
		}()
	}
	if !w.slowEnd {
		w.store.rate.Store(100 * storeRate)
	}
	return nil
}

func (w *world) restore(ctx context.Context, rank int, k snapshot.Rank) (int64, error) {
	info, _, err := k.Probe(ctx)
	if err != nil || info.ID == 0 {
		return 0, err
	}
	buffer, _, release, err := k.Prefetch(ctx, rankBytes)
	if err != nil {
		return 0, err
	}
	assert.True(w, bytes.Equal(state(rank, info.Step), buffer.Bytes()[:rankBytes]), "rank %d restored other bytes than those of step %d", rank, info.Step)
	release()
	return info.Step, k.Restored(ctx, false, nil)
}

func (w *world) checkpoint(ctx context.Context, rank int, k snapshot.Rank, seq uint64, step int64) error {
	c, err := k.Begin(ctx, snapshot.Request{Seq: seq, Step: step, Bytes: rankBytes, Regions: []snapshot.Region{{Name: "u", Bytes: rankBytes}}})
	if errors.As(err, new(*snapshot.Skipped)) {
		w.skipped.Store(step, err.Error())
		return nil
	} else if err != nil {
		return err
	}
	copy(c.Buffer().Bytes(), state(rank, step))
	for i := range bundle.Chunks(rankBytes) {
		c.Ready(i)
	}
	c.Complete(100*time.Millisecond, 0)
	c.Release()
	return nil
}
