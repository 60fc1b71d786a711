package catalog

import (
	"fmt"
	"slices"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/retention"
)

// Limits says how much is kept.
type Limits struct {
	Saved   int
	Durable retention.Rule
	Pins    []uint64 // that count beside the catalog's own; see PinsInDoubt
	Tight   bool     // the nodes have no room for the end of a round beside the last saved; see Carried

	Verifying []uint64 // the durable ones whose files are being read
}

// Retention is what garbage collection must leave.
type Retention struct {
	Collect []uint64        // to forget
	Local   map[uint64]bool // whose copies stay on the nodes
	Waiting int             // how many stay only because they are owed

	limits     Limits
	reasons    []reasons  // of those that stay
	firsts     [][]uint64 // for each term
	lost       []uint64   // that the rule names by their steps
	passedOver []uint64
}

// reasons says why a checkpoint stays, apart from the terms.
type reasons struct {
	id                                                                                 uint64
	lastSaved, lastDurable, pinned, owed, draining, restoring, calm, endsRound, spared bool
	verifying, missed                                                                  bool
}

// Why returns each reason for which a checkpoint stays.
func (r Retention) Why(id uint64) (all []string) {
	i := slices.IndexFunc(r.reasons, func(why reasons) bool { return why.id == id })
	if i < 0 {
		return nil
	}
	because := func(applies bool, text string) {
		if applies {
			all = append(all, text)
		}
	}
	why := r.reasons[i]
	left := slices.Contains(r.passedOver, id)
	because(why.spared || left && (why.lastSaved || why.lastDurable), "until the job has gone on")
	because(!left && why.lastSaved, fmt.Sprintf("last %d saved", r.limits.Saved))
	because(!left && why.lastDurable, fmt.Sprintf("last %d durable", r.limits.Durable.Last))
	for i, term := range r.limits.Durable.Terms {
		because(slices.Contains(r.firsts[i], id), term.String())
	}
	because(why.pinned, "pinned")
	because(why.calm, "before a mask of NaNs rose")
	because(why.endsRound, "last version of all names")
	because(why.owed || why.missed, "owed to the store")
	because(why.draining, "draining")
	because(why.restoring, "restoring")
	because(why.verifying, "being verified")
	return all
}

// Owes reports whether the store has to get a checkpoint for the rule, or as the end of a round.
func (r Retention) Owes(id uint64) bool {
	return slices.ContainsFunc(r.reasons, func(why reasons) bool { return why.id == id && (why.owed || why.endsRound) })
}

// Pins reports whether a checkpoint stays as a pin.
func (r Retention) Pins(id uint64) bool {
	return slices.ContainsFunc(r.reasons, func(why reasons) bool { return why.id == id && why.pinned })
}

// Lasts reports whether a checkpoint stays for more than its drain.
func (r Retention) Lasts(id uint64) bool {
	return !slices.Contains(r.Collect, id) && (!slices.Contains(r.reasons, reasons{id: id, draining: true}) || r.Names(id))
}

// OnlyForStore reports whether a checkpoint stays for nothing but its drain, or to be one of the last durable.
func (r Retention) OnlyForStore(id uint64) bool {
	return !r.Names(id) && slices.ContainsFunc(r.reasons, func(why reasons) bool {
		return why == reasons{id: id, draining: why.draining, lastDurable: why.lastDurable}
	})
}

// Names reports whether a term of the rule keeps a checkpoint in the store.
func (r Retention) Names(id uint64) bool {
	return slices.ContainsFunc(r.firsts, func(ids []uint64) bool { return slices.Contains(ids, id) })
}

// NamesByStep reports whether a term in steps does. No other checkpoint is a substitute for such a one.
func (r Retention) NamesByStep(id uint64) bool {
	for i, ids := range r.firsts {
		if r.limits.Durable.Terms[i].Steps != 0 && slices.Contains(ids, id) {
			return true
		}
	}
	return false
}

