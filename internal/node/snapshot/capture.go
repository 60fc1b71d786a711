package snapshot

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// The agent polls an open snapshot's table. A message for each chunk would cost
// the rank a system call, and would wake the agent on the rank's core.
const (
	shortestPoll = time.Millisecond
	longestPoll  = 50 * time.Millisecond
)

// A worker copies half as fast as the rank. So if they share a core, the workers
// start only once the rank has copied nothing for this long.
const headStart = 10 * time.Millisecond

// capture follows one admitted snapshot to its end.
type capture struct {
	Capture
	*table
	session  *session
	seq      uint64
	lazy     bool     // the call has returned before the copy
	folder   *os.File // holds the rank's files, and their flock; may be nil
	taken    Offer    // the buffer, if the rank did not ask for it
	decided  chan struct{}
	borrower Borrower // nil unless the rank has been asked to lend its core

	pull     *pull // nil unless it has begun
	buffer   []byte
	missing  []atomic.Int32 // for each chunk: how many of its memory and its files are yet to come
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
		c.Complete(time.Duration(c.Pause_ns.Load()), time.Duration(c.Stall_ns.Load()))
	}
	// A rank that stalled in its copy may yet wake and go on with it.
	decide := sync.OnceFunc(func() { close(c.decided) })
	for !c.rankLetGo() && c.session.alive.Err() == nil {
		decide()
		time.Sleep(longestPoll)
	}
	c.Release()
	if c.taken != nil {
		c.taken.Release()
	}
	decide()
}

func (c *capture) close() {
	c.table.close()
	c.folder.Close()
	c.session.sweepSoon() // for these files, and any that the rank had restored
}

// fill returns nil once the buffer holds the snapshot. No worker outlives it.
func (c *capture) fill(connected context.Context) *Skipped {
	pending := c.layOut()
	uncopied := slices.Clone(pending)
	ctx, fail := context.WithCancelCause(c.session.alive)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer fail(nil)
	defer c.endPull()
	startFiles := sync.OnceFunc(func() {
		for range c.workersFor(len(c.states) - c.firstFileChunk()) {
			workers.Go(func() {
				if err := c.readFiles(ctx); err != nil {
					fail(err)
				}
			})
		}
	})
	helping := false // workers copy to the buffer, and have the side buffers that a pull would need

	free := c.HasFreeCore()
	gone, poll, advanced := connected.Done(), shortestPoll, time.Now()
	for {
		select {
		case <-time.After(poll):
			poll = min(poll+poll/4, longestPoll)
		case <-c.progress:
		case <-c.session.ended:
		case <-gone:
			gone = nil
		case <-ctx.Done():
		}
		// Read after gone, the phase is the last that a departed rank set.
		phase := c.Phase.Load()
		if why := c.failure(ctx, phase, gone == nil); why != nil {
			return why
		}
		if c.borrower == nil && phase != phaseComplete && len(pending) == len(c.states) {
			c.borrow() // the ranks may have been looked at since the call began
		}
		if !helping && c.mayPull(phase) && slices.ContainsFunc(uncopied, c.isUncopied) {
			c.startPull()
		}
		lent := c.borrower != nil && phase != phasePending && !slices.ContainsFunc(uncopied, c.isUncopied)
		if lent {
			c.borrower.Copied()
		}
		// Without a free core, all that the agent does now would lengthen the pause.
		if copying := phase == phaseArmed && !c.lazy && !lent; phase == phasePending || copying && !free {
			continue
		}
		startFiles()
		if left := slices.DeleteFunc(uncopied, c.isCopied); len(left) < len(uncopied) {
			uncopied, poll, advanced = left, shortestPoll, time.Now()
		}
		welcome := free || len(uncopied) == 0 || time.Since(advanced) > headStart
		if phase == phaseArmed && welcome && !helping && c.pull == nil {
			helping = true
			workers.Go(func() { c.copyMemory(ctx) })
		}
		// Hashing and sending would take cores and memory bandwidth from the copy, for which the rank may be waiting.
		if phase == phaseArmed && len(uncopied) > 0 {
			continue
		}
		pending = slices.DeleteFunc(pending, c.collect)
		switch {
		case phase == phaseComplete && c.unready.Load() == 0:
			return nil
		case phase == phaseComplete && slices.ContainsFunc(pending, c.isForsaken):
			return &Skipped{Cause: "rank", Detail: errMalformed.Error()}
		}
	}
}

// failure says why the snapshot can no longer be completed, if it cannot.
func (c *capture) failure(ctx context.Context, phase uint32, departed bool) *Skipped {
	switch {
	case phase >= phaseVoid:
		return c.voided()
	case c.session.alive.Err() != nil:
		return &Skipped{Cause: "stalled", Detail: "the agent stopped during the snapshot"}
	case ctx.Err() != nil:
		return &Skipped{Cause: "void", Detail: context.Cause(ctx).Error()}
	case departed && phase != phaseComplete:
		return &Skipped{Cause: "rank", Detail: fmt.Sprintf("process %d ended during its snapshot; call kedge_close before exiting", c.session.pid)}
	}
	return nil
}

// layOut zeroes the gaps between regions, and counts what each chunk waits
// for. It returns all the chunks.
func (c *capture) layOut() (chunks []int) {
	c.missing = make([]atomic.Int32, len(c.states))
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
		chunks = append(chunks, chunk)
	}
	return chunks
}

func (c *capture) firstFileChunk() int {
	if len(c.files) == 0 {
		return len(c.states)
	}
	return int(c.files[0].Offset / ChunkBytes)
}

func (c *capture) isCopied(chunk int) bool { return c.states[chunk].Load() == chunkDone }

func (c *capture) isUncopied(chunk int) bool { return !c.isCopied(chunk) }

// collect counts a chunk's memory, if it is in the buffer.
func (c *capture) collect(chunk int) bool {
	if !c.isCopied(chunk) {
		return false
	}
	c.arrived(chunk)
	return true
}

// isForsaken says that no one will finish a chunk of a complete snapshot.
func (c *capture) isForsaken(chunk int) bool {
	state := c.states[chunk].Load()
	return state != chunkDone && state < chunkStolen
}

func (c *capture) arrived(chunk int) {
	if c.missing[chunk].Add(-1) > 0 {
		return
	}
	if !c.pull.took(chunk) {
		c.Ready(chunk)
	}
	if c.unready.Add(-1) == 0 {
		offer(c.progress, struct{}{})
	}
}
