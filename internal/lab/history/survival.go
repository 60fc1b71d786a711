package history

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
)

// aftershock is the time in which saving must resume after the loss of a leader.
const aftershock = 5 * time.Second

// voided matches the errors that end a round without saying that the job cannot be restored.
var voided = regexp.MustCompile(`(probe|launch the job) again`)

// harm sums up the faults that may have touched a checkpoint's copies.
type harm struct {
	gone      map[string]bool // domains that may have no usable copy
	shaken    map[string]bool // those, and domains that may have lost what was not synced
	store     bool            // the store's copy may be bad
	storeAway bool
}

// tooMuch reports whether the harm is more than a saved checkpoint is promised to
// survive. It has copies in two domains, one of them synced, so it takes the
// loss of that domain and at least the memory of another.
func (h harm) tooMuch() bool { return len(h.gone) > 0 && len(h.shaken) > 1 }

// harmTo finds the faults that could keep k from someone who looked for it during e.
func (c *checker) harmTo(k *commit, e *Event) harm {
	// Repair makes up for lost copies. Only a verify is sure to find changed ones.
	lostSince, changedSince := k.born, k.born
	for _, r := range c.events[Repaired] {
		if c.before(r.Return, e.Call) && slices.ContainsFunc(r.Entries, func(x Entry) bool { return x.ID == k.id && x.State != "lost" }) {
			lostSince = r.Call
			for _, v := range c.events[Verify] {
				if v.succeeded() && v.Return < r.Call {
					changedSince = max(changedSince, v.Call)
				}
			}
		}
	}
	h := harm{gone: map[string]bool{}, shaken: map[string]bool{}}
	for _, f := range c.events[Fault] {
		if c.before(e.end(), f.Call) {
			break
		}
		since := func(t Time) bool { return !c.before(f.end(), t) }
		lost := f.Harm == Wipe || f.Harm == Kill && c.diskless[f.Node]
		bad := lost && !c.before(f.Call, lostSince) || (f.Harm == Corrupt || f.Harm == Backup) && since(changedSince)
		away := since(e.Call) && f.silences()
		if f.Node == "" {
			h.store, h.storeAway = h.store || bad, h.storeAway || away
			continue
		}
		domain := c.domains[f.Node]
		if bad || away {
			h.gone[domain], h.shaken[domain] = true, true
		} else if f.Harm == Kill && !c.before(f.Call, lostSince) {
			h.shaken[domain] = true
		}
	}
	return h
}

// knownWhole reports whether k had a good copy of each shard within reach all through e, whatever harm came before.
func (c *checker) knownWhole(k *commit, e *Event) bool {
	return slices.ContainsFunc(c.events[Whole], func(w *Event) bool {
		return w.ID == k.id && !c.before(e.Call, w.Call) && !c.before(w.end(), e.end())
	})
}

// mayMiss reports whether the promises allow k to be out of reach during e.
func (c *checker) mayMiss(k *commit, e *Event) bool {
	if c.knownWhole(k, e) {
		return false
	}
	h := c.harmTo(k, e)
	if c.before(k.durable, e.Call) {
		// Once it is durable the local copies of all but the newest may have been freed.
		return (h.store || h.storeAway) && (h.tooMuch() || k != c.newest(e, saved) || c.everPinned(k))
	}
	return h.tooMuch() || h.store && c.everPinned(k)
}

func saved(k *commit) Time   { return k.saved }
func durable(k *commit) Time { return k.durable }

// floor is when k became the oldest that a restore may take. A pin that
// reached the store after the job had gone on from something older never does.
func (c *checker) floor(k *commit) Time {
	if k.durable == forever || !c.everPinned(k) {
		return k.durable
	}
	rolledBack := slices.ContainsFunc(c.events[Rollback], func(r *Event) bool {
		return r.From < k.id && (r.ID > k.id || !r.succeeded()) && !c.before(r.end(), k.born) && !c.before(k.durable, r.Call)
	})
	if rolledBack || c.passedOver(k, func(by *commit) bool { return !c.before(k.durable, by.born) }) != nil {
		return forever
	}
	return k.durable
}

// newest returns the highest ID that had reached a level before e, and that no reset may have forgotten.
func (c *checker) newest(e *Event, level func(*commit) Time) *commit {
	for _, k := range slices.Backward(c.byID) {
		if c.before(level(k), e.Call) && !c.mayBeReset(k, e) {
			return k
		}
	}
	return nil
}

