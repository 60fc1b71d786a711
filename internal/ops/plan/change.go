package plan

import (
	"errors"
	"slices"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/format/pb"
)

// Change is how a job gets from one allocation to the next. It is the value of a flag.
type Change string

const (
	// Drain goes through the store.
	Drain Change = "drain"
	// Shrink does too, but gives most nodes back once keepers have the checkpoint.
	Shrink Change = "shrink"
	// KeeperJob leaves it to a small job, as with `kedge run --keeper-job`. That is taken to start when it is submitted.
	KeeperJob Change = "keeper-job"
	// KeepersAtOnce is KeeperJob for a job that stops as soon as they are there, as with --keeper-at-once.
	KeepersAtOnce Change = "keeper-at-once"
	// HandOver goes from node to node, as with `kedge run --chain`. The successor is taken to start when it is asked for.
	HandOver Change = "hand-over"
	// SameNodes leaves the checkpoint on the nodes' disks.
	SameNodes Change = "same-nodes"
)

// Type implements pflag.Value.
func (Change) Type() string { return "drain|shrink|keeper-job|keeper-at-once|hand-over|same-nodes" }

func (c Change) String() string { return string(c) }

// Set implements pflag.Value.
func (c *Change) Set(text string) error {
	if !slices.Contains([]Change{Drain, Shrink, KeeperJob, KeepersAtOnce, HandOver, SameNodes}, Change(text)) {
		return errors.New("give drain, shrink, keeper-job, keeper-at-once, hand-over or same-nodes")
	}
	*c = Change(text)
	return nil
}

// skipsStore reports whether a change waits for neither a drain nor a read.
func (c Config) skipsStore() bool {
	return (c.Change == HandOver || c.Change == SameNodes) && c.mode() != sizing.ThroughStore
}

// stopAfter is the seconds from an allocation's start until its job takes its last checkpoint.
// `kedge run` allows half as much again for the last drain, and for its margin.
func (c Config) stopAfter() float64 {
	last := c.Allocation.Seconds() - c.Overhead.Seconds() - c.saveTime()
	lead := 1.5 * (c.durableAfter() + c.margin())
	switch c.Change {
	case SameNodes:
		return last
	case KeeperJob:
		return last - min(lead, c.keepersLead())
	case KeepersAtOnce:
		return last - lead - c.keepersAhead().Seconds()
	case HandOver: // a chain asks for its successor a tenth of the allocation before it would have to drain
		return last - lead - c.Allocation.Seconds()/10
	default:
		return last - lead
	}
}

// resumeTime is the seconds from a launch until the ranks have their state, which is read ahead while they start.
func (c Config) resumeTime(read float64) float64 {
	return max(c.Relaunch.Seconds()+c.SetUp.Seconds(), read) + float64(c.State)/float64(c.MemoryRate)
}

// recoveryTime is resumeTime within an allocation, where the model gets back what it has had Kedge remember.
func (c Config) recoveryTime(read float64) float64 {
	c.SetUp -= c.Remembered
	return c.resumeTime(read)
}

// allocate starts an allocation, whose nodes are all well.
func (r *run) allocate(start float64) {
	r.allocations++
	r.began, r.restsUntil, r.drainDebt = start, 0, 0
	if r.stopAt, r.spares = never, nil; r.Allocation > 0 {
		r.stopAt = start + r.stopsAfter
	}
}

// stand passes time in which the job does not work, and in which no failure is counted and no background work ends.
func (r *run) stand(seconds float64, blame *float64) {
	r.block(seconds, blame)
	r.advance(r.blocked)
	r.failsAt, r.drainedAt, r.repairedAt = r.failsAt+seconds, max(r.drainedAt, r.now), r.now
}

// changeAllocation takes a last checkpoint, and resumes from it.
func (r *run) changeAllocation() {
	began := r.now
	r.attempt, r.sinceCall = &checkpoint{work: r.work, taken: r.now}, r.work
	r.save()
	r.stand(r.saveTime(), &r.allocation)
	switch {
	case r.hasKeepers():
		r.goByKeepers(r.cat.Find(r.cat.LastId))
	case !r.skipsStore():
		r.goThroughStore(r.cat.Find(r.cat.LastId))
	case r.Change == SameNodes:
		r.requeue(r.copyBytes() / float64(r.DiskRate))
	default: // the successor has queued and started its agents meanwhile, and the old nodes stay until every kept copy has moved
		r.allocate(r.now)
		r.stand(r.resumeTime(r.fetchTime()), &r.allocation)
		r.overlap += r.Overhead.Seconds() + max(r.now-began, r.saveTime()+float64((r.Keep+1)*r.Copies)*r.fetchTime())
	}
}

// goThroughStore drains a checkpoint, if there is one, and resumes on other nodes.
func (r *run) goThroughStore(last *pb.Checkpoint) {
	if last != nil && !last.Durable() {
		r.startDrain(last)
		r.stand(r.durableAfter(), &r.allocation)
		r.finishDrain()
	}
	r.forgetCopies()
	r.requeue(r.drainTime())
}

func (r *run) forgetCopies() {
	for _, k := range r.known {
		k.freed, k.staged = true, false
	}
	r.tend()
}

// requeue waits in the queue, where the job holds no nodes and no time is simulated, and resumes after a read.
func (r *run) requeue(read float64) {
	r.queued++
	r.stand(r.Overhead.Seconds(), &r.allocation)
	r.allocate(r.now)
	r.stand(r.resumeTime(read), &r.allocation)
}
