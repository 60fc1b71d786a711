// Package sched decides when, and on which cores, an agent works on bytes. It alone
// knows whether the node has a free core.
//
// A job that meets at barriers waits for its slowest rank, so work that comes out of ranks' cores costs least if
// all cores of all nodes do it at once. A burst is such work, and a Crew spreads it over the cores. Work that a link, a disk
// or the store paces is not, so it stays on the cores that the ranks leave free. On a full node it is spread too, and
// does not wait for its device: it sleeps until a beat that all nodes share.
package sched

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/node/affinity"
)

const (
	// sharedWorkers is the width of work on a node that is not full.
	sharedWorkers = 8
	// leastSpreadBytes take longer than a move to another core does.
	leastSpreadBytes = 128 << 10
	// slowestCopy is the bytes a second below which a paused rank is no longer waited for.
	slowestCopy = 0.5e9
)

// Scheduler runs all of an agent's processor work on bytes.
type Scheduler struct {
	// Each kind of work that lasts has a crew, so that every core gets its share of each.
	Bursts, Sending, Receiving, Others Crew
	// Restoring is held while ranks wait for bytes. Work that nobody waits for gives way to it.
	Restoring Gate
	// Diskless is set before any work, on a node that has memory for fewer workers.
	Diskless bool
	// Spare is that of sizing.Job. The node's pool keeps it up to date.
	Spare atomic.Int64

	pauses     Gate
	corePauses sync.Map // of *Gate, by core
	meter      meter
	threads    threads
	burst      burst
	tempo      tempo
	march      march
	changed    chan struct{}

	spread    atomic.Pointer[[]core] // of paced work; set while the node is full
	bursting  atomic.Pointer[[]core] // set while bursts share the ranks' cores
	usual     atomic.Pointer[place]  // which outlasts the ranks' waits
	spinning  atomic.Bool            // the ranks keep their cores busy, even as they wait for each other
	crowded   atomic.Bool            // they do so on every core, and none waits for the agent
	homeCores atomic.Int64
	homeSlice atomic.Int64

	// moving is held to put a thread back among the agent's cores, and exclusively to change those.
	moving sync.RWMutex
	home   *affinity.Mask

	mu        sync.Mutex
	computing map[*Seat]bool // the ranks that are not waiting for the agent
	waiting   map[*Seat]bool // the others
}

// New returns a scheduler for a node with no ranks.
func New() *Scheduler {
	s := &Scheduler{changed: make(chan struct{}, 1), computing: map[*Seat]bool{}, waiting: map[*Seat]bool{}}
	for _, crew := range []*Crew{&s.Bursts, &s.Sending, &s.Receiving, &s.Others} {
		crew.s, crew.cores, crew.present = s, &s.spread, map[int]int{}
	}
	s.Bursts.cores = &s.bursting
	s.usual.Store(&place{})
	return s
}

// Full reports whether the ranks leave the agent no core.
func (s *Scheduler) Full() bool { return s.spread.Load() != nil }

// Need describes work on so many bytes, for package need to say how much of it may be under way.
func (s *Scheduler) Need(bytes int64) sizing.Job {
	return sizing.Job{State: bytes, Diskless: s.Diskless, Spare: s.Spare.Load()}
}

// Width returns how many workers to give a job on so many bytes: at most one for each of the agent's cores, which include those of ranks that wait.
func (s *Scheduler) Width(bytes int64) int {
	cores := min(sharedWorkers, runtime.GOMAXPROCS(0))
	if usual := s.usual.Load(); len(usual.burst) > 0 {
		cores = max(len(usual.home), int(s.homeCores.Load()))
	}
	return min(cores, s.Need(bytes).Workers())
}

// Do runs the work on so many bytes, on the calling goroutine, and returns its error. The work must not call Do.
func (s *Scheduler) Do(bytes int, work func() error) error {
	if bytes >= leastSpreadBytes {
		defer s.Others.Join(affinity.Anywhere).Leave()
	}
	return work()
}

// Each calls work for 0 to count-1, on up to width cores. It returns the first error, after which no call starts.
func (s *Scheduler) Each(count, width int, work func(i int) error) error {
	var next atomic.Int64
	var workers errgroup.Group
	for range min(count, width) {
		workers.Go(func() error {
			defer s.Others.Join(affinity.Anywhere).Leave()
			for i := int(next.Add(1)) - 1; i < count; i = int(next.Add(1)) - 1 {
				if err := work(i); err != nil {
					next.Store(int64(count))
					return err
				}
			}
			return nil
		})
	}
	return workers.Wait()
}

// Called notes the start of a checkpoint call.
func (s *Scheduler) Called() {
	s.threads.send(0)
	s.tempo.forget()
	s.march.begin(time.Now())
	s.resurvey()
	tick.Stir()
}

// Widen keeps a hushed agent from putting all of its work on one thread, until end.
func (s *Scheduler) Widen() (end func()) {
	s.threads.hold(1)
	return func() { s.threads.hold(-1) }
}

// Pause says that the rank is paused while it copies so many bytes.
func (seat *Seat) Pause(bytes int64) (end func()) {
	if seat.s.bursting.Load() == nil { // work on free cores does not lengthen the pause
		return func() {}
	}
	ends := []func(){seat.s.pauses.Hold()}
	for _, id := range affinity.OfThread(seat.pid) {
		ends = append(ends, seat.s.pausesOn(id).Hold())
	}
	leave := func() {
		for _, end := range ends {
			end()
		}
	}
	limit := time.AfterFunc(time.Duration(float64(bytes)/slowestCopy*float64(time.Second)), leave)
	return func() {
		limit.Stop()
		leave()
	}
}

// AwaitPauses returns when the agent's work would lengthen no rank's pause.
func (s *Scheduler) AwaitPauses(ctx context.Context) { s.pauses.Wait(ctx) }

// pausesOn is held by the ranks that may be copying on a core.
func (s *Scheduler) pausesOn(core int) *Gate {
	gate, known := s.corePauses.Load(core)
	if !known {
		gate, _ = s.corePauses.LoadOrStore(core, new(Gate))
	}
	return gate.(*Gate)
}

// HindersBurst reports whether the rank would take turns on its core with a burst's worker.
func (seat *Seat) HindersBurst() bool {
	return seat.s.spinning.Load() && slices.ContainsFunc(affinity.OfThread(seat.pid), seat.s.usual.Load().burst.Has)
}
