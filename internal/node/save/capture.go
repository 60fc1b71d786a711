package save

import (
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/codec"
	"halyard.example/kedge/internal/format/floats"
	"halyard.example/kedge/internal/node/sched"
	"halyard.example/kedge/internal/node/snapshot"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/node/transfer"
)

// capture is one rank's shard of a draft. It implements snapshot.Capture.
type capture struct {
	draft    *Draft
	seat     *sched.Seat
	numaNode int // the rank's NUMA node
	shard    bundle.Shard
	chunks   []bundle.Sealed
	buffer   *tier.Buffer    // the writers' pin
	sending  *tier.Buffer    // the pushes' pin
	floats   *floats.Counter // nil counts nothing
	unhashed atomic.Int64
	sealed   bool
	resumed  func() // ends the wait for a rank that is paused in its copy
}

// Buffer implements snapshot.Capture.
func (c *capture) Buffer() snapshot.Buffer { return c.buffer }

// HasFreeCore implements snapshot.Capture.
func (c *capture) HasFreeCore() bool { return c.seat.HasFreeCore(c.shard.Bytes) }

// Ready implements snapshot.Capture.
func (c *capture) Ready(chunk int) {
	pin := c.buffer.Retain()
	_, length := bundle.Extent(c.shard.Bytes, uint32(chunk))
	c.draft.saver.Sched.Start(c.numaNode, length, func() {
		defer pin.Release()
		if !c.draft.own.GivenUp() {
			c.take(uint32(chunk), nil)
		} else {
			c.draft.loans.settle(c)
		}
	})
}

// take hashes, counts, compresses and checks a chunk, in one pass. The chunk is at the start of scratch, or if that is nil, in its place.
func (c *capture) take(chunk uint32, scratch []byte) {
	d := c.draft
	data := bundle.Slice(c.buffer.Bytes()[:c.shard.Bytes], chunk)
	sealed := d.saver.pack(data, scratch, func(offset int, piece []byte) { c.floats.Count(int64(chunk)*bundle.ChunkBytes+int64(offset), piece) })
	c.shard.Hashes[chunk], c.chunks[chunk] = sealed.Hash(), sealed
	out := transfer.Outgoing{Ref: bundle.Ref{Rank: c.shard.Rank, Chunk: chunk}, ShardBytes: c.shard.Bytes, Sealed: sealed}
	d.mu.Lock()
	d.ready = append(d.ready, readyChunk{out, c.numaNode})
	d.raw, d.stored = d.raw+int64(len(data)), d.stored+int64(len(sealed.Bytes()))
	d.mu.Unlock()
	d.grown.Fire()
	if c.unhashed.Add(-1) == 0 {
		d.loans.settle(c)
		d.saver.Lock()
		defer d.saver.Unlock()
		d.attempt.Review()
	}
}

// pack is the one place where an agent compresses. The result takes the place of the raw chunk, which nobody else has seen yet.
func (saver *Saver) pack(place, scratch []byte, see func(offset int, piece []byte)) bundle.Sealed {
	raw, room := place, place
	if scratch != nil {
		raw = scratch[:len(place)]
	} else if taken, release, err := saver.held.Pool.Rooms.Take(); err == nil {
		defer release()
		room = taken
	} else { // with no room, the chunk stays raw
		see(0, place)
		return bundle.Seal(place)
	}
	// A node with no disk keeps its copies in memory, which matters more than the time.
	effort := codec.Thorough
	if saver.Sched.BurstHoldsJob() && !saver.Sched.Diskless {
		effort = codec.Hasty
	}
	chunk, fault := bundle.PackWith(effort, raw, room, see)
	if fault != nil {
		saver.Log.Error("a chunk did not survive compression and is stored raw; check this node's memory, and report this", "error", fault)
	}
	if &chunk.Bytes()[0] != &place[0] {
		return chunk.CopyTo(place)
	}
	return chunk
}

// Complete implements snapshot.Capture.
func (c *capture) Complete(pause, stall time.Duration) {
	c.resumed()
	d := c.draft
	d.saver.Lock()
	defer d.saver.Unlock()
	c.sealed = true
	d.pause, d.stall = max(d.pause, pause), max(d.stall, stall)
	d.attempt.Review()
}

// Void implements snapshot.Capture.
func (c *capture) Void(why *snapshot.Skipped) {
	c.resumed()
	c.draft.loans.settle(c)
	saver := c.draft.saver
	saver.Lock()
	defer saver.Unlock()
	c.draft.attempt.Fail(why.Cause, "rank %d on node %s: %s", c.shard.Rank, saver.Name, why.Detail)
}

// Release implements snapshot.Capture.
func (c *capture) Release() { c.buffer.Release() }
