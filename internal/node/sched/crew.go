package sched

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/node/affinity"
)

// core is one that the agent shares with a rank.
type core struct {
	id, numaNode int
	mask         *affinity.Mask
}

// Crew shares workers out evenly among cores that ranks are using. A step of the job then loses
// the mean of their work over the cores. Left to the kernel, it would lose nearly the sum.
type Crew struct {
	s     *Scheduler
	cores *atomic.Pointer[[]core] // nil while its workers stay at home

	mu      sync.Mutex
	present map[int]int // by core
	turn    int
}

// Worker is a goroutine that has joined a crew. While that shares the ranks' cores, it has a thread of its own on one core.
type Worker struct {
	crew   *Crew
	wanted int     // the NUMA node
	among  *[]core // nil while the worker runs anywhere
	core   core
	used   time.Duration // by its thread, as the meter knows it
}

// Join makes a worker of the calling goroutine, in a NUMA node if that has a core to spare.
func (c *Crew) Join(numaNode int) *Worker {
	w := &Worker{crew: c, wanted: numaNode}
	w.Follow()
	return w
}

// book returns the core with the fewest workers, taking turns among equals.
func (c *Crew) book(cores []core, numaNode int) core {
	c.mu.Lock()
	defer c.mu.Unlock()
	best := (c.turn + 1) % len(cores)
	for n := range cores {
		i := (c.turn + 1 + n) % len(cores)
		if more := c.present[cores[i].id] - c.present[cores[best].id]; more < 0 || more == 0 && cores[i].numaNode == numaNode && cores[best].numaNode != numaNode {
			best = i
		}
	}
	c.turn = best
	c.present[cores[best].id]++
	return cores[best]
}

// Follow takes a core if the crew has come to share the ranks', or gives it up if not, and reports whether the worker has one.
// If the kernel refuses the core, as after a change of the job's cpuset, the work runs where it is.
func (w *Worker) Follow() bool {
	if cores := w.crew.cores.Load(); cores != w.among {
		if w.Leave(); cores != nil {
			w.crew.s.threads.send(1)
			runtime.LockOSThread()
			w.among, w.core, w.used = cores, w.crew.book(*cores, w.wanted), ThreadTime()
			w.crew.s.changeSlice(shortSlice)
			_ = w.core.mask.Enter()
		}
	}
	return w.among != nil
}

// Sleep is Scheduler.Sleep, for no less than the beat of a march.
func (w *Worker) Sleep(ctx context.Context, limit time.Duration) bool {
	// Asked for a thread's time, the kernel sees that its slice is over. Before the sleep, the rank would get the core just then.
	defer w.account()
	return w.crew.s.Sleep(ctx, max(limit, w.crew.s.March()))
}

// KeepStep is Scheduler.KeepStep.
func (w *Worker) KeepStep() { w.crew.s.KeepStep() }

// account tells the meter of the work that has been spread.
func (w *Worker) account() {
	if w.among != nil {
		before := w.used
		w.used = ThreadTime()
		s := w.crew.s
		if s.meter.spread.Add(int64(w.used - before)); w.crew == &s.Others {
			s.meter.others.Add(int64(w.used - before))
		}
	}
}

// NumaNode returns the NUMA node in which the worker runs.
func (w *Worker) NumaNode() int {
	if w.among == nil {
		return affinity.Anywhere
	}
	return w.core.numaNode
}

// Leave comes last.
func (w *Worker) Leave() {
	if w.among == nil {
		return
	}
	c, s := w.crew, w.crew.s
	w.account()
	c.mu.Lock()
	c.present[w.core.id]--
	c.mu.Unlock()
	s.moving.RLock()
	_ = s.home.Enter()
	s.moving.RUnlock()
	s.changeSlice(0)
	w.among = nil
	runtime.UnlockOSThread()
	s.threads.send(-1)
}

// changeSlice is for a worker that leaves a home with the usual time slice, or returns to it.
func (s *Scheduler) changeSlice(slice time.Duration) {
	if s.homeSlice.Load() == 0 && !longSlices {
		_ = affinity.AskForOwnSlice(slice) // it only saves time
	}
}
