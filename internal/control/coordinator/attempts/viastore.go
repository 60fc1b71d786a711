package attempts

import (
	"slices"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/fitness"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

// needsStore reports whether only the store can be a's second domain: there is no other, no other can be reached, or some
// bundle has all of its copies, but one is lent, and its node can find no peer to stand in.
//
// While the agents are all in one domain, the store is the second. A checkpoint is then
// committed on its owners' copies alone, drained, and saved with its manifest. No rank
// hears of it until it is durable. One goes at a time, and later calls stay open meanwhile.
func (at *Attempts) needsStore(a *Attempt) bool {
	return at.roles.OneDomain() || a.times.storeOnly || at.lossy() || at.trickles(a) || at.walledIn(a) || slices.ContainsFunc(a.pieces, func(p Piece) bool {
		return p.Stranded && p.Bundle != nil && !at.copies.Safe(p.Node, p.Bundle) && at.copies.RedundantWith(p.Bundle, p.Node, true)
	})
}

// lossy reports whether the store should race the copies, since those may take very long.
func (at *Attempts) lossy() bool { return at.roles.OnlyLossyLinks() && at.term.StoreError() == "" }

// trickles reports whether a has waited for half of --attempt-deadline for the copies of a node that loses packets. Those
// move just enough never to be given up. The store may be on another network, so it then races them.
func (at *Attempts) trickles(a *Attempt) bool {
	if at.term.StoreError() != "" || at.term.Since(a.times.called) <= at.term.ConfiguredDeadline()/2 {
		return false
	}
	return slices.ContainsFunc(at.unsent(a), func(p Piece) bool {
		return at.fleet.Standing(p.Node).Sick.GetCause() == pb.Ailment_LOSS || fitness.Afflicted(p.Node.Up().GetReport().GetPaths())
	})
}

// walledIn reports whether a's bundles have stood still for half of --attempt-deadline without reaching another domain, whose nodes may
// answer the leader and nobody else. Unless that is so for most, their own nodes get the blame first, since spares may replace those.
func (at *Attempts) walledIn(a *Attempt) bool {
	if at.term.StoreError() != "" || min(at.term.Since(a.times.stirred), at.term.Since(a.times.drained)) <= at.term.ConfiguredDeadline()/2 || !at.Held(a) {
		return false
	}
	short := at.unsent(a)
	// A verdict outlasts the count, which a sick leader takes along as it yields.
	blameless := func(p Piece) bool { return p.Node.Lateness() < fitness.LateLimit && !at.fleet.Sick(p.Node) }
	return 2*len(short) > len(a.pieces) || len(short) > 0 && !slices.ContainsFunc(short, blameless)
}

// unsent returns a's sealed pieces that have yet to reach enough domains.
func (at *Attempts) unsent(a *Attempt) []Piece {
	return slices.DeleteFunc(slices.Clone(a.pieces), func(p Piece) bool { return p.Bundle == nil || at.copies.RedundantWith(p.Bundle, p.Node, true) })
}

func (at *Attempts) whyViaStore(a *Attempt) string {
	if at.roles.NoRoomForPartners() {
		return "with no room for a second copy"
	} else if at.roles.OneDomain() {
		return "with agents in one domain"
	} else if at.lossy() {
		return "while the other domains lose packets"
	} else if at.trickles(a) {
		return "while the copies lose packets"
	} else if at.walledIn(a) {
		return "while no other domain takes copies"
	}
	return "with a sick disk that no other node can stand in for"
}

// Stranded reports whether k waits for the store because some of its copies are lent.
func (at *Attempts) Stranded(k *pb.Checkpoint) bool {
	t := at.timelines[k.Record.Seq]
	return k.StoreOnly() && !k.Saved() && t != nil && t.stranded && k.Record.Run == at.cat.Run.GetOrigin()
}

// rescued reports whether a commit that was stranded has since got onto enough disks.
func (at *Attempts) rescued(k *pb.Checkpoint) bool {
	return at.Stranded(k) && !slices.ContainsFunc(k.Record.Bundles, func(b *pb.Bundle) bool { return !at.copies.Safe(at.fleet.Named(b.Holders[0]), b) })
}

// Held reports whether every rank's shard of a is in a bundle that a live node holds.
func (at *Attempts) Held(a *Attempt) bool {
	count := 0
	for _, p := range a.pieces {
		if p.Bundle != nil && len(at.copies.Holders(p.Bundle)) > 0 {
			count += ranks.Count(p.Bundle.Ranks)
		}
	}
	return count >= int(at.cat.Run.Size)
}

// StoreBusy reports whether an earlier commit has yet to be saved.
func (at *Attempts) StoreBusy() bool {
	return slices.ContainsFunc(at.cat.Checkpoints, func(k *pb.Checkpoint) bool { return !k.Saved() || catalog.AwaitsLedger(k) && at.copies.Whole(k) })
}

// overtakenInQueue returns a skip if a waits for the store with a later call ready behind it.
func (at *Attempts) overtakenInQueue(a *Attempt, later []*Attempt) *pb.Skip {
	switch {
	case a.pin || !at.needsStore(a):
		return nil
	case slices.ContainsFunc(later, at.answersStop):
		return madeWay()
	case a.required || !at.StoreBusy() || !slices.ContainsFunc(later, func(b *Attempt) bool { return b.skip == nil && at.Held(b) }):
		return nil
	}
	return &pb.Skip{Cause: "store", Detail: at.whyViaStore(a) + ", a checkpoint is saved once it is in the store, " +
		"and the store was still taking an earlier one; checkpoint less often"}
}

// answersStop reports whether a is ready, and may be the last checkpoint of a run that was told to stop.
// Every rank has made its call, so none waits for an earlier one.
func (at *Attempts) answersStop(a *Attempt) bool {
	return at.cat.Run.Stop && a.skip == nil && (a.required || at.runs.ConnectedRanks() == 0) && at.Held(a) && at.discontinued(at.cat.Run, a) == nil
}

// holdsUpStop reports whether k and the last checkpoint would take more than the one and a half drains that a deadline allows.
func (at *Attempts) holdsUpStop(k *pb.Checkpoint) bool {
	if !slices.ContainsFunc(at.attempts, at.answersStop) || k.Record.Pin || at.work.MustDrain(k.Record.Id) || !at.work.MayOvertake() {
		return false
	}
	done, all := at.work.DrainedBytes(k)
	return done < all/2
}

func madeWay() *pb.Skip {
	return &pb.Skip{Cause: "store", Detail: "the job is stopping, and its last checkpoint goes to the store in place of this one"}
}

// routeViaStore is given the oldest commit that is not saved. It sends it through the store
// if it has no other way, and takes back a lone one that cannot get there or need not.
func (at *Attempts) routeViaStore(k *pb.Checkpoint) {
	if at.oldestUnsaved != k {
		at.oldestUnsaved, at.unsavedSince = k, at.term.Now()
	}
	var skip *pb.Skip
	switch next := at.cat.Find(k.Record.Id + 1); {
	// A domain whose disks are full can keep no record, and so is as good as none.
	case !k.ViaStore() && (at.roles.OneDomain() || k.Version <= at.confirmer.Confirmed() && at.term.Since(at.unsavedSince) > 2*at.fleet.ReconnectTime()):
		at.term.Log(&pb.Entry{Op: &pb.Entry_ViaStore_{ViaStore: &pb.Entry_ViaStore{Id: k.Record.Id}}})
	case !k.StoreOnly() || catalog.IsRollback(k):
	case at.rescued(k): // its record goes to the record holders after all
		at.term.Log(&pb.Entry{Op: &pb.Entry_ViaStore_{ViaStore: &pb.Entry_ViaStore{Id: k.Record.Id}}})
		at.term.StepAgain()
	case !at.copies.Whole(k) && at.fleet.Gathered() && at.term.Since(at.fleet.LastLoss()) > at.fleet.ReconnectTime():
		skip = &pb.Skip{Cause: "store", Detail: "the only copy of a part of the checkpoint was lost before it reached the store"}
	case next != nil && !k.Record.Pin && at.confirmer.Recorded(next):
		skip = &pb.Skip{Cause: "store", Detail: "a later checkpoint was saved in two domains before this one reached the store"}
	case at.holdsUpStop(k):
		skip = madeWay()
		at.work.NoteOvertaken()
	}
	if skip != nil {
		at.announceSkip(&pb.Outcome{Seq: k.Record.Seq, Step: k.Record.Step, Skip: skip.Of(k.Record.Pin)}, k.Record.Pin)
		at.term.Log(&pb.Entry{Op: &pb.Entry_Abandon_{Abandon: &pb.Entry_Abandon{Id: k.Record.Id, Skip: skip.Of(k.Record.Pin)}}})
		at.term.StepAgain()
	}
}

// followStoreSave counts the drain of a checkpoint that is saved through the store, or that a rollback waits for, as a save.
func (at *Attempts) followStoreSave() {
	if k := at.cat.Find(at.cat.Drain.Id); k != nil && (k.ViaStore() && !k.Saved() || k == at.cat.RollbackSource()) {
		creditDrain(at, at.work.DrainMoved())
	}
}
