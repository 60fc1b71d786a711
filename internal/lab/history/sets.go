package history

import (
	"maps"
	"slices"
)

// checkSets judges what a watched program finds when it starts: every rank has its part
// of one set (promise 3), and that set is no older than the faults allow (promises 1 and 4).
func (c *checker) checkSets() {
	type part struct {
		rank   int
		step   int64
		digest string
	}
	type set struct {
		run  string
		step int64
	}
	writers := map[part]string{}
	for _, e := range c.events[Wrote] {
		writers[part{e.Rank, e.Step, e.Digest}] = e.Run
	}
	given := map[string]set{} // by run
	for _, e := range c.events[Resumed] {
		got := set{writers[part{e.Rank, e.Step, e.Digest}], e.Step}
		if e.Step > 0 {
			c.Restores++
		}
		first, known := given[e.Run]
		switch {
		case e.Error != "":
			c.fail(3, e.Call, "rank %d of run %s was given step %d, but %s", e.Rank, e.Run, e.Step, e.Error)
		case e.Step > 0 && got.run == "":
			c.fail(3, e.Call, "rank %d of run %s was given files of step %d that it never wrote", e.Rank, e.Run, e.Step)
		case known && got != first:
			c.fail(3, e.Call, "run %s was given parts of both %v and %v", e.Run, first, got)
		case !known:
			given[e.Run] = got
			if k := c.newest(e, durable); k != nil && k.step > e.Step {
				c.fail(4, e.Call, "run %s was given step %d, after step %d was durable", e.Run, e.Step, k.step)
			} else if k := c.newest(e, saved); k != nil && k.step > e.Step && !c.mayHaveMissed(k, e) {
				c.fail(1, e.Call, "run %s was given step %d, though step %d was saved and no fault since explains its loss", e.Run, e.Step, k.step)
			}
		}
	}
}

// checkSetsLeftBehind requires that every rank of a watched program had begun two later sets, or had marked its part as done,
// when one was saved (promise 14). The recording program has only a size as its check, and neither renames its sets nor exits.
func (c *checker) checkSetsLeftBehind() {
	left := map[int]map[int64]Time{} // by rank and step, for the first time
	note := func(e *Event, step int64) {
		if left[e.Rank] == nil {
			left[e.Rank] = map[int64]Time{}
		}
		if at, ok := left[e.Rank][step]; !ok || e.Call < at {
			left[e.Rank][step] = e.Call
		}
	}
	for _, e := range c.events[Wrote] {
		note(e, e.Step-2)
	}
	for _, e := range c.events[Marked] {
		note(e, e.Step)
	}
	for _, k := range c.byID {
		for _, rank := range slices.Sorted(maps.Keys(left)) {
			// A lost checkpoint may be listed without its step.
			if at, ok := left[rank][k.step]; k.step > 0 && (!ok || c.before(k.saved, at)) {
				c.fail(14, k.saved, "the set of step %d was saved as %d before rank %d had begun two more", k.step, k.id, rank)
				break
			}
		}
	}
}