// Misses reports whether a checkpoint that the rule names by its step is lost, and has not been given up.
func (r Retention) Misses(id uint64) bool { return slices.Contains(r.lost, id) }

// Saves returns how many saved checkpoints stay, if the agents ask for so many. Fewer than the store log has count only once the job
// has made a call in this epoch, or is making one. Until then the agents may be there for an operator's command, without the job's flags.
func (c Policy) Saves(asked int, calling bool) int {
	if calling || c.Totals.Saved > 0 || len(c.Totals.Skips) > 0 {
		return asked
	}
	return max(asked, int(c.Next.Keep))
}

// LoggedRule returns what a later epoch could find to be the rule. A shorter one frees nothing until the store log has it.
func (c Policy) LoggedRule() retention.Rule {
	return retention.Stored(c.Stored.KeepRule).Union(retention.Stored(c.Pending.GetKeepRule()))
}

// Rule returns the store's rule for durable checkpoints.
func (c Catalog) Rule() retention.Rule { return retention.Stored(c.Next.KeepRule) }

// Keeping returns the entry that logs what is kept.
func Keeping(saved int, durable retention.Rule) *pb.Entry {
	return Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Keep_{Keep: &pb.Upkeep_Keep{Saved: uint32(saved), Durable: uint32(durable.Last), Rule: durable.String()}}})
}

// Retained keeps the last saved checkpoints, the durable ones that the rule names, and
// those that are pinned, owed, draining or chosen, or that end a round. One that is not whole is kept but
// not counted, and so is one that was passed over, and a rollback, which is no new work. Of those that were released,
// only the store's copies count as the last saved.
func (c Policy) Retained(limits Limits, whole Whole) Retention {
	limits.Saved, limits.Durable.Last = max(1, limits.Saved), max(1, limits.Durable.Last)
	r := Retention{Local: map[uint64]bool{}, limits: limits, reasons: make([]reasons, 0, len(c.Checkpoints))}
	counts := func(k *pb.Checkpoint) bool { return alive(k) && whole(k) && !k.SingleCopy() }
	r.firsts = c.namedBy(limits.Durable, whole)
	r.lost = c.lostBy(limits.Durable, whole)
	owed, saved, durable := c.owedBy(limits.Durable, whole), 0, 0
	calm, roundEnds := c.calm(), c.roundEnds(limits.Durable, whole)
	var carried, spared []uint64
	if c.cat().justRolledBack() && limits.Durable.Covers(c.cat().Rule()) {
		spared = c.Next.Spared
	}
	if limits.Tight {
		carried = c.Carried(whole)
	}
	source, rounds := c.cat().RollbackSource(), c.rounds()
	for _, k := range slices.Backward(c.Checkpoints) {
		id := k.Record.Id
		held := id > c.Released
		why := reasons{
			id: id, lastSaved: saved < limits.Saved && (held || k.InStore()) && !slices.Contains(carried, id),
			lastDurable: k.InStore() && durable < limits.Durable.Last,
			pinned:      c.cat().Pinned(id) || slices.Contains(limits.Pins, id),
			draining:    id == c.Drain.Id && (held || k.InStore()) || c.cat().Unlogged(k) || k == source, restoring: id == c.Run.GetChosen(),
			calm: slices.Contains(calm, id), endsRound: slices.Contains(roundEnds, id), verifying: slices.Contains(limits.Verifying, id),
			missed: !k.InStore() && slices.Contains(r.lost, id),
		}
		if (why.lastSaved || why.lastDurable) && (alive(k) && len(namesOf(k)) > 1 || k.Lost() && k.InStore() && !k.PassedOver) {
			for _, end := range rounds.before(k) {
				if end.InStore() {
					roundEnds = append(roundEnds, end.Record.Id)
				}
			}
		}
		stays := why != reasons{id: id} || r.Names(id)
		why.spared = !stays && slices.Contains(spared, id)
		stays = stays || why.spared
		if why.owed = slices.Contains(owed, id); why.owed && !stays {
			stays, r.Waiting = true, r.Waiting+1
		}
		// What is missing today may be back tomorrow, and then needs the rest of its copies.
		wanted := !k.Lost() || k.InStore() && held || why.pinned || why.missed || saved == 0 && !k.PassedOver
		if stays {
			r.reasons, r.Local[id] = append(r.reasons, why), wanted && ((why.lastSaved && !k.PassedOver || why.draining) && held || why.restoring || !Secure(k))
		} else {
			r.Collect = append(r.Collect, id)
		}
		if k.PassedOver {
			r.passedOver = append(r.passedOver, id)
		}
		if counts(k) && !IsRollback(k) {
			saved++
			if Secure(k) {
				durable++
			}
		}
	}
	return r
}

