package tick

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// RareChores is the longest that a hushed process puts a chore off.
const RareChores = 6 * Chores

// hush holds the chores that have been put off.
var hush struct {
	on      atomic.Bool
	mu      sync.Mutex
	waiting []*chore
}

type chore struct {
	due    time.Time // by its usual period
	beat   chan time.Time
	cancel func()
}

// Hush says whether every wake of this process takes a core from a rank, and so holds up the whole job. It needs Start.
func Hush(on bool) {
	if was := hush.on.Swap(on && kernel.Load() != nil); was && !on {
		ringChores(func(*chore) bool { return true })
	}
}

// Hushed reports what Hush last said.
func Hushed() bool { return hush.on.Load() }

// Chore is After for work that can be put off. While the process is hushed, that waits for the next Stir, or else for a beat of longest.
func Chore(period, longest time.Duration) <-chan time.Time {
	hush.mu.Lock()
	defer hush.mu.Unlock()
	if !Hushed() {
		return After(period)
	}
	c := &chore{due: time.Now().Add(period), beat: make(chan time.Time, 1)}
	c.cancel = AfterFunc(Until(longest), func() { ringChores(func(other *chore) bool { return other == c }) })
	hush.waiting = append(hush.waiting, c)
	return c.beat
}

// Stir starts the chores that are overdue. It is for a moment at which the job stands still anyway.
func Stir() { ringChores(func(c *chore) bool { return time.Until(c.due) <= 0 }) }

func ringChores(wanted func(*chore) bool) {
	hush.mu.Lock()
	defer hush.mu.Unlock()
	hush.waiting = slices.DeleteFunc(hush.waiting, func(c *chore) bool {
		if !wanted(c) {
			return false
		}
		c.cancel()
		c.beat <- time.Now()
		return true
	})
}
