package history

import (
	"maps"
	"slices"
)

// checkContinuity requires that a run saves over earlier work only if it
// continues that work or was told to, and that one which continues it is not refused (promise 12).
func (c *checker) checkContinuity() {
	restored := map[string]map[int]*Event{} // by run and rank
	for _, e := range c.events[Restore] {
		if e.succeeded() {
			if restored[e.Run] == nil {
				restored[e.Run] = map[int]*Event{}
			}
			restored[e.Run][e.Rank] = e
		}
	}
	continues := func(r *run, step int64) bool {
		from := restored[r.name]
		return len(from) == r.size && from[0] != nil && step >= from[0].Step
	}
	for _, r := range c.runs {
		k := c.firstCommit(r)
		if k == nil || continues(r, k.step) {
			continue
		}
		unasked := slices.ContainsFunc(slices.Collect(maps.Values(k.attempt.calls)), func(e *Event) bool { return !e.Replaces })
		if old := c.newest(&Event{Call: r.began, Return: k.saved}, saved); old != nil && old.id < k.id && unasked {
			c.fail(12, k.saved, "run %s saved %d at step %d, though it does not continue %d (step %d)", r.name, k.id, k.step, old.id, old.step)
		}
	}
	refused := map[string]bool{}
	for _, e := range slices.Concat(c.events[Checkpoint], c.events[Exit]) {
		r := c.runs[e.Run]
		if e.Code != Unsafe || refused[e.Run] || len(r.attempts) == 0 {
			continue
		}
		if refused[e.Run] = true; continues(r, slices.Min(slices.Collect(maps.Keys(r.attempts)))) {
			c.fail(12, e.Call, "run %s went on from what it restored, but was refused: %s", e.Run, e.Error)
		}
	}
}
