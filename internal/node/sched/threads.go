package sched

import (
	"runtime"
	"sync"
	"time"

	"halyard.example/kedge/internal/base/tick"
)

// threads sets GOMAXPROCS. On free cores it is their number, except during a burst. Go then runs all paced work on one
// thread a core, and goes from one socket to the next with no wake-up in the kernel.
//
// A hushed agent with no such work has one thread. With more, each goroutine that wakes another also wakes a thread on another rank's core.
type threads struct {
	mu          sync.Mutex
	usual, more int // more is for a burst; a usual of 0 leaves the choice to Go
	away        int // workers on the ranks' cores
	current     int

	hushed  bool
	holds   int       // on more than one thread
	stirred time.Time // when a worker last came or went
	calming bool      // that was lately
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
	if t.away, t.stirred = t.away+workers, time.Now(); t.hushed && !t.calming && t.away == 0 {
		t.calming = true
		go t.calm()
	}
	t.apply()
}

// calm outlasts the gaps between pieces of work, since each change stops all goroutines.
func (t *threads) calm() {
	for more := true; more; {
		<-tick.After(time.Second)
		t.mu.Lock()
		more = t.away == 0 && time.Since(t.stirred) < time.Second
		t.calming = more
		t.apply()
		t.mu.Unlock()
	}
}

func (t *threads) hush(on bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.hushed = on
	t.apply()
}

func (t *threads) hold(holds int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.holds += holds
	t.apply()
}

func (t *threads) apply() {
	wanted := t.usual
	if t.away > 0 {
		wanted += t.more
	} else if t.hushed && !t.calming && t.holds == 0 {
		wanted = 1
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
