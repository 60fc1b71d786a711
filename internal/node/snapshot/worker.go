package snapshot

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// copyMemory runs the workers, and then leaves the rest, and the mark that all is complete, to the rank.
func (c *capture) copyMemory(ctx context.Context) {
	var workers sync.WaitGroup
	var cursor atomic.Int64
	for worker := range c.workersFor(len(c.states)) {
		workers.Go(func() { c.copyAhead(ctx, uint32(worker), &cursor) })
	}
	workers.Wait()
	offer(c.progress, struct{}{})
	if c.lazy && c.Phase.Load() == phaseArmed {
		send(c.session.side, message{kind: kindCopied, arg: [4]uint64{c.seq}})
	}
}

func (c *capture) workersFor(chunks int) int { return min(maxWorkers, cap(c.session.copiers), chunks) }

// withToken does one chunk's work within the node's limit, unless ctx ends first.
func (c *capture) withToken(ctx context.Context, work func() bool) bool {
	select {
	case c.session.copiers <- struct{}{}:
		defer func() { <-c.session.copiers }()
		return ctx.Err() == nil && work()
	case <-ctx.Done():
		return false
	}
}

// copyAhead claims and copies chunks until none is free, or the rank's memory
// cannot be read. Whatever it leaves, the rank copies.
func (c *capture) copyAhead(ctx context.Context, worker uint32, cursor *atomic.Int64) {
	for c.withToken(ctx, func() bool {
		chunk, ok := c.claim(worker, cursor)
		return ok && c.copyChunk(chunk, worker)
	}) {
	}
}

// claim takes the first free chunk from where the rank last had to copy.
func (c *capture) claim(worker uint32, cursor *atomic.Int64) (int, bool) {
	if hint := c.Hint.Swap(0); hint != 0 {
		cursor.Store(int64(hint - 1))
	}
	start := int(cursor.Load())
	for i := 0; i < len(c.states) && c.Phase.Load() == phaseArmed; i++ {
		chunk := (start + i) % len(c.states)
		if c.states[chunk].Load() == chunkFree && c.states[chunk].CompareAndSwap(chunkFree, chunkAgent+worker) {
			cursor.Store(int64(chunk + 1))
			return chunk, true
		}
	}
	return 0, false
}

func (c *capture) copyChunk(chunk int, worker uint32) bool {
	err := pieces(c.spans, span.extent, chunk, func(s span, from, to int64) error {
		return c.session.readRank(c.session.pid, c.buffer[from:to], uintptr(s.Address)+uintptr(from-int64(s.Offset)))
	})
	next := uint32(chunkDone)
	if err != nil {
		next = chunkFree
	}
	c.leaveChunk(chunk, worker, next)
	return err == nil
}

// leaveChunk ends a worker's claim.
func (c *capture) leaveChunk(chunk int, worker, next uint32) {
	if !c.states[chunk].CompareAndSwap(chunkAgent+worker, next) {
		// The rank did not wait, so what was just read may be newer than the call.
		side := c.sideBuffers[worker*ChunkBytes:]
		_ = pieces(c.spans, span.extent, chunk, func(_ span, from, to int64) error { // never fails
			copy(c.buffer[from:to], side[from%ChunkBytes:])
			return nil
		})
		c.states[chunk].Store(chunkDone)
	}
}

func readProcess(pid int, to []byte, from uintptr) error {
	local := []unix.Iovec{{Base: &to[0]}}
	local[0].SetLen(len(to))
	n, err := unix.ProcessVMReadv(pid, local, []unix.RemoteIovec{{Base: from, Len: len(to)}}, 0)
	if err == nil && n < len(to) {
		return unix.EFAULT
	}
	return err
}