func (c *checker) mayBeReset(k *commit, e *Event) bool {
	return slices.ContainsFunc(c.events[Reset], func(r *Event) bool {
		return !c.before(e.end(), r.Call) && (!r.succeeded() || !c.before(r.Return, k.born))
	})
}

// checkChoices judges the answer to each probe and restore (promises 1, 2, 4 and 9).
func (c *checker) checkChoices() {
	type answer struct {
		run  string
		id   int64
		code int
		lost bool
	}
	judged := map[answer]bool{}
	for _, e := range slices.Concat(c.events[Probe], c.events[Restore]) {
		key := answer{e.Run, e.ID, e.Code, e.saysLost()}
		if e.Return == 0 || judged[key] {
			continue
		}
		judged[key] = true
		// The choice is made once for the run, at any time since its first rank asked.
		round := *e
		round.Call = c.runs[e.Run].began
		switch e.Code {
		case OK:
			c.judgeChoice(&round)
		case None:
			if k := c.newest(&round, saved); k != nil {
				c.fail(4, e.Return, "run %s was told that there is no checkpoint yet, after %d was saved", e.Run, k.id)
			}
		case Lost, Unreachable:
			if round.asksOperator() {
				c.judgeQuestion(&round)
			} else {
				c.judgeFailure(&round)
			}
		}
	}
}

func (c *checker) judgeChoice(e *Event) {
	chosen := c.commits[e.ID]
	if chosen == nil {
		return
	}
	if floor := c.newest(e, c.floor); floor != nil && floor.id > e.ID && !c.recoveredFromBackup(floor, e) {
		c.fail(4, e.Return, "run %s was given %d, after %d was reported durable", e.Run, e.ID, floor.id)
	}
	for _, r := range c.events[Reset] {
		if r.succeeded() && c.before(chosen.saved, r.Call) && c.before(r.Return, e.Call) {
			c.fail(4, e.Return, "run %s was given %d, which a reset had forgotten", e.Run, e.ID)
		}
	}
	if by := c.passedOver(chosen, func(by *commit) bool { return c.before(by.saved, e.Call) && !c.mayHaveForgotten(by, e) }); by != nil {
		c.fail(4, e.Return, "run %s was given %d, which run %s had passed over before it committed %d", e.Run, e.ID, by.attempt.run.name, by.id)
	}
	for _, w := range c.events[Whole] {
		if k := c.commits[w.ID]; k != nil && k.id > e.ID && !c.mayMiss(k, e) && !c.before(e.Call, w.Call) && !c.before(w.end(), e.Return) {
			c.fail(4, e.Return, "run %s was given %d, though %d was whole and within reach", e.Run, e.ID, k.id)
			return
		}
	}
	// Whatever an earlier run ever saves, it saved before this one fenced it.
	for _, k := range slices.Backward(c.byID) {
		if k.id <= e.ID {
			return
		}
		a := c.own(k)
		known := c.before(k.saved, e.Call)
		if earlier := a != nil && c.replaces(c.runs[e.Run], a.run); !known && !earlier || c.mayBeReset(k, e) {
			continue
		}
		switch {
		case c.mayMiss(k, e):
			c.Excused++
		case known:
			c.fail(c.survivalPromise(k, e), e.Return, "run %s was given %d, though %d was saved and no fault since explains its loss", e.Run, e.ID, k.id)
		default:
			c.fail(9, k.saved, "run %s saved %d, though run %s had replaced it and was given %d", a.run.name, k.id, e.Run, e.ID)
		}
		return
	}
}

// recoveredFromBackup reports whether, between k and e, an operator put
// old data in the store's place and then had the job go on from that.
func (c *checker) recoveredFromBackup(k *commit, e *Event) bool {
	return slices.ContainsFunc(c.events[Fault], func(f *Event) bool {
		return f.Node == "" && f.Harm == Wipe && c.before(k.durable, f.Call) && slices.ContainsFunc(c.events[Recover], func(r *Event) bool {
			return r.succeeded() && c.before(f.Call, r.Call) && c.before(r.Return, e.Call)
		})
	})
}

