package tier

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/node/affinity"
	"halyard.example/kedge/internal/node/sched"
)

// pieceBytes are allocated at a time. Each collapse waits for work on every
// core of the machine, which on a busy one takes longer than a huge page does.
const pieceBytes = 8 * hugePage

// touching is the allocation of some pages, which goes on in the background.
type touching struct {
	size, step int64
	allocate   func(from, to int64) error
	allocated  func() // is called at the end, with no lock held

	done      chan struct{}
	err       error
	failure   sync.Once
	pieces    []sync.Once
	left      atomic.Int64
	abandoned atomic.Bool

	next, need int // the allocator's
}

func newTouching(size, step int64, allocate func(from, to int64) error, allocated func()) *touching {
	t := &touching{size: size, step: step, allocate: allocate, allocated: allocated, done: make(chan struct{}), pieces: make([]sync.Once, (size+step-1)/step)}
	t.left.Store(int64(len(t.pieces)))
	return t
}

func (t *touching) ended() bool {
	select {
	case <-t.done:
		return true
	default:
		return false
	}
}

// failed is true as soon as an allocation is abandoned.
func (t *touching) failed() bool {
	if t.ended() {
		return t.err != nil
	}
	return t.abandoned.Load()
}

var errAbandoned = errors.New("the job needed the memory of a buffer")

// abandon makes the allocation fail at once, if it has not ended.
func (t *touching) abandon() { t.abandoned.Store(true) }

// touch returns once piece i has its pages, or cannot have them.
func (t *touching) touch(i int) {
	t.pieces[i].Do(func() {
		from, err := int64(i)*t.step, errAbandoned
		if !t.abandoned.Load() {
			err = t.allocate(from, min(t.size, from+t.step))
		}
		if err != nil {
			t.failure.Do(func() { t.err = err })
		}
		if t.left.Add(-1) == 0 {
			close(t.done)
			t.allocated()
		}
	})
}

func (s *slab) allocate(from, to int64) error {
	// A collapse needs one page to start from, and works even where shared memory
	// gets no huge pages by itself. If it fails, small pages do.
	if huge := to - to%hugePage; huge > from {
		for at := from; at < huge; at += hugePage {
			_ = unix.Madvise(s.data[at:at+Block], unix.MADV_POPULATE_WRITE)
		}
		_ = unix.Madvise(s.data[from:huge], unix.MADV_COLLAPSE)
	}
	err := unix.Madvise(s.data[from:to], unix.MADV_POPULATE_WRITE)
	if errors.Is(err, unix.EINVAL) { // before Linux 5.14
		err = unix.Fallocate(s.fd, 0, from, to-from)
	}
	if err != nil {
		return fmt.Errorf("the system has no memory for a buffer: %w", err)
	}
	return nil
}

// When pages are first used.
const (
	needNow = iota
	needFirst
	needLater
)

// allocator gets pages, the soonest needed first. It works on all cores, so a job that fills them is held up once, and briefly.
type allocator struct {
	crew *sched.Crew

	mu      sync.Mutex
	queue   []*touching
	workers int
	lull    time.Time // when work may go on
}

// makeWay is called before and after a slab is mapped.
func (a *allocator) makeWay() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.lull = time.Now().Add(mappingLull)
}

// add queues t, or moves it ahead.
func (a *allocator) add(t *touching, numaNode, need int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case t.next == len(t.pieces):
		return
	case slices.Contains(a.queue, t):
		t.need = min(t.need, need)
	default:
		t.need, a.queue = need, append(a.queue, t)
	}
	slices.SortStableFunc(a.queue, func(x, y *touching) int { return cmp.Compare(x.need, y.need) })
	for more := len(t.pieces); more > 0 && a.workers < runtime.NumCPU(); more-- {
		a.workers++
		go a.work(numaNode)
	}
}

// repeat queues so many calls of stock, behind all that is needed sooner.
func (a *allocator) repeat(count int64, stock func() error) {
	a.add(newTouching(max(0, count), 1, func(_, _ int64) error { return stock() }, func() {}), affinity.Anywhere, needLater)
}

func (a *allocator) work(numaNode int) {
	w := a.crew.Join(numaNode)
	defer w.Leave()
	a.mu.Lock()
	defer a.mu.Unlock()
	for len(a.queue) > 0 {
		if wait := time.Until(a.lull); wait > 0 {
			a.mu.Unlock()
			time.Sleep(wait)
			a.mu.Lock()
			continue
		}
		t := a.queue[0]
		i := t.next
		if t.next++; t.next == len(t.pieces) {
			a.queue = slices.Delete(a.queue, 0, 1)
		}
		a.mu.Unlock()
		w.Follow()
		t.touch(i)
		a.mu.Lock()
	}
	a.workers--
}
