package sched

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// slowestTempo is the longest beat of a save's workers. Slower work, such as a drain, has no say in the tempo.
const slowestTempo = time.Second / 16

// tempo keeps a full node's workers on one beat. Each beat holds the job up for as long as its busiest core works, so one
// stream on a quicker beat of its own costs as much as all the others together. A quicker beat needs a third of the workers to ask for it.
type tempo struct {
	mu     sync.Mutex
	period time.Duration // no worker sleeps less
	began  time.Time     // the present count
	// slept has the time of the sleeps since then, by the period that was asked for. Each worker so has the same weight.
	slept map[time.Duration]time.Duration
}

// grant returns the period for a worker that asks for one.
func (t *tempo) grant(asked time.Duration, now time.Time) time.Duration {
	if asked > slowestTempo {
		return asked
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	// The count ends a little early, so that it ends on the next beat of workers that all sleep the longest.
	if age := now.Sub(t.began); age > slowestTempo*3/4 {
		if t.period = 0; age < 3*slowestTempo {
			t.period = t.askedByAThird()
		}
		t.began, t.slept = now, map[time.Duration]time.Duration{}
	}
	granted := max(asked, t.period)
	t.slept[asked] += granted
	return granted
}

func (t *tempo) askedByAThird() time.Duration {
	var all, sum time.Duration
	for _, slept := range t.slept {
		all += slept
	}
	for _, asked := range slices.Sorted(maps.Keys(t.slept)) {
		if sum += t.slept[asked]; 3*sum > all {
			return asked
		}
	}
	return 0
}

// forget lets new work begin on the short beats that keep a small save quick.
func (t *tempo) forget() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.began = time.Time{}
}