// mayHaveForgotten reports whether nothing in reach during e need know what k passed over.
// That takes a store that was away when k was saved, and has had no drain of k since. Most
// nodes then knew. A new cluster waits for one of them, unless it is empty or declared gone.
func (c *checker) mayHaveForgotten(k *commit, e *Event) bool {
	storeAway := false
	amnesia := slices.ContainsFunc(c.events[Recover], func(r *Event) bool { return !c.before(r.end(), k.born) && !c.before(e.end(), r.Call) })
	mute := map[string]bool{}
	for _, f := range c.events[Fault] {
		switch {
		case c.before(f.end(), k.born) || c.before(e.end(), f.Call):
		case f.Node == "":
			storeAway = storeAway || !c.before(k.saved, f.Call)
		case f.Harm == Wipe || f.Harm == Corrupt || f.Harm == Kill && c.diskless[f.Node]:
			mute[f.Node], amnesia = true, true
		case f.silences() && !c.before(f.end(), e.Call):
			mute[f.Node] = true
		}
	}
	return storeAway && amnesia && 2*len(mute) > len(c.domains) && !c.before(k.durable, e.Call)
}

func (c *checker) judgeFailure(e *Event) {
	k := c.newest(e, saved)
	if k == nil {
		return
	}
	// A newer checkpoint, of which nobody heard, may be the one that failed.
	h := c.harmTo(k, e)
	lost := e.saysLost()
	if lost && h.tooMuch() && !c.knownWhole(k, e) || c.mayMiss(k, e) && (lost || c.mayMissFloor(e)) {
		return
	}
	if !lost && (c.interrupted(e) || c.deserted(e) || c.donorsWent(k, e)) {
		return
	}
	c.fail(c.survivalPromise(k, e), e.Return, "run %s could not restore, though %d was saved and no fault since explains it: %s", e.Run, k.id, e.Error)
}

// interrupted reports whether a fault explains why the round e broke off, though
// its checkpoint was within reach. Nothing is lost by that.
func (c *checker) interrupted(e *Event) bool {
	hosts := slices.Collect(maps.Values(c.runs[e.Run].nodes))
	during := func(from, to Time) bool { return !c.before(e.Return, from) && !c.before(to, e.Call) }
	return slices.ContainsFunc(c.events[Fault], func(f *Event) bool {
		// The run's own ranks were killed, or cut off from the copies.
		if (f.Harm == StopRank || f.silences()) && slices.Contains(hosts, f.Node) && during(f.Call, f.end()) {
			return true
		}
		// The leader or the epoch changed. That may void a round, but is no ground for a verdict on the checkpoint.
		return f.silences() && voided.MatchString(e.Error) &&
			(during(f.Call, f.Call.Add(aftershock)) || during(f.end(), f.end().Add(aftershock)))
	})
}

// saysLost reports whether e gives up a checkpoint, or all of them, for good.
func (e *Event) saysLost() bool {
	return e.Code == Lost || strings.Contains(e.Error, "has saved, but cannot be restored: ")
}

// deserted reports whether e says that a rank has left, after the launcher began to kill its run.
func (c *checker) deserted(e *Event) bool {
	return strings.Contains(e.Error, "left before the restore was complete") &&
		slices.ContainsFunc(c.events[Stop], func(s *Event) bool { return s.Note == e.Run && !c.before(e.Return, s.Call) })
}

// silences reports whether the fault keeps its node, or the store, from answering.
func (e *Event) silences() bool { return slices.Contains([]Harm{Kill, Wipe, Freeze, Cut}, e.Harm) }

// mayMissFloor reports whether even the newest durable checkpoint may be out of reach.
func (c *checker) mayMissFloor(e *Event) bool {
	floor := c.newest(e, c.floor)
	if floor == nil {
		return true
	}
	h := c.harmTo(floor, e)
	return h.store || h.storeAway
}

func (c *checker) survivalPromise(k *commit, e *Event) int {
	if c.before(k.durable, e.Call) {
		return 2
	}
	return 1
}

// passedOver returns a commit that counts, by a run that started from something older than k.
func (c *checker) passedOver(k *commit, counts func(by *commit) bool) *commit {
	for _, e := range c.events[Restore] {
		if !e.succeeded() || e.ID >= k.id {
			continue
		}
		if by := c.firstCommit(c.runs[e.Run]); by != nil && by.id > k.id && counts(by) {
			return by
		}
	}
	return nil
}

func (c *checker) firstCommit(r *run) *commit {
	if r.first == nil {
		for _, k := range c.byID {
			if a := c.own(k); a != nil && a.run == r {
				r.first = k
				break
			}
		}
	}
	return r.first
}
