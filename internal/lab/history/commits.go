package history

import (
	"cmp"
	"maps"
	"slices"
)

// checkBytes holds each restored shard against the digests taken at the calls (promise 3).
// A digest covers the run's name, so it tells which call a shard is from.
func (c *checker) checkBytes() {
	type shard struct {
		rank   int
		step   int64
		digest string
	}
	of := func(e *Event) shard {
		if e.Global {
			return shard{-1, e.Step, e.Digest}
		}
		return shard{e.Rank, e.Step, e.Digest}
	}
	taken := map[shard]*attempt{}
	for _, e := range c.events[Checkpoint] {
		taken[of(e)] = c.runs[e.Run].attempts[e.Step]
	}
	for _, e := range c.events[Arrays] {
		if a := taken[of(e)]; a != nil {
			c.bind(c.mention(e.ID, e.Step, e.Return, true), a, e)
		} else {
			c.fail(2, e.Return, "the store's arrays of %d are not those of a call for step %d: %s", e.ID, e.Step, e.Digest)
		}
	}
	for _, e := range c.events[Restore] {
		if !e.succeeded() {
			continue
		}
		c.Restores++
		if a := taken[of(e)]; a != nil {
			c.bind(c.commits[e.ID], a, e)
		} else {
			c.fail(3, e.Return, "rank %d of run %s restored %d and got bytes that it never held at a call for step %d: %s", e.Rank, e.Run, e.ID, e.Step, e.Digest)
		}
	}
	for _, k := range c.byID {
		if k.rollback == nil {
			continue
		}
		if old := c.commits[k.rollback.From]; old != nil {
			if k.step != old.step || k.attempt != nil && old.attempt != nil && k.attempt != old.attempt {
				c.fail(3, k.saved, "%d was to be a rollback to %d, but holds other data", k.id, old.id)
			}
			k.attempt, k.born = cmp.Or(k.attempt, old.attempt), old.born
		}
	}

	type result struct {
		rank int
		step int64
	}
	want := map[result]string{}
	for _, e := range c.events[Reference] {
		want[result{e.Rank, e.Step}] = e.Digest
	}
	for _, e := range c.events[Final] {
		if digest, ok := want[result{e.Rank, e.Step}]; ok {
			c.Finals++
			if digest != e.Digest {
				c.fail(3, e.Call, "rank %d ended step %d with digest %s, and an uninterrupted run with %s", e.Rank, e.Step, e.Digest, digest)
			}
		}
	}
}

// own returns the attempt that k was the first to commit, if that is known.
func (c *checker) own(k *commit) *attempt {
	if k.rollback != nil {
		return nil
	}
	// A rollback whose answer was lost may have made k.
	for _, e := range c.events[Rollback] {
		if old := c.commits[e.From]; !e.succeeded() && old != nil && old.step == k.step && old.id < k.id {
			return nil
		}
	}
	return k.attempt
}

// checkOneDomain requires that, with one domain, whoever hears of a checkpoint hears that it is
// durable (promise 1). From then on, the other checks hold it to what durable promises.
func (c *checker) checkOneDomain() {
	domains := slices.Compact(slices.Sorted(maps.Values(c.domains)))
	if len(domains) != 1 {
		return
	}
	fail := func(at Time, id int64) {
		c.fail(1, at, "%d was called saved before it was durable, with %s as the only domain", id, domains[0])
	}
	for _, e := range c.events[Saved] {
		first := func(op Op, counts func(*Event) bool) Time {
			for _, x := range c.events[op] {
				if x.Run == e.Run && x.Rank == e.Rank && counts(x) {
					return x.Call
				}
			}
			return forever
		}
		// A rank asks for both levels before it goes on, unless it is killed between the two.
		later := func(x *Event) bool { return x.Call > e.Call }
		if first(Durable, func(d *Event) bool { return d.ID >= e.ID }) > min(first(Checkpoint, later), first(Final, later)) {
			fail(e.Call, e.ID)
		}
	}
	for _, e := range c.events[List] {
		for _, entry := range e.Entries {
			if entry.State == "saved" {
				fail(e.Return, entry.ID)
			}
		}
	}
	for _, k := range c.byID {
		k.durable = k.saved
	}
}

// checkCommits judges what had to be true before each commit (promises 1 and 9).
func (c *checker) checkCommits() {
	for _, k := range c.byID {
		a := c.own(k)
		if a == nil {
			continue
		}
		if len(a.calls) < a.run.size || c.before(k.saved, a.last) {
			c.fail(1, k.saved, "%d was saved before all %d ranks of run %s had called for step %d", k.id, a.run.size, a.run.name, a.step)
		}
		if a.refusal != nil {
			c.fail(7, k.saved, "%d was saved, but rank %d of run %s was told that step %d was skipped: %s",
				k.id, a.refusal.Rank, a.run.name, a.step, a.refusal.Error)
		}
		for _, later := range c.runs {
			if c.replaces(later, a.run) && c.before(later.fenced, a.last) {
				c.fail(9, k.saved, "run %s committed %d, which it took after run %s had replaced it", a.run.name, k.id, later.name)
				break
			}
		}
	}
}

// replaces reports whether later certainly began after earlier was under way.
func (c *checker) replaces(later, earlier *run) bool {
	return later.fenced != forever && c.before(earlier.fenced, later.began)
}

// checkOrder checks that IDs only increase (promise 5).
func (c *checker) checkOrder() {
	var first *commit // of those with a higher ID, the first to be reported
	next := map[*run]*commit{}
	for _, k := range slices.Backward(c.byID) {
		if k.id <= 0 || k.id >= 1<<53 {
			c.fail(5, k.saved, "ID %d is not between 0 and 2^53", k.id)
		}
		var asked Time
		if k.rollback != nil {
			asked = k.rollback.Call
		} else if a := c.own(k); a != nil {
			asked = a.last
			if n := next[a.run]; n != nil && n.step <= k.step {
				c.fail(5, k.saved, "run %s has ID %d at step %d and ID %d at step %d", a.run.name, k.id, k.step, n.id, n.step)
			}
			next[a.run] = k
		}
		if first != nil && c.before(first.saved, asked) {
			c.fail(5, k.saved, "ID %d was given out after the higher ID %d", k.id, first.id)
		}
		if first == nil || k.saved < first.saved {
			first = k
		}
	}
}

// checkRounds checks that a run's ranks restore together (promise 3). A recording
// rank restores successfully once at most, before its first checkpoint.
func (c *checker) checkRounds() {
	type begun struct {
		ranks map[int]bool
		last  Time
	}
	runs := map[string]begun{}
	for _, e := range c.events[Restore] {
		b := runs[e.Run]
		if b.ranks == nil {
			b.ranks = map[int]bool{}
		}
		if !b.ranks[e.Rank] {
			b.ranks[e.Rank], b.last = true, e.Call
		}
		runs[e.Run] = b
	}
	started := map[string]*Event{}
	for _, e := range slices.Concat(c.events[Restore], c.events[Probe]) {
		restored := e.Op == Restore && e.succeeded()
		if !restored && e.Code != None {
			continue
		}
		if b := runs[e.Run]; restored && (len(b.ranks) < c.runs[e.Run].size || c.before(e.Return, b.last)) {
			c.fail(3, e.Return, "rank %d of run %s finished its restore before every rank had begun", e.Rank, e.Run)
		}
		if other := started[e.Run]; other == nil {
			started[e.Run] = e
		} else if other.ID != e.ID {
			c.fail(3, e.Return, "in run %s, rank %d started from %d and rank %d from %d", e.Run, other.Rank, other.ID, e.Rank, e.ID)
		}
	}
}