// InStore is Retained for one who has only the store, by the settings that its log has.
func (c Policy) InStore(whole Whole) Retention {
	return c.Retained(Limits{Saved: int(c.Next.Keep), Durable: c.cat().Rule()}, func(k *pb.Checkpoint) bool { return k.Durable() && whole(k) })
}

// alive reports whether the job may go on from k.
func alive(k *pb.Checkpoint) bool { return k.Saved() && !k.Lost() && !k.PassedOver }

// replaceRule is the only way in which the store's rule gets shorter.
func (c Policy) replaceRule(command *pb.Command, reach Reach) (*Change, error) {
	rule, err := retention.Parse(command.Rule)
	if err != nil {
		return nil, err
	} else if !rule.Covers(reach.Asked) {
		return nil, errcode.New(errcode.Invalid, "running agents ask for %v, which %v would cut short; start them with --keep-durable %[2]v first, or give this command when they have ended", reach.Asked, rule)
	}
	change := &Change{}
	change.add(Keeping(int(c.Next.Keep), rule), &pb.Event{Kind: "keep", Detail: "the store's rule is now " + rule.String()})
	whole := func(k *pb.Checkpoint) bool { return reach.Visible(k) && reach.Whole(k) }
	retained := func(saved int, rule retention.Rule) Retention {
		return c.Retained(Limits{Saved: saved, Durable: rule}, whole)
	}
	// One that stays only as one of the last saved may go at any moment, since the nodes may have newer ones.
	now, after, before := retained(int(c.Next.Keep), rule), retained(1, rule), retained(1, c.cat().Rule())
	var steps []int64
	for _, k := range c.Checkpoints {
		id := k.Record.Id
		goes := k.Durable() && slices.Contains(now.Collect, id)
		if goes && !reach.Leads { // a leader collects once the store log has the rule
			change.Entries = append(change.Entries, &pb.Entry{Op: &pb.Entry_Collect{Collect: id}})
		}
		if goes || before.Lasts(id) && !after.Lasts(id) {
			steps = append(steps, k.Record.Step)
		}
	}
	unseen := ""
	if !reach.Leads && slices.ContainsFunc(c.cat().Rule().Terms, func(t retention.Term) bool {
		return t.Steps != 0 && !rule.Covers(retention.Rule{Terms: []retention.Term{t}})
	}) {
		unseen = ". Any that still wait on the nodes' disks for the store would go too, and only running agents can name those"
	}
	if len(steps) > 0 && !command.Yes {
		return nil, errcode.New(errcode.Invalid, "nothing was changed, since %v would delete the checkpoints of steps %v; pin those that you need, and give --yes%s", rule, steps, unseen)
	} else if !rule.Covers(c.cat().Rule()) && !command.Yes {
		return nil, errcode.New(errcode.Invalid, "nothing was changed, since %v is shorter than the store's rule %v; it would delete no checkpoint now, so give --yes if you mean it%s", rule, c.cat().Rule(), unseen)
	}
	return change, nil
}
