package save

import (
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
	shard    bundle.Shard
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
	if c.draft.intake.Enter() {
		c.draft.saver.Sched.Start(func() { c.hash(uint32(chunk)) })
	}
}

func (c *capture) hash(chunk uint32) {
	d, in := c.draft, c.draft.intake
	defer in.Leave()
	if in.GivenUp() {
		return
	}
	data := bundle.Slice(c.buffer.Bytes()[:c.shard.Bytes], chunk)
	info := transfer.Chunk{Ref: bundle.Ref{Rank: c.shard.Rank, Chunk: chunk}, ShardBytes: c.shard.Bytes, Hash: bundle.Sum(data)}
	c.shard.Hashes[chunk] = info.Hash
	c.floats.Count(int64(chunk)*bundle.ChunkBytes, data)
	in.Accept(info, data)
	d.mu.Lock()
	d.ready = append(d.ready, readyChunk{info, data})
	d.mu.Unlock()
	d.bytes.Add(int64(len(data)))
	d.grown.Fire()
	if c.unhashed.Add(-1) == 0 {
		d.saver.Lock()
		defer d.saver.Unlock()
		d.attempt.Review()
	}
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
