package sched

import (
	"runtime"
	"sync"
)

// threads sets GOMAXPROCS. On free cores it is their number, except during a burst. Go then runs all paced work on one
// thread a core, and goes from one socket to the next with no wake-up in the kernel.
type threads struct {
	mu          sync.Mutex
	usual, more int // more is for a burst; a usual of 0 leaves the choice to Go
	away        int // workers on the ranks' cores
	current     int
}

func (t *threads) allow(usual, more int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.usual, t.more = usual, more
	t.apply()
}

func (t *threads) send(workers int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.away += workers
	t.apply()
}

func (t *threads) apply() {
	wanted := t.usual
	if t.away > 0 {
		wanted += t.more
	}
	switch wanted {
	case t.current:
	case 0:
		runtime.SetDefaultGOMAXPROCS()
	default:
		runtime.GOMAXPROCS(wanted)
	}
	t.current = wanted
}
