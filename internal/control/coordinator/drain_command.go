package coordinator

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

// drain answers with the newest checkpoint. If the command waits, that is once a look at the store has
// shown it and every pin there, and the store has word of the pins that were missed, and what the rule is owed.
func (c *Coordinator) drain(r *request) poll {
	asked, askedID, lastID, drainNewest := c.now, c.cat.LastId, c.cat.LastId, c.drainNewest(r)
	var pins, owed []uint64
	return func() *pb.Answer {
		answer := drainNewest()
		if answer == nil || answer.Error != "" || !r.command.Wait {
			return answer
		}
		// A job that goes on pinning must not keep the command waiting for ever.
		if pins == nil || c.connectedRanks() == 0 {
			pins, owed, lastID = append([]uint64{}, c.cat.Next.Pins...), append(c.cat.Owed(c.whole), c.unlisted()...), c.cat.LastId
		}
		// A commit that waits for the store is neither saved nor skipped, however long the store takes.
		if c.cat.RollingBack() || slices.ContainsFunc(c.cat.Checkpoints, func(k *pb.Checkpoint) bool {
			return k.Record.Id <= lastID && k.ViaStore() && !c.visible(k) && c.cat.Drainable(k) && c.whole(k) && (k.Record.Id <= askedID || c.connectedRanks() == 0)
		}) {
			return nil
		}
		newest := c.newestUpTo(lastID)
		if len(answer.Checkpoints) > 0 {
			switch drained := c.cat.Find(answer.Checkpoints[0].Id); {
			case newest == nil, drained.Record.Id >= newest.Record.Id, c.whole(newest) && newest.Record.Id > askedID && c.connectedRanks() > 0:
				newest = drained
			case c.whole(newest) && r.draining != 0: // it has come within reach during the drain of an older one
				r.draining, c.again = 0, true
				return nil
			}
		}
		stranded, coming := c.strandedPins(pins, asked)
		var err error
		switch fate := c.fateOf(newest, asked); {
		case coming || fate == storeAwaits || c.missesUntold() || slices.ContainsFunc(owed, c.onItsWay):
			return nil
		case len(stranded) > 0:
			err = errcode.New(errcode.Lost, "pinned checkpoints %v are not in the store, and no whole copy of them is in reach; "+
				"start agents on the nodes that saved them or put their files back, or give each up with `kedge unpin ID`", stranded)
		case fate == storeLacks && newest != nil:
			err = c.newestStranded(newest)
		default:
			return answer
		}
		refusal := failure(err)
		refusal.Checkpoints = answer.Checkpoints
		return refusal
	}
}

// newestUpTo returns the last checkpoint up to id that the job has not left, whether or not it is whole.
func (c *Coordinator) newestUpTo(id uint64) *pb.Checkpoint {
	for _, k := range slices.Backward(c.cat.Checkpoints) {
		if k.Record.Id <= id && !k.PassedOver && c.visible(k) {
			return k
		}
	}
	return nil
}

func (c *Coordinator) newestStranded(k *pb.Checkpoint) error {
	holders := "the nodes that saved it"
	if c.anyAbsent() {
		holders = names(c.absentNodes())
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
func (c *Coordinator) fateOf(k *pb.Checkpoint, asked time.Time) fate {
	switch {
	case catalog.Secure(k) && c.lookedAt(k, asked) && !c.awaitsRecord(k.Record.Id) && !c.cat.AwaitsMendingEntry(k):
		return storeHas
	case k != nil && (c.whole(k) || c.searching([]*pb.Checkpoint{k}, asked) || c.whole(k)):
		return storeAwaits // the search may have found it at once
	case !k.Lost() && c.awaitsNodes() && !c.waitedSince(asked):
		return storeAwaits
	}
	return storeLacks
}

// unlisted returns the checkpoints that have a manifest, and so are owed no more, but that the store log has yet to list.
func (c *Coordinator) unlisted() (ids []uint64) {
	for _, k := range c.cat.Checkpoints {
		if k.InStore() && !k.Durable() && !k.Lost() {
			ids = append(ids, k.Record.Id)
		}
	}
	return ids
}

// onItsWay reports whether an owed checkpoint has yet to become durable, and still can.
func (c *Coordinator) onItsWay(id uint64) bool {
	k := c.cat.Find(id)
	return k.InStore() && !k.Durable() || c.cat.Drainable(k) && c.whole(k) && slices.Contains(c.cat.Owed(c.whole), id)
}

// strandedPins returns those of pins that cannot reach the store, and whether any other has yet to.
func (c *Coordinator) strandedPins(pins []uint64, asked time.Time) (stranded []uint64, coming bool) {
	for _, id := range pins {
		if !c.cat.Pinned(id) {
			continue
		}
		switch k := c.cat.Find(id); c.fateOf(k, asked) {
		case storeHas:
		case storeLacks:
			stranded = append(stranded, id)
		case storeAwaits:
			if coming = true; k != nil && c.whole(k) && !k.InStore() && !c.cat.Drainable(k) && c.connectedRanks() == 0 {
				c.endCurrentRun() // it had fallen back from the pin
			}
		}
	}
	slices.Sort(stranded)
	return stranded, coming
}

// drainNewest makes the newest checkpoint durable, or a later one if the job goes on.
func (c *Coordinator) drainNewest(r *request) poll {
	asked := c.now
	return func() *pb.Answer {
		if r.draining == 0 && c.still(c.saves, asked) < c.attemptDeadline() && c.finishing(asked) {
			return nil
		}
		reconsidering := c.reconsidering(asked)
		k, passed := c.cat.Choose(c.whole)
		if k == nil { // so that the operator can choose it with no agents running
			k, _ = c.cat.Fork(c.whole)
		}
		switch {
		case r.draining != 0 && k != nil && c.newestDurable() >= r.draining:
			return c.describeOne(c.newestDurable())
		case reconsidering, len(passed) > 0 && c.worthWaiting(passed[0], k, asked):
			return nil
		case k == nil && c.cat.Next.Job == "":
			return failure(errcode.New(errcode.Invalid, "there is nothing to drain: the job has not saved a checkpoint"))
		case k == nil:
			return failure(c.nothingToRestore(passed))
		case k.Durable():
			return c.describeOne(k.Record.Id)
		}
		if !k.InStore() && !c.cat.Drainable(k) && c.connectedRanks() == 0 {
			c.endCurrentRun()
		}
		if target := c.cat.Find(r.draining); target == nil || !target.InStore() && (!c.cat.Drainable(target) || !c.whole(target)) {
			r.draining, c.again = k.Record.Id, true
		} else if !r.command.Wait {
			return c.describeOne(r.draining)
		}
		return nil
	}
}

func (c *Coordinator) newestDurable() uint64 { return c.cat.Stored.Floor }
