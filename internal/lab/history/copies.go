package history

import (
	"maps"
	"slices"
)

// checkCopies holds diskless nodes to the one case in which they keep a single copy: a checkpoint in the drain that nothing else
// keeps, which then is not listed as saved (promises 1 and 8). checkLists and checkRules require that all the others stay listed.
func (c *checker) checkCopies() {
	if len(c.diskless) == 0 || slices.Contains(slices.Collect(maps.Values(c.diskless)), false) {
		return
	}
	reported := map[int64]bool{}
	for _, e := range c.events[List] {
		newer := 0
		for _, entry := range slices.Backward(e.Entries) {
			k := c.commits[entry.ID]
			if entry.State == "saved" && !reported[k.id] && !c.disturbed(k, e) {
				if entry.Short > 0 {
					reported[k.id] = true
					c.fail(1, e.Return, "%d is listed as saved, but %d of its bundles are in one domain, and no fault explains it", k.id, entry.Short)
				} else if newer >= c.Keep && !entry.Pinned && !c.mayBeNamed(k, e) && !c.mayBePassedOver(k, e) {
					reported[k.id] = true
					c.fail(8, e.Return, "%d is kept only for its drain, but is still listed as saved; the list was %v", k.id, e.Entries)
				}
			}
			if entry.State != "lost" && k.rollback == nil && !c.mayBePassedOver(k, e) {
				newer++
			}
		}
	}
}

// disturbed reports whether any fault, or the time that the cluster needs after one, lies between k's call and the end of e.
func (c *checker) disturbed(k *commit, e *Event) bool {
	return slices.ContainsFunc(c.events[Fault], func(f *Event) bool { return !c.before(f.end().Add(aftershock), k.born) && !c.before(e.end(), f.Call) })
}

// mayBeNamed reports whether k is the first of its period in the list e, under some rule in steps.
func (c *checker) mayBeNamed(k *commit, e *Event) bool {
	return slices.ContainsFunc(c.events[Rule], func(rule *Event) bool {
		return rule.Step > 0 && !slices.ContainsFunc(e.Entries, func(x Entry) bool {
			return x.ID < k.id && x.State != "lost" && x.Step/rule.Step == k.step/rule.Step
		})
	})
}
