package agent

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/cluster"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/holdings"
	"halyard.example/kedge/internal/node/snapshot"
	"halyard.example/kedge/internal/store"
)

const (
	patience = time.Minute
	// shardBytes ends within a chunk and within a block.
	shardBytes = 2*bundle.ChunkBytes + 12345
)

// site is a store and some agents in this process.
type site struct {
	t   testing.TB
	dir string
	// join is cluster.Run, or nil for a test that gives the orders itself.
	join func(context.Context, cluster.Config, cluster.Node) error
}

type node struct {
	*Agent
	peer *pb.Peer
	stop func()
}

func newSite(t testing.TB) *site {
	s := &site{t: t, dir: t.TempDir()}
	require.NoError(t, setup.InitAt(t.Context(), filepath.Join(s.dir, "store")))
	return s
}

// start returns a node in a domain of its own, once it is online.
func (s *site) start(name string, changes ...func(*Config)) *node {
	c := Defaults()
	c.Store, c.Dir, c.Listen = filepath.Join(s.dir, "store"), filepath.Join(s.dir, name), "127.0.0.1:0"
	c.Name, c.Domain, c.Memory, c.Allocation = name, "rack-"+name, 256<<20, "one"
	c.Log = slog.New(slog.DiscardHandler)
	if t, ok := s.t.(*testing.T); ok {
		c.Log = testLog(t).With("node", name)
	}
	for _, change := range changes {
		change(&c)
	}
	require.NoError(s.t, c.complete())
	shared, err := store.Open(c.Store)
	require.NoError(s.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	a, err := newAgent(ctx, c, shared)
	require.NoError(s.t, err)
	hello, ended := make(chan *pb.Hello, 1), make(chan error, 1)
	go func() {
		ended <- a.serve(func(ctx context.Context, config cluster.Config, n cluster.Node) error {
			hello <- config.Hello
			if s.join != nil {
				return s.join(ctx, config, n)
			}
			<-ctx.Done()
			return nil
		})
	}()
	n := &node{Agent: a, stop: sync.OnceFunc(func() {
		cancel()
		if err := <-ended; err != nil {
			assert.ErrorIs(s.t, err, context.Canceled)
		}
		a.close()
	})}
	select {
	case h := <-hello:
		n.peer = &pb.Peer{Name: name, Domain: c.Domain, DataAddress: h.DataAddress, Diskless: c.Diskless}
	case err := <-ended:
		require.FailNow(s.t, "the agent did not start", "%v", err)
	}
	s.t.Cleanup(n.stop)
	return n
}

func diskless(c *Config) { c.Diskless = true }

func timeout(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

func (n *node) open(t testing.TB, run string, rank, size uint32) snapshot.Rank {
	k, err := n.runs.Open(snapshot.Hello{Job: "job", Run: run, Rank: rank, Size: size}, func(snapshot.Status) {})
	require.NoError(t, err)
	return k
}

// until returns the first report that satisfies ok.
func (n *node) until(t testing.TB, what string, ok func(*pb.Report) bool) *pb.Report {
	t.Helper()
	for start := time.Now(); ; time.Sleep(2 * time.Millisecond) {
		r := n.Report()
		if ok(r) {
			return r
		}
		if time.Since(start) > patience {
			require.FailNow(t, "never happened: "+what, "%v", r)
		}
	}
}

func holds(id uint64, synced bool) func(*pb.Report) bool {
	return func(r *pb.Report) bool {
		return slices.ContainsFunc(r.Holdings, func(h *pb.Holding) bool { return h.Bundle == id && (h.Synced || !synced) })
	}
}

// state returns bytes that differ for every seed.
func state(seed uint64, bytes int) []byte {
	b := make([]byte, bytes)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(b)
	return b
}

// ocean is a shard that shrinks by about half.
func ocean(seed uint64) []byte {
	b := state(seed, shardBytes)
	for at := 0; at < len(b); at += 16 << 10 {
		clear(b[at:min(len(b), at+8<<10)])
	}
	return b
}

func request(seq uint64, bytes int) snapshot.Request {
	return snapshot.Request{Seq: seq, Step: int64(10 * seq), Bytes: int64(bytes), Regions: []snapshot.Region{{Name: "u", Bytes: int64(bytes)}}}
}

// fill does a rank's side of a capture, last chunk first.
func fill(c snapshot.Capture, data []byte) {
	copy(c.Buffer().Bytes(), data)
	for i := bundle.Chunks(int64(len(data))) - 1; i >= 0; i-- {
		c.Ready(i)
	}
	c.Complete(time.Millisecond, 0)
	c.Release()
}

func checkpoint(t testing.TB, k snapshot.Rank, seq uint64, data []byte) {
	t.Helper()
	c, err := k.Begin(timeout(t), request(seq, len(data)))
	require.NoError(t, err)
	fill(c, data)
}

// sealed waits for the bundle of attempt seq.
func (n *node) sealed(t testing.TB, seq uint64) (b *pb.Bundle) {
	t.Helper()
	n.until(t, "a sealed bundle", func(r *pb.Report) bool {
		for _, run := range r.Runs {
			for _, at := range run.Attempts {
				if at.Seq == seq && at.Bundle != nil {
					b = at.Bundle
				}
			}
		}
		return b != nil
	})
	return b
}

func peers(nodes ...*node) (list []*pb.Peer) {
	for _, n := range nodes {
		list = append(list, n.peer)
	}
	return list
}

func outcome(run string, o *pb.Outcome) []*pb.RunOrders {
	return []*pb.RunOrders{{Id: run, Number: 1, Outcomes: []*pb.Outcome{o}, SettledSeq: o.Seq}}
}

// saveAndEnd has a run of one rank save data on owner and partners, and end.
func saveAndEnd(t testing.TB, data []byte, owner *node, partners ...*node) *pb.Bundle {
	t.Helper()
	owner.Obey(&pb.Orders{Partners: peers(partners...), Copies: uint32(len(partners) + 1)})
	k := owner.open(t, "first", 0, 1)
	checkpoint(t, k, 1, data)
	b := owner.sealed(t, 1)
	for _, n := range append(partners, owner) {
		n.until(t, "a copy", holds(b.Id, n.held.Disk != nil))
	}
	owner.Obey(&pb.Orders{Runs: outcome("first", &pb.Outcome{Seq: 1, Step: 10, Id: 7})})
	k.Close(true)
	return b
}

// restoreShard does a rank's side of a restore.
func restoreShard(ctx context.Context, k snapshot.Rank) (snapshot.Info, []byte, error) {
	info, regions, err := k.Probe(ctx)
	if err != nil || info.ID == 0 {
		return info, nil, err
	}
	var data []byte
	for first := true; first || int64(len(data)) < regions[0].Bytes; first = false {
		buffer, verified, release, err := k.Prefetch(ctx, int64(len(data))+1)
		if err != nil {
			return info, nil, err
		}
		data = append(data, buffer.Bytes()[len(data):verified]...)
		release()
	}
	return info, data, k.Restored(ctx, false, nil)
}

// restore plays the leader for a new run of one rank. It returns the round's last report.
func (n *node) restore(t testing.TB, source *pb.Source) (data []byte, report *pb.RoundReport, err error) {
	t.Helper()
	run := fmt.Sprint("run-", rand.Uint64())
	k := n.open(t, run, 0, 1)
	defer k.Close(true)
	obey := func(c *pb.Choice) {
		n.Obey(&pb.Orders{StoreGranted: n.Report().WantsStore, Runs: []*pb.RunOrders{{Id: run, Number: 2, Choices: []*pb.Choice{c}}}})
	}
	var rank sync.WaitGroup
	ctx := timeout(t)
	rank.Go(func() { _, data, err = restoreShard(ctx, k) })
	n.until(t, "the end of a restore", func(r *pb.Report) bool {
		obey(&pb.Choice{Id: 7, Step: 10, Sources: []*pb.Source{source}})
		for _, run := range r.Runs {
			if len(run.Rounds) > 0 {
				report = run.Rounds[0]
			}
		}
		return report.GetRestored() > 0 || report.GetError() != ""
	})
	obey(&pb.Choice{Id: 7, Restored: report.Error == "", Error: report.Error})
	rank.Wait()
	return data, report, err
}

// do orders one task, and returns its last report.
func (n *node) do(t testing.TB, task *pb.Task) *pb.TaskReport {
	t.Helper()
	task.Id = rand.Uint64()
	n.Obey(&pb.Orders{StoreGranted: true, Tasks: []*pb.Task{task}})
	return n.until(t, "the end of a task", func(r *pb.Report) bool { return r.Tasks[0].Done }).Tasks[0]
}

// file returns the path of a bundle on a node's disk.
func (n *node) file(t testing.TB, id uint64) (path string) {
	t.Helper()
	n.until(t, "one file", func(*pb.Report) bool {
		paths, _ := filepath.Glob(filepath.Join(n.config.Dir, "*", "bundles", holdings.Name(id)+"-*.bundle"))
		path = append(paths, "")[0]
		return len(paths) == 1
	})
	return path
}

// flip changes one bit of a chunk of a file with one shard, wherever that lies.
func flip(t testing.TB, path string, chunk int) {
	b, err := os.ReadFile(path)
	require.NoError(t, err)
	layout, err := bundle.Open(bundle.At(bytes.NewReader(b), int64(len(b))))
	require.NoError(t, err)
	place := layout.Places[bundle.Ref{Chunk: uint32(chunk)}]
	// In place, since the agent's probe would report a file that is cut short for a moment.
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer f.Close()
	at := place.Offset + int64(place.Length/2)
	_, err = f.WriteAt([]byte{b[at] ^ 4}, at)
	require.NoError(t, err)
}

// evict empties the node's memory of a bundle.
func (n *node) evict(id uint64) { n.held.Pool.Forget(id) }
