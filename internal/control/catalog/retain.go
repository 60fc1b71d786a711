package catalog

import (
	"fmt"
	"slices"

	"halyard.example/kedge/internal/base/fault"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/retention"
)

// MaxOwed is the most checkpoints that wait on the nodes for the store, besides the last saved and the pins.
const MaxOwed = 8

// Limits says how much is kept.
type Limits struct {
	Saved   int
	Durable retention.Rule
	Owed    int // how many owed checkpoints the nodes have room for
}

// Retention is what garbage collection must leave.
type Retention struct {
	Collect []uint64            // to forget
	Local   map[uint64]bool     // whose copies stay on the nodes
	Why     map[uint64][]string // each of the others is kept
}

// Rule returns the store's rule for durable checkpoints.
func (c Catalog) Rule() retention.Rule { return retention.Stored(c.Next.KeepRule) }

// Keeping returns the entry that logs what is kept.
func Keeping(saved int, durable retention.Rule) *pb.Entry {
	return Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Keep_{Keep: &pb.Upkeep_Keep{Saved: uint32(saved), Durable: uint32(durable.Last), Rule: durable.String()}}})
}

// Retained keeps the last saved checkpoints, the durable ones that the rule names, and
// those that are pinned, owed, draining or chosen. One that is not whole is kept but
// not counted, and so is one that was passed over. Of those that were released,
// only the store's copies count as the last saved.
func (c Catalog) Retained(limits Limits, whole Whole) Retention {
	r := Retention{Local: map[uint64]bool{}, Why: map[uint64][]string{}}
	counts := func(k *pb.Checkpoint) bool { return alive(k) && whole(k) }
	for _, term := range limits.Durable.Terms {
		name := term.String()
		for _, k := range c.firsts(term, (*pb.Checkpoint).GetManifest, func(k *pb.Checkpoint) bool { return k.Durable && counts(k) }) {
			r.Why[k.Record.Id] = append(r.Why[k.Record.Id], name)
		}
	}
	keep, keepDurable := max(1, limits.Saved), max(1, limits.Durable.Last)
	lastSaved, lastDurable := fmt.Sprintf("last %d saved", keep), fmt.Sprintf("last %d durable", keepDurable)
	owed, saved, durable, waiting := c.owedBy(limits.Durable, whole), 0, 0, 0
	for _, k := range slices.Backward(c.Checkpoints) {
		id := k.Record.Id
		var why []string
		because := func(applies bool, reason string) bool {
			if applies {
				why = append(why, reason)
			}
			return applies
		}
		held := id > c.Released
		recent := because(saved < keep && (held || k.Manifest), lastSaved)
		recent = because(id == c.Drain.Id && (held || k.Manifest), "draining") || recent
		chosen := because(id == c.Run.GetChosen(), "restoring")
		because(k.Manifest && durable < keepDurable, lastDurable)
		because(c.Pinned(id), "pinned")
		if slices.Contains(owed, id) && (len(why) > 0 || waiting < limits.Owed) {
			if len(why) == 0 {
				waiting++
			}
			why = append(why, "owed to the store")
		}
		// What is missing today may be back tomorrow, and then needs the rest of its copies.
		wanted := !k.Lost || c.Pinned(id) || saved == 0 && !k.PassedOver
		if why = append(why, r.Why[id]...); len(why) > 0 {
			r.Why[id], r.Local[id] = why, wanted && (recent && held || chosen || !k.Durable)
		} else {
			r.Collect = append(r.Collect, id)
		}
		if counts(k) {
			saved++
			if k.Durable {
				durable++
			}
		}
	}
	return r
}

// InStore is Retained for one who has only the store, by the settings that its log has.
func (c Catalog) InStore() Retention {
	return c.Retained(Limits{Saved: int(c.Next.Keep), Durable: c.Rule()}, (*pb.Checkpoint).GetDurable)
}

// Retain is Retained with the store's terms.
func (c Catalog) Retain(keep, keepDurable int, whole Whole) Retention {
	return c.Retained(Limits{Saved: keep, Durable: c.Rule().Union(retention.Rule{Last: keepDurable})}, whole)
}

// alive reports whether the job may go on from k.
func alive(k *pb.Checkpoint) bool { return k.Saved && !k.Lost && !k.PassedOver }

// firsts returns, among some checkpoints, the first of each of a term's last periods, newest first. One that
// does not count stays beside the one that replaces it, so a rollback deletes nothing until the job has gone on.
func (c Catalog) firsts(term retention.Term, among, counts func(*pb.Checkpoint) bool) (kept []*pb.Checkpoint) {
	var all []*pb.Checkpoint
	var counted, passed *pb.Checkpoint // the last of each so far
	samePeriod := func(a, b *pb.Checkpoint) bool {
		return a != nil && term.Period(a.Record.ClockMs, a.Record.Step) == term.Period(b.Record.ClockMs, b.Record.Step)
	}
	for _, k := range c.Checkpoints {
		if !among(k) {
			continue
		}
		// Nothing says which period an unread one is of.
		if Unread(k) || !samePeriod(counted, k) && !(k.PassedOver && samePeriod(passed, k)) {
			all = append(all, k)
		}
		if counts(k) {
			counted = k
		} else if k.PassedOver {
			passed = k
		}
	}
	periods, left := 0, 0
	for _, k := range slices.Backward(all) {
		if k.PassedOver {
			if left++; left > term.Count {
				continue
			}
		}
		if kept = append(kept, k); counts(k) {
			if periods++; periods == term.Count {
				break
			}
		}
	}
	return kept
}

// Owed returns the checkpoints that the rule names by their steps, and that the store lacks.
// A spacing in time is owed nothing, since the drain always brings the newest.
func (c Catalog) Owed(whole Whole) []uint64 { return c.owedBy(c.Rule(), whole) }

func (c Catalog) owedBy(rule retention.Rule, whole Whole) (ids []uint64) {
	for _, term := range rule.Terms {
		if term.Steps == 0 {
			continue
		}
		for _, k := range c.firsts(term, alive, whole) {
			if !k.Manifest {
				ids = append(ids, k.Record.Id)
			}
		}
	}
	return ids
}

// replaceRule is the only way in which the store's rule gets shorter.
func (c Catalog) replaceRule(command *pb.Command, reach Reach) (*Change, error) {
	rule, err := retention.Parse(command.Rule)
	if err != nil {
		return nil, err
	} else if !rule.Covers(reach.Asked) {
		return nil, fault.New(fault.Invalid, "running agents ask for %v, which %v would cut short; start them with --keep-durable %[2]v first, or give this command when they have ended", reach.Asked, rule)
	}
	change := &Change{}
	change.add(Keeping(int(c.Next.Keep), rule), &pb.Event{Kind: "keep", Detail: "the store's rule is now " + rule.String()})
	var steps []int64
	for _, id := range slices.Backward(c.Retained(Limits{Saved: int(c.Next.Keep), Durable: rule}, func(k *pb.Checkpoint) bool {
		return k.Durable && reach.Visible(k) && reach.Whole(k)
	}).Collect) {
		if k := c.Find(id); k.Durable {
			change.Entries, steps = append(change.Entries, &pb.Entry{Op: &pb.Entry_Collect{Collect: id}}), append(steps, k.Record.Step)
		}
	}
	if len(steps) > 0 && !command.Yes {
		return nil, fault.New(fault.Invalid, "nothing was changed, since %v would delete the checkpoints of steps %v; pin those that you need, and give --yes", rule, steps)
	}
	return change, nil
}
