package catalog

import (
	"cmp"
	"slices"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/retention"
)

// namedBy returns, for each term of a rule, the checkpoints in the store that it keeps.
func (c Policy) namedBy(rule retention.Rule, whole Whole) (ids [][]uint64) {
	abandoned := c.cat().Abandoned()
	for _, term := range rule.Terms {
		ids = append(ids, c.firsts(term, (*pb.Checkpoint).InStore, func(k *pb.Checkpoint) bool { return Secure(k) && !abandoned(k) && whole(k) }, abandoned))
	}
	return ids
}

// firsts returns, among some checkpoints, the first of each of a term's last periods, newest first.
// The names of a VeloC program may count apart, and steps are then cut into periods for each name.
func (c Policy) firsts(term retention.Term, among, counts, abandoned func(*pb.Checkpoint) bool) (ids []uint64) {
	candidates := slices.DeleteFunc(slices.Clone(c.Checkpoints), func(k *pb.Checkpoint) bool { return !among(k) })
	mostAbandoned := term.Count
	if c.cat().justRolledBack() {
		mostAbandoned = len(candidates)
	}
	for _, line := range linesOf(candidates, term.Steps != 0 && c.hasSeveralNames() && c.countsApart()) {
		ids = append(ids, line.firsts(term, mostAbandoned, counts, abandoned)...)
	}
	slices.SortFunc(ids, func(a, b uint64) int { return cmp.Compare(b, a) })
	return slices.Compact(ids)
}

// line is checkpoints by rising ID, with their steps by one way of counting.
type line []point

type point struct {
	*pb.Checkpoint
	step     int64
	unplaced bool // nothing says which period it is of, since it is unread
}

// firsts is Catalog.firsts for one line. One that does not count stays beside the one that
// replaces it. An abandoned one stays until the job has gone on as far as its period.
func (l line) firsts(term retention.Term, mostAbandoned int, counts, abandoned func(*pb.Checkpoint) bool) (ids []uint64) {
	var all line
	var counted, passed point // the last of each so far
	samePeriod := func(a, b point) bool {
		return a.Checkpoint != nil && term.Period(a.Record.ClockMs, a.step) == term.Period(b.Record.ClockMs, b.step)
	}
	for _, k := range l {
		switch {
		case k.unplaced || !samePeriod(counted, k) && (!abandoned(k.Checkpoint) || !samePeriod(passed, k)):
			all = append(all, k)
		case all[len(all)-1] == counted && goesOnWithRound(k.Record, counted.Record) && counts(k.Checkpoint):
			all[len(all)-1] = k
		}
		if counts(k.Checkpoint) {
			counted = k
		} else if abandoned(k.Checkpoint) {
			passed = k
		}
	}
	newest := counted
	overtaken := func(k point) bool {
		return newest.Checkpoint != nil && newest.Record.Id > k.Record.Id && !IsRollback(newest.Checkpoint) && !k.unplaced &&
			term.Period(newest.Record.ClockMs, newest.step) >= term.Period(k.Record.ClockMs, k.step)
	}
	periods, left, earlier := 0, 0, false
	for _, k := range slices.Backward(all) {
		// The oldest period may have an earlier one that does not count yet, as between its manifest and its log entry.
		// An unread one may be that, unless one of an earlier period comes after it.
		if periods == term.Count && (abandoned(k.Checkpoint) || !samePeriod(counted, k) && (earlier || !k.unplaced)) {
			earlier = earlier || !abandoned(k.Checkpoint)
			continue
		}
		if abandoned(k.Checkpoint) {
			if overtaken(k) {
				continue
			} else if left++; left > mostAbandoned {
				continue
			}
		}
		if ids = append(ids, k.Record.Id); counts(k.Checkpoint) {
			periods, counted = periods+1, k
		}
	}
	return ids
}

// Owed returns the checkpoints that the store lacks, of those that end a round or that the rule names by their steps.
// A spacing in time is owed nothing, since the drain always brings the newest.
func (c Policy) Owed(whole Whole) []uint64 {
	ends := slices.DeleteFunc(c.roundEnds(c.cat().Rule(), whole), func(id uint64) bool { return c.cat().Find(id).InStore() })
	return append(ends, c.owedBy(c.cat().Rule(), whole)...)
}

func (c Policy) owedBy(rule retention.Rule, whole Whole) (ids []uint64) {
	abandoned := c.cat().Abandoned()
	for _, term := range rule.Terms {
		if term.Steps == 0 {
			continue
		}
		for _, id := range c.firsts(term, func(k *pb.Checkpoint) bool { return k.Saved() && !k.Lost() && !k.SingleCopy() && !abandoned(k) }, whole, abandoned) {
			if !c.cat().Find(id).InStore() {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// lostBy returns the lost checkpoints that the rule names by their steps, but for those that the operator has given up, or the job has made again.
// An unread one goes by the step that the store log has for it. Without that, or where each name has its own steps, it is not known to be named.
func (c Policy) lostBy(rule retention.Rule, whole Whole) (ids []uint64) {
	lost := func(k *pb.Checkpoint) bool { return k.Lost() || k.Durable() && !whole(k) }
	if !slices.ContainsFunc(c.Checkpoints, lost) || !slices.ContainsFunc(rule.Terms, func(t retention.Term) bool { return t.Steps != 0 }) {
		return nil
	}
	abandoned, byName := c.cat().Abandoned(), c.hasSeveralNames() && c.countsApart()
	var placed []*pb.Checkpoint
	steps, whollyKept := map[uint64]int64{}, map[int64]bool{}
	for _, k := range c.Checkpoints {
		if !k.Saved() || k.SingleCopy() || abandoned(k) || byName && Unread(k) {
			continue
		} else if step := stepOf(c.Stored, k); step != nil {
			placed, steps[k.Record.Id], whollyKept[*step] = append(placed, k), *step, whollyKept[*step] || !lost(k)
		}
	}
	for _, l := range linesOf(placed, byName) {
		for i, k := range l {
			if k.unplaced {
				l[i] = point{Checkpoint: k.Checkpoint, step: steps[k.Record.Id]}
			}
		}
		for _, term := range rule.Terms {
			if term.Steps != 0 {
				ids = append(ids, l.firsts(term, 0, func(k *pb.Checkpoint) bool { return !lost(k) && whole(k) }, abandoned)...)
			}
		}
	}
	return slices.DeleteFunc(ids, func(id uint64) bool {
		return !lost(c.cat().Find(id)) || slices.Contains(c.Next.GivenUp, id) || whollyKept[steps[id]]
	})
}
