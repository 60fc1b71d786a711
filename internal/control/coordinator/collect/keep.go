package collect

import (
	"fmt"
	"slices"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/retention"
)

// rule returns what to keep in the store. Agents only add to the store's rule,
// or one start without the flag would delete a week of checkpoints.
func (co *Collector) rule() retention.Rule {
	rule := co.cat.Rule().Union(co.fleet.AskedRule())
	if co.cat.Next.KeepRule == "" {
		// Release 0.1.0 logged no rule, so what it kept has to tell. Only the pins before all the rest are surely no part of it.
		kept := 0
		for _, d := range co.cat.Stored.Durable {
			if co.cat.Inherited(d.Id) && (kept > 0 || !co.cat.Pinned(d.Id)) {
				kept++
			}
		}
		rule.Last = max(rule.Last, kept)
	}
	return rule
}

// extendRule logs what the agents add to the store's rule, and says once if they ask for less.
func (co *Collector) extendRule() {
	if !co.fleet.Gathered() {
		return
	}
	rule, saves := co.rule(), co.cat.Policy().Saves(co.fleet.Keep(), len(co.attempts.Open()) > 0)
	if int(co.cat.Next.Keep) != saves || !co.cat.Rule().Covers(rule) {
		co.term.Log(catalog.Keeping(saves, rule))
	}
	if !co.toldLonger && !co.fleet.AskedRule().Covers(rule) {
		co.toldLonger = true
		co.term.Event(&pb.Event{Kind: "keep", Detail: fmt.Sprintf("the store's rule %v holds, though the agents ask for %v; `kedge keep %[2]v --yes` shortens it", rule, co.fleet.AskedRule())})
	}
}

func (co *Collector) retention(verifying []uint64) catalog.Retention {
	policy := co.cat.Policy()
	saves := policy.Saves(co.fleet.Keep(), len(co.attempts.Open()) > 0)
	limits := catalog.Limits{Saved: saves, Durable: co.rule().Union(policy.LoggedRule()), Pins: policy.PinsInDoubt(), Tight: co.tight, Verifying: verifying}
	return policy.Retained(limits, func(k *pb.Checkpoint) bool {
		return co.copies.Whole(k) && !co.cat.Withheld(k.Record.Id) && (k.Durable() || co.confirmer.Recorded(k))
	})
}

// holdClean pins the last clean checkpoint, and those that records hold or notices name, before retention can collect them.
func (co *Collector) holdClean() {
	for id := co.cat.UnlistedPin(); id != 0; id = co.cat.UnlistedPin() {
		co.term.Log(&pb.Entry{Op: &pb.Entry_Pin{Pin: id}})
	}
	for change := co.cat.PinHeld(); change != nil; change = co.cat.PinHeld() {
		co.term.Apply(change)
	}
	for change := co.cat.PinLeft(co.copies.Whole); change != nil; change = co.cat.PinLeft(co.copies.Whole) {
		co.term.Apply(change)
	}
	if change := co.cat.History().PinForeign(co.copies.Whole); change != nil {
		co.term.Apply(change)
	}
	for change := co.cat.HoldClean(); change != nil; change = co.cat.HoldClean() {
		co.term.Apply(change)
	}
}

// Explain adds to info why k is kept, and what has gone wrong in it.
func (co *Collector) Explain(k *pb.Checkpoint, info *pb.CheckpointInfo) {
	info.KeptFor, info.BlowUps = co.kept.Why(k.Record.Id), co.cat.BlowUps(k.Record)
	info.Pinned = info.Pinned && !co.cat.Policy().PinUnrecorded(k.Record.Id)
	if i := slices.Index(info.KeptFor, "pinned"); i >= 0 && !info.Pinned {
		info.KeptFor[i], info.PinNote = "until a command has taken effect", ""
	}
	if co.gate.waits(k.Record.Id) { // it is durable, and its copies are on their way out
		info.BundlesShort = 0
	}
	if len(info.KeptFor) == 0 {
		info.KeptFor = []string{"until the nodes have reported"}
	}
	givenUp := !co.copies.Whole(k) && slices.Contains(co.cat.Next.GivenUp, k.Record.Id)
	info.Owed = !k.Durable() && co.kept.Owes(k.Record.Id) && !givenUp || co.kept.Misses(k.Record.Id) && !givenUp
}

// Waiting implements attempts.Room.
func (co *Collector) Waiting() int { return co.kept.Waiting }

// BoundForStore reports whether a checkpoint must become durable even if a newer one does.
func (co *Collector) BoundForStore(id uint64) bool {
	return co.Pinned(id) || co.kept.Owes(id) || co.kept.Names(id)
}

// ReadsBack reports whether the nodes' last copies of a checkpoint go only once its files in the store have been read whole.
func (co *Collector) ReadsBack(id uint64) bool { return co.Pinned(id) || co.kept.NamesByStep(id) }

// Irreplaceable reports whether the next save is no substitute for k: the rule wants it, or it has outlived one save and will outlive the next.
func (co *Collector) Irreplaceable(k *pb.Checkpoint) bool {
	id := k.Record.Id
	return co.kept.Owes(id) || co.kept.Names(id) && !catalog.Secure(k) || co.lasting[callOf(k)] && id < co.runs.NewestSaved().GetId()
}
