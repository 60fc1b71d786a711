// Package sched decides when, and on which cores, an agent works on bytes. It alone
// knows whether the node has a free core.
//
// A job that meets at barriers waits for its slowest rank, so work that comes out of ranks' cores
// costs least if all cores of all nodes do it at once. On a full node, Do spreads it over the
// cores, and a Ring gathers what a disk would pace into bursts on beats that the nodes share.
package sched

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// sharedWorkers hash at once on a node that is not full.
	sharedWorkers = 4
	// LeastCoders is the number of calls to a codec at once, where memory is short or cores are free.
	LeastCoders = 3
	// leastSpreadBytes take longer than a move to another core does.
	leastSpreadBytes = 128 << 10
	// codecByteTime is about what a byte takes to compress and check.
	codecByteTime = 3 * time.Nanosecond
	// batchTime is how long a worker of Start stays on one core.
	batchTime = time.Millisecond
)

// Scheduler runs all of an agent's processor work on bytes.
type Scheduler struct {
	Scratch Scratch
	Turns   Turns // of the disk

	pauses  pauses
	meter   meter
	started Lane
	changed chan struct{}
	spread  atomic.Pointer[spread] // set while the node is full
	filled  atomic.Bool
	cores   int // that the agent was started with
	called  atomic.Pointer[time.Time]

	mu        sync.Mutex
	computing map[*Seat]int64 // the bytes of each rank that is not waiting for the agent
	waiting   map[*Seat]bool  // the others
}

// New returns a scheduler for a node with no ranks.
func New() *Scheduler {
	s := &Scheduler{cores: runtime.NumCPU(), changed: make(chan struct{}, 1), computing: map[*Seat]int64{}, waiting: map[*Seat]bool{}}
	s.started = Lane{Limit: func() int { return s.Width(sharedWorkers) }, Around: s.batch}
	s.called.Store(new(time.Now()))
	return s
}

// Full reports whether the ranks leave the agent no core.
func (s *Scheduler) Full() bool { return s.spread.Load() != nil }

// Filled is Full, or else that the node was full and some of its ranks are only waiting.
// It is for choices that outlast such a wait.
func (s *Scheduler) Filled() bool { return s.filled.Load() }

// Width returns how many workers a job should have: one for each core of a node that the ranks fill, and otherwise most.
func (s *Scheduler) Width(most int) int {
	if s.Filled() {
		return s.cores
	}
	return min(most, runtime.GOMAXPROCS(0))
}

// Start queues short work that does not wait, and never blocks.
func (s *Scheduler) Start(work func()) { s.started.Add(work) }

// batch runs queued work until there is none, with one move to a core for several pieces.
func (s *Scheduler) batch(next func() (more bool)) {
	for more := true; more; {
		s.AwaitPauses(context.Background())
		_ = s.run(batchTime/4, func() error {
			for until := time.Now().Add(batchTime); more && time.Now().Before(until); {
				more = next()
			}
			return nil
		})
	}
}

// Do runs the work on so many bytes, on the calling goroutine, and returns its error.
// The work may wait, and must not call Do.
func (s *Scheduler) Do(bytes int, work func() error) error {
	return s.Stream(bytes, func(func()) error { return work() })
}

// Stream is Do for work that a link paces. It calls moveOn between slices.
func (s *Scheduler) Stream(bytes int, work func(moveOn func()) error) error {
	if sp := s.spread.Load(); sp != nil && bytes >= leastSpreadBytes {
		return sp.run(time.Duration(float64(bytes)*usualByteTime), work)
	}
	return work(func() {})
}

// Code is Do for a call to a codec.
func (s *Scheduler) Code(bytes int, work func() error) error {
	return s.run(time.Duration(bytes)*codecByteTime, work)
}

// Hop moves the caller to the core whose turn it is, for work on so many bytes that it cannot wrap in Do.
func (s *Scheduler) Hop(bytes int) {
	if sp := s.spread.Load(); sp != nil {
		sp.hop(time.Duration(float64(bytes) * usualByteTime))
	}
}

func (s *Scheduler) run(expected time.Duration, work func() error) error {
	if sp := s.spread.Load(); sp != nil {
		return sp.run(expected, func(func()) error { return work() })
	}
	return work()
}

// Called notes the start of a checkpoint call, which is a moment that all nodes share.
func (s *Scheduler) Called() {
	s.called.Store(new(time.Now()))
	s.resurvey()
}

// After is time.After, but up to period sooner so that all nodes wake together.
func (s *Scheduler) After(period time.Duration) <-chan time.Time {
	return time.After(s.untilBeat(period))
}

// untilBeat returns the time to the next multiple of period since that moment.
func (s *Scheduler) untilBeat(period time.Duration) time.Duration {
	return period - time.Since(*s.called.Load())%period
}

// Pause says that the rank is paused while it copies so many bytes.
func (seat *Seat) Pause(bytes int64) (end func()) {
	if !seat.s.Full() { // with a free core, the agent's work does not lengthen the pause
		return func() {}
	}
	return seat.s.pauses.begin(bytes)
}

// AwaitPauses returns when the agent's work would lengthen no rank's pause.
func (s *Scheduler) AwaitPauses(ctx context.Context) { s.pauses.wait(ctx) }
