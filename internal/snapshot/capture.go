package snapshot

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// The agent polls an open snapshot's table. A message for each chunk would cost
// the rank a system call, and would wake the agent on the rank's core.
const (
	shortestPoll = time.Millisecond
	longestPoll  = 50 * time.Millisecond
)

// capture follows one admitted snapshot to its end.
type capture struct {
	Capture
	*table
	session *session
	seq     uint64
	mode    string
	folder  *os.File // holds the rank's files, and their flock; may be nil
	decided chan struct{}

	buffer   []byte
	missing  []atomic.Int32 // for each chunk: how many of its memory and its files are yet to come
	counted  []atomic.Bool  // for each chunk: its memory has been taken from missing
	unready  atomic.Int64   // chunks
	nextFile atomic.Int64   // the chunk whose files are to be read next
	progress chan struct{}
}

func (c *capture) run(connected context.Context) {
	defer c.close()
	c.buffer, c.progress = c.Buffer().Bytes(), make(chan struct{}, 1)
	if why := c.fill(connected); why != nil {
		c.Void(why)
	} else {
		c.Seal(time.Duration(c.pause.Load()), time.Duration(c.stall.Load()))
	}
	// A rank that stalled in its copy may yet wake and go on with it.
	if !c.rankLetGo() {
		close(c.decided)
		for !c.rankLetGo() && c.session.alive.Err() == nil {
			time.Sleep(longestPoll)
		}
		c.Release()
		return
	}
	c.Release()
	close(c.decided)
}

func (c *capture) close() {
	c.table.close()
	c.folder.Close()
	c.session.sweepSoon() // for these files, and any that the rank had restored
}

// fill returns nil once the buffer holds the snapshot. No worker outlives it.
func (c *capture) fill(connected context.Context) *Skipped {
	c.layOut()
	ctx, stop := context.WithCancelCause(c.session.alive)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stop(nil)

	pending := make([]int, len(c.states))
	for i := range pending {
		pending[i] = i
	}
	gone, started := connected.Done(), false
	poll := shortestPoll
	for {
		// Read in this order, the phase is the last that a departed rank set.
		departed := connected.Err() != nil
		phase := c.phase.Load()
		switch {
		case phase >= phaseVoid:
			return c.voided()
		case c.session.alive.Err() != nil:
			return &Skipped{Cause: "stalled", Detail: "the agent stopped during the snapshot"}
		case ctx.Err() != nil:
			return &Skipped{Cause: "void", Detail: context.Cause(ctx).Error()}
		case departed && phase != phaseSealed:
			return &Skipped{Cause: "rank", Detail: fmt.Sprintf("process %d ended during its snapshot; call kedge_close before exiting", c.session.pid)}
		case departed:
			gone = nil
		}
		before := len(pending)
		if phase != phasePending {
			if !started {
				started = true
				c.startWorkers(ctx, stop, &workers)
			}
			pending = slices.DeleteFunc(pending, c.collect)
		}
		if phase == phaseSealed && c.unready.Load() == 0 {
			return nil
		}
		if phase == phaseSealed && slices.ContainsFunc(pending, c.isForsaken) {
			return &Skipped{Cause: "rank", Detail: errMalformed.Error()}
		}
		if len(pending) < before {
			poll = shortestPoll
		}
		select {
		case <-time.After(poll):
			poll = min(poll+poll/4, longestPoll)
		case <-c.progress:
		case <-c.session.ended:
		case <-gone:
		case <-ctx.Done():
		}
	}
}

// layOut zeroes the gaps between regions, and counts what each chunk waits for.
func (c *capture) layOut() {
	c.missing, c.counted = make([]atomic.Int32, len(c.states)), make([]atomic.Bool, len(c.states))
	c.unready.Store(int64(len(c.states)))
	c.nextFile.Store(int64(c.firstFileChunk()))
	var end int64
	for _, r := range c.regions {
		clear(c.buffer[end:r.Offset])
		end = r.Offset + r.Bytes
	}
	for chunk := range c.missing {
		c.missing[chunk].Store(1)
		if chunk >= c.firstFileChunk() {
			c.missing[chunk].Add(1)
		}
	}
}

func (c *capture) firstFileChunk() int {
	if len(c.files) == 0 {
		return len(c.states)
	}
	return int(c.files[0].Offset / ChunkBytes)
}

// collect says whether a chunk's memory is in the buffer, and counts it once.
func (c *capture) collect(chunk int) bool {
	if c.states[chunk].Load() != chunkDone {
		return false
	}
	if !c.counted[chunk].Swap(true) {
		c.arrived(chunk)
	}
	return true
}

// isForsaken says that no one will finish a chunk of a sealed snapshot.
func (c *capture) isForsaken(chunk int) bool {
	state := c.states[chunk].Load()
	return state != chunkDone && state < chunkStolen
}

func (c *capture) arrived(chunk int) {
	if c.missing[chunk].Add(-1) > 0 {
		return
	}
	c.Ready(chunk)
	if c.unready.Add(-1) == 0 {
		offer(c.progress, struct{}{})
	}
}

func (c *capture) startWorkers(ctx context.Context, fail context.CancelCauseFunc, workers *sync.WaitGroup) {
	count := min(maxWorkers, cap(c.session.copiers))
	for range min(count, len(c.states)-c.firstFileChunk()) {
		workers.Go(func() {
			if err := c.readFiles(ctx); err != nil {
				fail(err)
			}
		})
	}
	// In copy mode the rank is copying, twice as fast as a worker on its core could.
	if c.phase.Load() != phaseArmed || c.mode == "copy" && !c.session.hasSpareCores() {
		return
	}
	workers.Go(func() {
		var copiers sync.WaitGroup
		var cursor atomic.Int64
		for worker := range min(count, len(c.states)) {
			copiers.Go(func() { c.copyAhead(ctx, uint32(worker), &cursor) })
		}
		copiers.Wait()
		if c.mode != "copy" && c.phase.Load() == phaseArmed {
			send(c.session.side, message{kind: kindCopied, arg: [4]uint64{c.seq}})
		}
	})
}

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
	if hint := c.hint.Swap(0); hint != 0 {
		cursor.Store(int64(hint - 1))
	}
	start := int(cursor.Load())
	for i := 0; i < len(c.states) && c.phase.Load() == phaseArmed; i++ {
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
		return c.session.readRank(c.session.pid, c.buffer[from:to], uintptr(s.address)+uintptr(from-int64(s.offset)))
	})
	next := uint32(chunkDone)
	if err != nil {
		next = chunkFree
	}
	if !c.states[chunk].CompareAndSwap(chunkAgent+worker, next) {
		// The rank did not wait, so what was just read may be newer than the call.
		spare := c.spares[worker*ChunkBytes:]
		_ = pieces(c.spans, span.extent, chunk, func(_ span, from, to int64) error { // never fails
			copy(c.buffer[from:to], spare[from%ChunkBytes:])
			return nil
		})
		c.states[chunk].Store(chunkDone)
	}
	c.collect(chunk)
	return err == nil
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
