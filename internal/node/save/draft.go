package save

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/floats"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
	"halyard.example/kedge/internal/format/versions"
	"halyard.example/kedge/internal/node/hedging"
	"halyard.example/kedge/internal/node/holdings"
	"halyard.example/kedge/internal/node/sched"
	"halyard.example/kedge/internal/node/snapshot"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/node/transfer"
)

// Draft is one bundle of an attempt.
type Draft struct {
	saver        *Saver
	attempt      Attempt
	own          *holdings.Own
	state        int64 // of the node's ranks
	captures     map[uint32]*capture
	bundle       *pb.Bundle // once sealed
	indexBytes   int64      // of the captures
	sent         int64      // the most that any push has, or all together if the bundle is lent, as of the last look
	stranded     bool       // see hedging.Plan
	pause, stall time.Duration
	slowdown     time.Duration // since the last draft

	admitted atomic.Int64 // the captures' bytes
	loans    loans

	mu          sync.Mutex
	ready       []readyChunk  // in the order in which pushes send them
	raw, stored int64         // their bytes, before and after compression
	index       *bundle.Index // once sealed
	grown       sched.Signal
}

type readyChunk struct {
	transfer.Outgoing
	numaNode int
}

// Open starts a bundle of about so many bytes, and its replication.
func (saver *Saver) Open(at Attempt, bytes int64) *Draft {
	saver.Sched.Called()
	d := &Draft{saver: saver, slowdown: saver.Sched.Slowdown(), attempt: at, state: bytes, captures: map[uint32]*capture{}}
	d.own = saver.held.NewOwn(max(1, rand.Uint64()), at)
	d.replicate()
	if !hedging.HasTakers(saver.Orders.Partners, saver.Orders.Neighbors, int(saver.Copies())) {
		saver.spareMemory(at, bytes)
	}
	return d
}

// ID is the bundle's.
func (d *Draft) ID() uint64 { return d.own.ID() }

// Sealed reports whether the draft has become a holding.
func (d *Draft) Sealed() bool { return d.bundle != nil }

// Has reports whether a rank's shard was admitted.
func (d *Draft) Has(rank uint32) bool { return d.captures[rank] != nil }

// Fits reports whether the index has room for a shard's entry.
func (d *Draft) Fits(request snapshot.Request) bool {
	return d.indexBytes+request.IndexBytes <= bundle.MaxShardsIndexBytes
}

// Admit reserves the memory and the disk for a rank's shard.
func (d *Draft) Admit(rank uint32, seat *sched.Seat, request snapshot.Request) (snapshot.Capture, error) {
	taken, _ := request.Taken.(*tier.Buffer)
	buffer, err := d.own.Admit(taken, rank, request.Bytes)
	if err != nil {
		return nil, err
	}
	chunks := bundle.Chunks(request.Bytes)
	c := &capture{
		draft: d, seat: seat, numaNode: seat.NumaNode(), chunks: make([]bundle.Sealed, chunks), buffer: buffer.Retain(), sending: buffer.Retain(), resumed: func() {},
		shard: bundle.Shard{Rank: rank, Bytes: request.Bytes, Regions: request.Regions, Hashes: make([]bundle.Hash, chunks)},
	}
	if request.Mode == "copy" {
		c.resumed = seat.Pause(request.Bytes)
	}
	if !d.saver.IgnoreNaNs {
		c.floats = floats.NewCounter(request.Regions)
	}
	c.unhashed.Store(int64(chunks))
	d.captures[rank] = c
	d.admitted.Add(request.Bytes)
	d.indexBytes += request.IndexBytes
	return c, nil
}

// Hashed reports whether there are shards, and all of them are whole and hashed.
func (d *Draft) Hashed() bool {
	for _, c := range d.captures {
		if !c.sealed || c.unhashed.Load() > 0 {
			return false
		}
	}
	return len(d.captures) > 0
}

// Shards returns those of a draft that is hashed, in the order of their ranks.
func (d *Draft) Shards() (shards []bundle.Shard) {
	for _, rank := range slices.Sorted(maps.Keys(d.captures)) {
		shards = append(shards, d.captures[rank].shard)
	}
	return shards
}

// Seal makes a holding of a draft that is hashed.
func (d *Draft) Seal(run string, seq uint64, step int64) error {
	x := &bundle.Index{ID: d.ID(), Run: run, Seq: seq, Step: step, Shards: d.Shards()}
	chunks := map[uint32][]bundle.Sealed{}
	for rank, c := range d.captures {
		chunks[rank] = c.chunks
	}
	root, err := d.own.Seal(x, chunks)
	if err != nil {
		return err
	}
	var counters []*floats.Counter
	for _, s := range x.Shards {
		counters = append(counters, d.captures[s.Rank].floats)
	}
	_, packed := d.sizes()
	d.saver.Sched.Packed(x.Bytes(), packed)
	d.bundle = &pb.Bundle{Id: x.ID, Root: root, Ranks: ranks.Spans(x.Ranks()), Bytes: x.Bytes(), PackedBytes: packed, Floats: floats.Report(counters)}
	if x.Shard(0) != nil {
		d.bundle.Versions = versions.In(x)
	}
	d.mu.Lock()
	d.index = x
	d.mu.Unlock()
	d.grown.Fire()
	return nil
}

// Close frees a draft that is not sealed. A sealed one is a holding, which only the leader drops.
func (d *Draft) Close() { d.own.Close() }

// Report adds the draft's part to its attempt's.
func (d *Draft) Report(r *pb.AttemptReport) {
	r.Bundle, r.PauseUs, r.StallUs = d.bundle, d.pause.Microseconds(), d.stall.Microseconds()
	r.SlowdownUs, r.Stranded = d.slowdown.Microseconds(), d.stranded
	raw, _ := d.sizes()
	r.Progress = raw + d.own.Written() + d.sent
}

// sizes returns the bytes of the chunks that are ready, before and after compression.
func (d *Draft) sizes() (raw, stored int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.raw, d.stored
}
