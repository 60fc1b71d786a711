package sched

import (
	"math"
	"runtime"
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

	mu     sync.Mutex
	booked []time.Duration // on each core: the work that is under way, as expected
	recent []float64       // on each core: the work that has ended, fading
	faded  time.Time
	total  time.Duration // of the work that has ended
}

// halfLife is about a step of a job. What a core did in earlier steps is lost already, and to make
// up for it would only pile this step's work on the others.
const halfLife = 20 * time.Millisecond

// longestVisit is several times what a chunk takes. One that takes longer is paced by a link,
// and few are then under way, so each must share itself out among the cores.
const longestVisit = 2 * time.Millisecond

// usualByteTime is about what a byte takes to hash and encrypt.
const usualByteTime = 0.3 * float64(time.Nanosecond)

func newSpread(all affinity.Cores) *spread {
	sp := &spread{home: all.Mask(), booked: make([]time.Duration, len(all)), recent: make([]float64, len(all))}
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

// book returns the core that has had least to do of late.
func (sp *spread) book(expected time.Duration) (core int) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	// What is left after a long rest still says whose turn it is.
	left := math.Exp2(-min(float64(time.Since(sp.faded))/float64(halfLife), 10))
	sp.faded = time.Now()
	load := func(core int) float64 { return sp.recent[core] + float64(sp.booked[core]) }
	for i := range sp.recent {
		if sp.recent[i] *= left; load(i) < load(core) {
			core = i
		}
	}
	sp.booked[core] += expected
	return core
}

func (sp *spread) settle(core int, expected, took time.Duration) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	sp.booked[core] -= expected
	sp.recent[core] += float64(took)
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
	defer sp.goHome()
	return work(v.moveOn)
}

// goHome lets the calling thread use any of the agent's cores again.
func (sp *spread) goHome() {
	sp.moving.RLock()
	defer sp.moving.RUnlock()
	_ = sp.home.Enter()
}

// hop leaves the calling thread on a core, where the kernel lets it stay until it next waits.
func (sp *spread) hop(expected time.Duration) {
	core := sp.book(expected)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = sp.cores[core].Enter()
	sp.goHome()
	sp.mu.Lock()
	defer sp.mu.Unlock()
	sp.booked[core] -= expected
	sp.recent[core] += float64(expected)
}

func (sp *spread) ended() time.Duration {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	return sp.total
}
