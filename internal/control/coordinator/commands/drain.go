package commands

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// drain answers with the newest checkpoint. If the command waits, that is once a look at the store has
// shown it and every pin there, and the store has word of the pins that were missed, and what the rule is owed.
func (d *Desk) drain(r *request) poll {
	asked, askedID, lastID, drainNewest := d.term.Now(), d.cat.LastId, d.cat.LastId, d.drainNewest(r)
	var pins, owed []uint64
	return func() *pb.Answer {
		answer := drainNewest()
		if answer == nil || answer.Error != "" || !r.command.Wait {
			return answer
		}
		if d.attempts.PinOpen(asked) {
			return d.awaitOpenPin(asked, answer)
		}
		// A job that goes on pinning must not keep the command waiting for ever.
		if pins == nil || d.runs.ConnectedRanks() == 0 {
			pins, owed, lastID = append([]uint64{}, d.cat.Next.Pins...), append(d.cat.Policy().Owed(d.copies.Whole), d.unlisted()...), d.cat.LastId
		}
		if d.cat.RollingBack() || slices.ContainsFunc(d.cat.Checkpoints, func(k *pb.Checkpoint) bool {
			return k.Record.Id <= lastID && d.undecided(k) && (k.Record.Id <= askedID || d.runs.ConnectedRanks() == 0)
		}) {
			return nil
		}
		newest := d.newestUpTo(lastID)
		if len(answer.Checkpoints) > 0 {
			switch drained := d.cat.Find(answer.Checkpoints[0].Id); {
			case newest == nil, drained.Record.Id >= newest.Record.Id, d.copies.Whole(newest) && newest.Record.Id > askedID && d.runs.ConnectedRanks() > 0:
				newest = drained
			case d.copies.Whole(newest) && r.draining != 0: // it has come within reach during the drain of an older one
				r.draining = 0
				d.term.StepAgain()
				return nil
			}
		}
		stranded, coming := d.strandedPins(r, pins, asked)
		var err error
		switch fate := d.fateOf(newest, asked); {
		case coming || fate == storeAwaits || d.mendsMonths(asked) || d.findsAgain() || d.attempts.MissesUntold() || slices.ContainsFunc(owed, func(id uint64) bool { return d.onItsWay(id, asked) }):
			return nil
		case len(stranded) > 0:
			err = errcode.New(errcode.Lost, "pinned checkpoints %v are not in the store, and no whole copy of them is in reach; "+
				"start agents on the nodes that saved them or put their files back, or give each up with `kedge unpin ID`", stranded)
		case fate == storeLacks && newest != nil:
			err = d.newestStranded(newest)
		default:
			return answer
		}
		refusal := failure(err)
		refusal.Checkpoints = answer.Checkpoints
		return refusal
	}
}

// awaitOpenPin gives no answer until the pin has stood still for the attempt deadline. A commit whose nodes have all died stays open for ever.
func (d *Desk) awaitOpenPin(asked time.Time, drained *pb.Answer) *pb.Answer {
	if slices.ContainsFunc(d.cat.Checkpoints, d.undecided) || d.term.Still(d.attempts.Progress(), asked) <= d.term.AttemptDeadline() {
		return nil
	}
	refusal := failure(errcode.New(errcode.Unreachable, "a call with KEDGE_PIN is not saved, and has made no progress for %v; "+
		"start the agents that are down (see `kedge status`), and try again", d.term.AttemptDeadline().Round(time.Second)))
	refusal.Checkpoints = drained.Checkpoints
	return refusal
}

// undecided reports whether k is a commit that waits for the store, and so is neither saved nor skipped, however long that takes.
// A lone one that is out of reach soon comes back or is skipped, and only then is its pin known to be missed.
func (d *Desk) undecided(k *pb.Checkpoint) bool {
	return k.ViaStore() && !d.confirmer.Visible(k) && d.cat.Drainable(k) && (d.copies.Whole(k) || k.StoreOnly() && !k.Saved())
}

// newestUpTo returns the last checkpoint up to id that the job has not left, whether or not it is whole.
func (d *Desk) newestUpTo(id uint64) *pb.Checkpoint {
	for _, k := range slices.Backward(d.cat.Checkpoints) {
		if k.Record.Id <= id && !k.PassedOver && d.confirmer.Visible(k) {
			return k
		}
	}
	return nil
}

func (d *Desk) newestStranded(k *pb.Checkpoint) error {
	holders := "the nodes that saved it"
	if d.fleet.AnyAbsent() {
		holders = fleet.Names(d.fleet.Absent())
	}
	return errcode.New(errcode.Unreachable, "checkpoint %d (step %d), the newest, is not in the store, and no whole copy of it is in reach; "+
		"%s may hold the rest, so start agents there, or give it up with `kedge rollback ID` (see `kedge list`)", k.Record.Id, k.Record.Step, holders)
}

// fate is whether the store has a checkpoint.
type fate int

const (
	storeHas fate = iota
	storeAwaits
	storeLacks
)

