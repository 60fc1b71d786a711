package snapshot

import (
	"sync"
	"sync/atomic"
)

// Each span costs a system call, so a snapshot with more than this many in a chunk, on average, is left to the rank.
const mostPulledSpans = 4

// Fetch reads a chunk of the rank's memory into scratch, and returns which. Ready is not called for that one.
// Once it has reported false, it must not be called again. With no scratch it does.
type Fetch func(scratch []byte) (chunk int, ok bool)

// pull takes the chunks that a rank has yet to copy straight from its memory, last first, while the rank sleeps. Each then crosses
// the memory once, and not three times. The rank copies whatever is left when its patience ends, or if the agent may not read.
type pull struct {
	taken   []atomic.Bool
	next    atomic.Int64 // chunks from here up have been tried
	workers atomic.Int32

	mu    sync.RWMutex // held to use the table
	ended bool
}

// mayPull reports whether a pull can start now.
func (c *capture) mayPull(phase uint32) bool {
	return c.pull == nil && c.borrower != nil && phase == phaseArmed && len(c.spans) <= mostPulledSpans*len(c.states) && !c.session.unreadable.Load()
}

func (c *capture) startPull() {
	c.pull = &pull{taken: make([]atomic.Bool, len(c.states))}
	c.pull.next.Store(int64(len(c.states)))
	c.pull.workers.Store(maxWorkers)
	c.session.page.ask(pulling, uint32(c.seq))
	c.borrower.Copied()
	for worker := range uint32(maxWorkers) {
		c.borrower.Pull(func(scratch []byte) (int, bool) {
			chunk, ok := c.fetch(worker, scratch)
			if !ok && c.pull.workers.Add(-1) == 0 {
				c.session.page.release(pulling, uint32(c.seq))
			}
			return chunk, ok
		})
	}
}

// endPull returns once no worker uses the table.
func (c *capture) endPull() {
	if p := c.pull; p != nil {
		c.session.page.release(pulling, uint32(c.seq))
		p.mu.Lock()
		defer p.mu.Unlock()
		p.ended = true
	}
}

func (c *capture) fetch(worker uint32, scratch []byte) (chunk int, ok bool) {
	p := c.pull
	p.mu.RLock()
	defer p.mu.RUnlock()
	if p.ended || scratch == nil || c.session.unreadable.Load() {
		return 0, false
	}
	for claimed := false; !claimed; claimed = c.states[chunk].CompareAndSwap(chunkFree, chunkAgent+worker) {
		if chunk = int(p.next.Add(-1)); chunk < 0 || c.Phase.Load() != phaseArmed {
			return 0, false
		}
	}
	start := int64(chunk) * ChunkBytes
	done := start
	err := pieces(c.spans, span.extent, chunk, func(s span, from, to int64) error {
		copy(scratch[done-start:], c.buffer[done:from]) // the buffer has all that no span covers
		done = to
		return c.session.readRank(c.session.pid, scratch[from-start:to-start], uintptr(s.Address)+uintptr(from-int64(s.Offset)))
	})
	if err != nil {
		c.session.unreadable.Store(true)
		c.leaveChunk(chunk, worker, chunkFree)
		return 0, false
	}
	copy(scratch[done-start:], c.buffer[done:min(start+ChunkBytes, c.bytes)])
	p.taken[chunk].Store(true)
	if !c.states[chunk].CompareAndSwap(chunkAgent+worker, chunkDone) {
		p.taken[chunk].Store(false)
		c.leaveChunk(chunk, worker, chunkDone)
		return 0, false // the rank has woken
	}
	return chunk, true
}

func (p *pull) took(chunk int) bool { return p != nil && p.taken[chunk].Load() }
