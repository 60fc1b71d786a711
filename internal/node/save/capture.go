package save

import (
	"runtime"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/format/bundle"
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
	domain   int // the rank's NUMA domain
	shard    bundle.Shard
	forms    []bundle.Form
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
	pin := c.buffer.Pin()
	_, length := bundle.Extent(c.shard.Bytes, uint32(chunk))
	c.draft.saver.Sched.Start(c.domain, length, func() {
		defer pin.Release()
		if !c.draft.own.GivenUp() {
			c.take(uint32(chunk))
		}
	})
}

// take makes all passes over a chunk at once, while it is in the core's cache.
func (c *capture) take(chunk uint32) {
	d := c.draft
	data := bundle.Slice(c.buffer.Bytes()[:c.shard.Bytes], chunk)
	hash := bundle.Sum(data)
	c.floats.Count(int64(chunk)*bundle.ChunkBytes, data)
	p := bundle.Raw(data)
	if d.packs || d.taken.Add(1)%sampleChunks == 1 {
		p = d.pack(data, hash)
	}
	c.shard.Hashes[chunk], c.forms[chunk] = hash, p.Form
	info := transfer.Chunk{Ref: bundle.Ref{Rank: c.shard.Rank, Chunk: chunk}, ShardBytes: c.shard.Bytes, Hash: hash, Form: p.Form}
	d.mu.Lock()
	d.ready = append(d.ready, readyChunk{transfer.Outgoing{Chunk: info, Data: p.Data}, c.domain})
	d.raw, d.stored = d.raw+int64(len(data)), d.stored+int64(p.Length)
	d.mu.Unlock()
	d.grown.Fire()
	if c.unhashed.Add(-1) == 0 {
		d.saver.Lock()
		defer d.saver.Unlock()
		d.attempt.Review()
	}
}

// pack compresses a chunk where it lies, so that this takes no memory. A chunk of a mere sample stays raw.
func (d *Draft) pack(data []byte, hash bundle.Hash) bundle.Packed {
	p := bundle.Raw(data)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began := sched.ThreadTime()
	_ = d.saver.held.Pack(data, hash, func(packed bundle.Packed) error { // with no room, the chunk stays raw
		if d.packs && int(packed.Length) < len(data) {
			p.Form, p.Data = packed.Form, data[:copy(data, packed.Data)]
		}
		d.trial.raw.Add(int64(len(data)))
		d.trial.packed.Add(int64(packed.Length))
		d.trial.took.Add(int64(sched.ThreadTime() - began))
		return nil
	})
	return p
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
	saver := c.draft.saver
	saver.Lock()
	defer saver.Unlock()
	c.draft.attempt.Fail(why.Cause, "rank %d on node %s: %s", c.shard.Rank, saver.Name, why.Detail)
}

// Release implements snapshot.Capture.
func (c *capture) Release() { c.buffer.Release() }