// fateOf judges k, which may be nil, for a command that was given at the time asked.
func (d *Desk) fateOf(k *pb.Checkpoint, asked time.Time) fate {
	switch {
	case catalog.Secure(k) && d.work.LookedAt(k, asked) && !d.confirmer.AwaitsRecord(k.Record.Id) && !d.cat.AwaitsMendingEntry(k):
		return storeHas
	case k != nil && (d.copies.Whole(k) || d.inspector.Searching([]*pb.Checkpoint{k}, asked) || d.copies.Whole(k)):
		return storeAwaits // the search may have found it at once
	case !k.Lost() && d.fleet.AwaitsNodes() && !d.fleet.WaitedSince(asked):
		return storeAwaits
	}
	return storeLacks
}

// unlisted returns the checkpoints that have a manifest, and so are owed no more, but that the store log has yet to list.
func (d *Desk) unlisted() (ids []uint64) {
	for _, k := range d.cat.Checkpoints {
		if k.InStore() && !k.Durable() && !k.Lost() {
			ids = append(ids, k.Record.Id)
		}
	}
	return ids
}

// onItsWay reports whether an owed checkpoint has yet to become durable, and still can. Its holders get the wait that a pin's do.
func (d *Desk) onItsWay(id uint64, asked time.Time) bool {
	k := d.cat.Find(id)
	awaited := d.fleet.AwaitsNodes() && !d.fleet.WaitedSince(asked)
	return k.InStore() && !k.Durable() || d.cat.Drainable(k) && (d.copies.Whole(k) || awaited) && slices.Contains(d.cat.Policy().Owed(d.copies.Whole), id)
}

// mendsMonths reports whether a checkpoint that the rule names by its step is being written again, or searched for as a lost pin is.
func (d *Desk) mendsMonths(asked time.Time) (busy bool) {
	for _, k := range d.cat.Checkpoints {
		switch {
		case !k.Lost() && len(k.Health.Bad) == 0:
		case d.copies.Whole(k):
			busy = busy || k.Durable() && d.collector.ReadsBack(k.Record.Id)
		case d.reporter.Info(k).GetOwed():
			busy = d.inspector.Searching([]*pb.Checkpoint{k}, asked) || busy
		}
	}
	return busy
}

// findsAgain reports whether the store log may still call a checkpoint lost that was only slow to read.
func (d *Desk) findsAgain() bool {
	found := func(logged *pb.DurableEntry) bool {
		if !logged.Lost {
			return false
		}
		k := d.cat.Find(logged.Id)
		return k != nil && !k.Lost() && !k.Health.NoManifest
	}
	return d.inspector.Rereading() || slices.ContainsFunc(d.cat.Stored.Durable, found) || slices.ContainsFunc(d.cat.Pending.GetDurable(), found)
}

// strandedPins returns those of pins that cannot reach the store, and whether any other has yet to.
func (d *Desk) strandedPins(r *request, pins []uint64, asked time.Time) (stranded []uint64, coming bool) {
	r.pinsFound = 0
	for _, id := range pins {
		if !d.cat.Pinned(id) {
			continue
		}
		switch k := d.cat.Find(id); d.fateOf(k, asked) {
		case storeHas:
			r.pinsFound++
			coming = coming || !slices.Contains(d.cat.Stored.Pins, id)
		case storeLacks:
			stranded = append(stranded, id)
		case storeAwaits:
			if coming = true; k != nil && d.copies.Whole(k) && !k.InStore() && !d.cat.Drainable(k) && d.runs.ConnectedRanks() == 0 {
				d.runs.EndCurrent() // it had fallen back from the pin
			}
		}
	}
	slices.Sort(stranded)
	return stranded, coming
}

// drainNewest makes the newest checkpoint durable, or a later one if the job goes on.
func (d *Desk) drainNewest(r *request) poll {
	asked := d.term.Now()
	return func() *pb.Answer {
		if r.draining == 0 && d.term.Still(d.attempts.Progress(), asked) < d.term.AttemptDeadline() && d.attempts.Finishing(asked) {
			return nil
		}
		reconsidering := d.inspector.Reconsidering(asked)
		k, passed := d.cat.Choose(d.copies.Whole)
		if k == nil { // so that the operator can choose it with no agents running
			k, _ = d.cat.History().Fork(d.copies.Whole)
		}
		switch {
		case r.draining != 0 && k != nil && d.cat.Stored.Floor >= r.draining:
			return d.describeOne(d.cat.Stored.Floor)
		case reconsidering, len(passed) > 0 && d.fleet.WorthWaiting(passed[0], k, asked):
			return nil
		case k == nil && d.cat.Next.Job == "":
			return failure(errcode.New(errcode.Invalid, "there is nothing to drain: the job has not saved a checkpoint"))
		case k == nil:
			return failure(d.restores.NothingToRestore(passed))
		case k.Durable():
			return d.describeOne(k.Record.Id)
		}
		if !k.InStore() && !d.cat.Drainable(k) && d.runs.ConnectedRanks() == 0 {
			d.runs.EndCurrent()
		}
		if target := d.cat.Find(r.draining); target == nil || !target.InStore() && (!d.cat.Drainable(target) || !d.copies.Whole(target)) {
			r.draining = k.Record.Id
			d.term.StepAgain()
		} else if !r.command.Wait {
			return d.describeOne(r.draining)
		}
		return nil
	}
}
