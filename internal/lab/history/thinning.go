package history

import (
	"maps"
	"slices"
	"time"
)

// checkRules holds each list against the store's rule (promise 8).
func (c *checker) checkRules() {
	for _, rule := range c.events[Rule] {
		for _, e := range c.events[List] {
			if !e.succeeded() || !c.before(rule.Call, e.Call) {
				continue
			}
			found := len(c.Violations)
			if rule.Step > 0 {
				c.checkFirsts(rule, e, saved, "saved", "durable")
				c.checkFirsts(rule, e, durable, "durable")
			} else {
				c.checkSpan(rule, e)
			}
			if len(c.Violations) > found {
				break
			}
		}
	}
}

// standing returns the checkpoints that had reached a level before the list e, and that only retention may have removed.
func (c *checker) standing(e *Event, level func(*commit) Time) []*commit {
	return slices.DeleteFunc(slices.Clone(c.byID), func(k *commit) bool {
		return !c.before(level(k), e.Call) || c.mayBeReset(k, e) || c.mayBePassedOver(k, e) || c.mayHaveMissed(k, e)
	})
}

// checkFirsts requires, in each of the last periods of steps, the first checkpoint
// known to have reached a level, or an earlier one of that period.
func (c *checker) checkFirsts(rule, e *Event, level func(*commit) Time, states ...string) {
	firsts := map[int64]*commit{} // by period; nil if only the list tells of it
	listed := slices.DeleteFunc(slices.Clone(e.Entries), func(x Entry) bool { return !slices.Contains(states, x.State) })
	for _, x := range listed {
		firsts[x.Step/rule.Step] = nil
	}
	for _, k := range slices.Backward(c.standing(e, level)) {
		firsts[k.step/rule.Step] = k
	}
	// A period that was rightly thinned out does not come back when a newer one is lost.
	for _, k := range c.byID {
		if _, ok := firsts[k.step/rule.Step]; !ok && !c.before(e.Return, k.born) && level(k) != forever {
			firsts[k.step/rule.Step] = nil
		}
	}
	periods := slices.Sorted(maps.Keys(firsts))
	for _, period := range periods[max(0, len(periods)-rule.Size):] {
		k := firsts[period]
		if k != nil && !slices.ContainsFunc(listed, func(x Entry) bool { return x.Step/rule.Step == period && x.ID <= k.id }) {
			c.fail(8, e.Return, "%d (step %d) was the first %s in its %d steps, but is gone; the list was %v", k.id, k.step, states[0], rule.Step, e.Entries)
		}
	}
}

// checkSpan judges a rule in time. Clients cannot see where its periods begin. But each
// recent durable checkpoint needs a listed one at or before it, and less than a period away.
func (c *checker) checkSpan(rule, e *Event) {
	const lag = time.Second // that the job's clock may gain at changes of leader
	for _, k := range c.standing(e, durable) {
		// So young a checkpoint is in one of the last periods, wherever they begin.
		if k.born == 0 || e.Return.Sub(k.born) > time.Duration(rule.Size-1)*rule.Every-lag {
			continue
		}
		if !slices.ContainsFunc(e.Entries, func(x Entry) bool {
			return x.State == "durable" && x.ID <= k.id && k.born.Sub(c.commits[x.ID].saved) < rule.Every
		}) {
			c.fail(8, e.Return, "%d (step %d) was durable, but nothing is left of its %v; the list was %v", k.id, k.step, rule.Every, e.Entries)
			return
		}
	}
}
