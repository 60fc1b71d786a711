package sched

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/node/affinity"
)

// spread shares work out evenly among cores that ranks are using. A step of the job then loses
// the mean of that work over the cores. Left to the kernel, it would lose nearly the sum.
type spread struct {
	cores []*affinity.Mask // one each

	// moving is held to put a thread back among the agent's cores, and exclusively to change those.
	moving sync.RWMutex
	home   *affinity.Mask

	mu      sync.Mutex
	charged []time.Duration // to each core: what it has done, and is expected to
	total   time.Duration   // of the work that has ended
}

// longestVisit is several times what a chunk takes. One that takes longer is paced by a link,
// and few are then under way, so each must share itself out among the cores.
const longestVisit = 2 * time.Millisecond

// usualByteTime is about what a byte takes to hash and encrypt.
const usualByteTime = 0.3 * float64(time.Nanosecond)

func newSpread(all affinity.Cores) *spread {
	sp := &spread{home: all.Mask(), charged: make([]time.Duration, len(all))}
	for i := range all {
		sp.cores = append(sp.cores, all[i:i+1].Mask())
	}
	return sp
}

func (sp *spread) confine(cores affinity.Cores) error {
	sp.moving.Lock()
	defer sp.moving.Unlock()
	sp.home = cores.Mask()
	return cores.Confine()
}

// book charges the core that has done least, and returns it.
func (sp *spread) book(expected time.Duration) (core int) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	core = slices.Index(sp.charged, slices.Min(sp.charged))
	sp.charged[core] += expected
	return core
}

func (sp *spread) settle(core int, expected, took time.Duration) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	sp.charged[core] += took - expected
	sp.total += took
}

// visit is a thread's stay on one core after another, for one piece of work.
type visit struct {
	sp       *spread
	expected time.Duration
	core     int
	began    time.Time
	used     time.Duration // by the thread, then
}

// If the kernel refuses the core, as after a change of the job's cpuset, the work runs where it is.
func (v *visit) enter() {
	v.core, v.used = v.sp.book(v.expected), clock(unix.CLOCK_THREAD_CPUTIME_ID)
	_ = v.sp.cores[v.core].Enter()
	v.began = time.Now()
}

func (v *visit) leave() { v.sp.settle(v.core, v.expected, clock(unix.CLOCK_THREAD_CPUTIME_ID)-v.used) }

// moveOn goes to another core if the work has been on this one for long.
func (v *visit) moveOn() {
	if time.Since(v.began) > longestVisit {
		left := *v
		v.enter() // while the old core is still booked
		v.sp.settle(left.core, left.expected, v.used-left.used)
	}
}

// run keeps the calling goroutine on the cores that it chooses, until the work ends.
func (sp *spread) run(expected time.Duration, work func(moveOn func()) error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	v := &visit{sp: sp, expected: expected}
	v.enter()
	defer v.leave()
	err := work(v.moveOn)
	sp.moving.RLock()
	defer sp.moving.RUnlock()
	_ = sp.home.Enter()
	return err
}

// hop leaves the calling thread on a core, where the kernel lets it stay until it next waits.
func (sp *spread) hop(expected time.Duration) {
	_ = sp.run(expected, func(func()) error { return nil })
}

func (sp *spread) ended() time.Duration {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	return sp.total
}
