package history

import (
	"maps"
	"slices"
)

// checkExitStatus requires that kedge run exits with 0 only if the store has the job's last checkpoint, and every pin (promise 13).
func (c *checker) checkExitStatus() {
	for _, e := range c.events[Ended] {
		var last *run
		for _, r := range c.runs {
			if r.began < e.Return && (last == nil || r.began > last.began) {
				last = r
			}
		}
		if e.Code != 0 || last == nil {
			continue
		}
		stored := func(step int64, pinned bool) bool {
			return slices.ContainsFunc(e.Entries, func(x Entry) bool { return x.Step == step && x.State == "durable" && (x.Pinned || !pinned) })
		}
		if steps := slices.Sorted(maps.Keys(last.attempts)); len(steps) > 0 && !stored(steps[len(steps)-1], false) {
			c.fail(13, e.Return, "kedge run exited with 0, but the store lacks step %d, the last of run %s; it had %v", steps[len(steps)-1], last.name, e.Entries)
		}
		for _, r := range c.runs {
			for _, a := range r.attempts {
				if a.owed() && a.first < e.Return && !stored(a.step, true) && !c.redone(a, e) && !c.released(a, e) {
					c.fail(13, e.Return, "kedge run exited with 0, but the store lacks the pin of step %d in run %s; it had %v", a.step, r.name, e.Entries)
				}
			}
		}
	}
}

// owed reports whether some rank's pinned call returned with no error. An error has told the program, and a call that never returned has promised nothing.
func (a *attempt) owed() bool {
	for _, call := range a.calls {
		if call.Pinned && call.Return != 0 && call.Code >= 0 {
			return true
		}
	}
	return false
}

// redone reports whether, before e, a later run started from before a, and so made that call anew or never.
func (c *checker) redone(a *attempt, e *Event) bool {
	return slices.ContainsFunc(slices.Concat(c.events[Restore], c.events[Probe]), func(r *Event) bool {
		started := r.Op == Restore && r.succeeded() && r.Step < a.step || r.Code == None
		return started && c.runs[r.Run].began > a.run.began && r.Call < e.Return
	})
}

// released reports whether, before e, an operator may have given up a's pin.
func (c *checker) released(a *attempt, e *Event) bool {
	return slices.ContainsFunc(slices.Concat(c.events[Unpin], c.events[Reset]), func(u *Event) bool {
		k := c.commits[u.ID]
		return u.Call < e.Return && !c.before(u.end(), a.first) && (u.ID == 0 || k != nil && k.step == a.step)
	})
}
