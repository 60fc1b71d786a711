package history

import "slices"

// checkLists holds each list against what collection must leave (promises 7 and 8).
func (c *checker) checkLists() {
	var pins []*commit
	for _, k := range c.byID {
		if c.everPinned(k) {
			pins = append(pins, k)
		}
	}
	reported := map[int64]bool{}
	for _, e := range c.events[List] {
		if !e.succeeded() {
			continue
		}
		fail := func(promise int, k *commit, text string) {
			if !reported[k.id] {
				reported[k.id] = true
				c.fail(promise, e.Return, "%d %s; the list was %v", k.id, text, e.Entries)
			}
		}
		listed := map[int64]Entry{}
		for _, entry := range e.Entries {
			listed[entry.ID] = entry
			if k := c.commits[entry.ID]; entry.State == "lost" && !c.mayHaveMissed(k, e) {
				fail(c.survivalPromise(k, e), k, "is listed as lost, and no fault explains it")
			}
		}
		for _, k := range c.mustKeep(e, saved, c.Keep, "saved", "durable") {
			if _, ok := listed[k.id]; !ok && !c.mayHaveMissed(k, e) {
				fail(8, k, "is among the last saved checkpoints, but was collected")
			}
		}
		for _, k := range c.mustKeep(e, durable, c.KeepDurable, "durable") {
			if h := c.harmTo(k, e); listed[k.id].State != "durable" && !h.store {
				fail(8, k, "is among the last durable checkpoints, but is no longer listed as durable")
			}
		}
		for _, k := range pins {
			if entry, ok := listed[k.id]; c.pinnedThroughout(k, e) && !entry.Pinned && (ok || !c.mayHaveMissed(k, e)) {
				fail(8, k, "was pinned, but is no longer listed as pinned")
			}
		}
	}
}

// checkPinsStored requires that a drain succeeds only with every pin in the store (promise 13).
func (c *checker) checkPinsStored() {
	for _, k := range c.byID {
		if !c.everPinned(k) {
			continue
		}
		drains := c.events[Drain]
		i := slices.IndexFunc(drains, func(d *Event) bool { return d.succeeded() && c.pinnedThroughout(k, d) })
		if i < 0 {
			continue
		}
		for _, e := range c.events[List] {
			if !e.succeeded() || !c.before(drains[i].Return, e.Call) || !c.pinnedThroughout(k, e) || c.harmTo(k, e).store {
				continue
			}
			// A pin can be lost with its nodes before the store hears of it. Then no drain knows of it either.
			j := slices.IndexFunc(e.Entries, func(x Entry) bool { return x.ID == k.id })
			if j >= 0 && e.Entries[j].State != "durable" || j < 0 && !c.mayHaveMissed(k, drains[i]) {
				c.fail(13, e.Return, "a drain succeeded, but pin %d is not in the store; the list was %v", k.id, e.Entries)
				break
			}
		}
	}
}

// mayHaveMissed is mayMiss at any time up to e, since a loss is remembered.
func (c *checker) mayHaveMissed(k *commit, e *Event) bool {
	return c.mayMiss(k, &Event{Call: k.saved, Return: e.Return})
}

// mustKeep returns the checkpoints that had reached a level before the list e, and
// that are among its last n in one of the states.
func (c *checker) mustKeep(e *Event, level func(*commit) Time, n int, states ...string) (keep []*commit) {
	seen := 0
	for _, k := range slices.Backward(c.byID) {
		if !c.before(level(k), e.Call) {
			continue
		}
		newer := 0
		for _, entry := range e.Entries {
			if entry.ID > k.id && slices.Contains(states, entry.State) {
				newer++
			}
		}
		// One that was rightly collected does not come back when a newer one is lost.
		if seen++; newer >= n || seen > n || c.mayBeReset(k, e) {
			break
		}
		if !c.mayBePassedOver(k, e) {
			keep = append(keep, k)
		}
	}
	return keep
}

// mayBePassedOver reports whether, by the end of e, the job may have gone on from something older than k.
func (c *checker) mayBePassedOver(k *commit, e *Event) bool {
	return slices.ContainsFunc(c.events[Restore], func(r *Event) bool {
		return r.succeeded() && r.ID < k.id && !c.before(r.Return, k.born) && !c.before(e.Return, r.Call)
	}) || slices.ContainsFunc(c.events[Rollback], func(r *Event) bool {
		return r.From < k.id && r.ID != k.id && !c.before(r.end(), k.born) && !c.before(e.Return, r.Call)
	})
}

func (c *checker) everPinned(k *commit) bool {
	return k.attempt != nil && k.attempt.pinned || slices.ContainsFunc(c.events[Pin], func(p *Event) bool { return p.ID == k.id })
}

// listedAsPinned reports whether a list between p and e has shown k's pin. That acknowledges it, even if p had no answer.
func (c *checker) listedAsPinned(k *commit, p, e *Event) bool {
	return !c.mayHaveMissed(k, e) && slices.ContainsFunc(c.events[List], func(l *Event) bool {
		return l.succeeded() && c.before(p.Call, l.Call) && c.before(l.Return, e.Call) && slices.ContainsFunc(l.Entries, func(x Entry) bool { return x.ID == k.id && x.Pinned })
	})
}

// pinnedThroughout reports whether a pin on k was acknowledged before e, and no unpin may have followed it.
func (c *checker) pinnedThroughout(k *commit, e *Event) bool {
	asked := forever
	if a := c.own(k); a != nil && a.pinned && c.before(k.saved, e.Call) {
		asked = a.first
	}
	for _, p := range c.events[Pin] {
		if p.ID == k.id && (p.succeeded() && c.before(p.Return, e.Call) || c.listedAsPinned(k, p, e)) {
			asked = p.Call
		}
	}
	return asked != forever && !c.mayBeReset(k, e) && !slices.ContainsFunc(c.events[Unpin], func(u *Event) bool {
		return u.ID == k.id && !c.before(e.Return, u.Call) && (!u.succeeded() || !c.before(u.Return, asked))
	})
}
