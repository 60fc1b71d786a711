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

// run moves the calling goroutine to a core for the work. If the kernel refuses
// the core, as after a change of the job's cpuset, the work runs where it is.
func (sp *spread) run(expected time.Duration, work func() error) error {
	core := sp.book(expected)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began := clock(unix.CLOCK_THREAD_CPUTIME_ID)
	_ = sp.cores[core].Enter()
	err := work()
	sp.moving.RLock()
	_ = sp.home.Enter()
	sp.moving.RUnlock()
	sp.settle(core, expected, clock(unix.CLOCK_THREAD_CPUTIME_ID)-began)
	return err
}

// hop leaves the calling thread on a core, where the kernel lets it stay until it next waits.
func (sp *spread) hop(expected time.Duration) {
	_ = sp.run(expected, func() error { return nil })
}

func (sp *spread) ended() time.Duration {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	return sp.total
}
