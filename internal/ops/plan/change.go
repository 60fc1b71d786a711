package plan

import (
	"errors"
	"slices"

	"halyard.example/kedge/internal/base/sizing"
)

// Change is how a job gets from one allocation to the next. It is the value of a flag.
type Change string

const (
	// Drain goes through the store.
	Drain Change = "drain"
	// HandOver goes from node to node, as with `kedge run --chain`. The successor is taken to start when it is asked for.
	HandOver Change = "hand-over"
	// SameNodes leaves the checkpoint on the nodes' disks.
	SameNodes Change = "same-nodes"
)

// Type implements pflag.Value.
func (Change) Type() string { return "drain|hand-over|same-nodes" }

func (c Change) String() string { return string(c) }

// Set implements pflag.Value.
func (c *Change) Set(text string) error {
	if !slices.Contains([]Change{Drain, HandOver, SameNodes}, Change(text)) {
		return errors.New("give drain, hand-over or same-nodes")
	}
	*c = Change(text)
	return nil
}

// skipsStore reports whether a change waits for neither a drain nor a read.
func (c Config) skipsStore() bool {
	return (c.Change == HandOver || c.Change == SameNodes) && c.mode() != sizing.ThroughStore
}

// stopAfter is the seconds from an allocation's start until its job takes its last checkpoint.
func (c Config) stopAfter() float64 {
	last := c.Allocation.Seconds() - c.saveTime()
	switch c.Change {
	case SameNodes:
		return last
	case HandOver: // a chain asks for its successor a tenth of the allocation before it would have to drain
		return last - c.durableAfter() - c.Allocation.Seconds()/10
	default:
		return last - c.durableAfter()
	}
}

// resumeTime is the seconds from a launch until the ranks have their state, which is read ahead while they start.
func (c Config) resumeTime(read float64) float64 {
	return max(c.Relaunch.Seconds(), read) + float64(c.State)/float64(c.MemoryRate)
}

// allocate starts an allocation.
func (r *run) allocate(start float64) {
	if r.stopAt = never; r.Allocation > 0 {
		r.stopAt = start + r.stopAfter()
	}
}

// changeAllocation takes a last checkpoint, and resumes from it. The wait in the queue is not counted, nor are failures meanwhile.
func (r *run) changeAllocation() {
	began := r.now
	stand := func(seconds float64) {
		r.block(seconds, &r.allocation)
		r.advance(r.blocked)
	}
	r.attempt, r.sinceCall = &checkpoint{work: r.work, taken: r.now}, r.work
	r.save()
	stand(r.saveTime())
	read := r.fetchTime()
	if r.Change == SameNodes {
		read = r.copyBytes() / float64(r.DiskRate)
	} else if !r.skipsStore() {
		r.startDrain(r.cat.Find(r.cat.LastId))
		stand(r.durableAfter())
		r.finishDrain()
		for _, k := range r.known {
			k.freed, k.staged = true, false
		}
		read = r.drainTime()
	}
	r.allocate(r.now)
	stand(r.resumeTime(read))
	if r.Change == HandOver { // the old nodes also stay until every copy of what is kept has moved
		r.overlap += max(r.now-began, r.saveTime()+float64((r.Keep+1)*r.Copies)*r.fetchTime())
	}
	r.drainedAt = max(r.drainedAt, r.now)
	r.nodeFailsAt, r.rackFailsAt, r.repairedAt = r.nodeFailsAt+r.now-began, r.rackFailsAt+r.now-began, r.now
}
