package coordinator

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
)

// drain answers with the newest checkpoint. If the command waits, that is once the store has it, every pin,
// word of those that were missed, and what the rule is owed.
func (c *Coordinator) drain(r *request) poll {
	asked, newest := c.now, c.drainNewest(r)
	var pins, owed []uint64
	return func() *pb.Answer {
		answer := newest()
		if answer == nil || answer.Error != "" || !r.command.Wait {
			return answer
		}
		// A job that goes on pinning must not keep the command waiting for ever.
		if pins == nil || c.connectedRanks() == 0 {
			pins, owed = append([]uint64{}, c.cat.Next.Pins...), c.cat.Owed(c.whole)
		}
		stranded, coming := c.strandedPins(pins, asked)
		if coming || len(c.cat.Unstored.GetMissed()) > 0 || slices.ContainsFunc(owed, c.onItsWay) {
			return nil
		} else if len(stranded) == 0 {
			return answer
		}
		refusal := failure(errcode.New(errcode.Lost, "pinned checkpoints %v are not in the store, and no whole copy of them is in reach; "+
			"start agents on the nodes that saved them, or give each up with `kedge unpin ID`", stranded))
		refusal.Checkpoints = answer.Checkpoints
		return refusal
	}
}

// onItsWay reports whether an owed checkpoint has yet to become durable, and still can.
func (c *Coordinator) onItsWay(id uint64) bool {
	k := c.cat.Find(id)
	return k.GetManifest() && !k.Durable || c.cat.Drainable(k) && c.whole(k) && slices.Contains(c.cat.Owed(c.whole), id)
}

// strandedPins returns those of pins that cannot reach the store, and whether any other has yet to.
func (c *Coordinator) strandedPins(pins []uint64, asked time.Time) (stranded []uint64, coming bool) {
	for _, id := range pins {
		switch k := c.cat.Find(id); {
		case !c.cat.Pinned(id) || k.GetDurable():
		case k.GetManifest():
			coming = true
		case k != nil && c.whole(k):
			if coming = true; !c.cat.Drainable(k) && c.connectedRanks() == 0 {
				c.endCurrentRun() // it had fallen back from the pin
			}
		case !k.GetLost() && c.awaitsNodes() && !c.waitedSince(asked):
			coming = true
		default:
			stranded = append(stranded, id)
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
		k, passed := c.cat.Choose(c.whole)
		switch {
		case r.draining != 0 && k != nil && c.newestDurable() >= r.draining:
			return c.describeOne(c.newestDurable())
		case len(passed) > 0 && c.worthWaiting(passed[0], k, asked):
			return nil
		case k == nil && c.cat.Next.Job == "":
			return failure(errcode.New(errcode.Invalid, "there is nothing to drain: the job has not saved a checkpoint"))
		case k == nil:
			return failure(c.nothingToRestore(passed))
		case k.Durable:
			return c.describeOne(k.Record.Id)
		}
		if !k.Manifest && !c.cat.Drainable(k) && c.connectedRanks() == 0 {
			c.endCurrentRun()
		}
		if target := c.cat.Find(r.draining); target == nil || !target.Manifest && (!c.cat.Drainable(target) || !c.whole(target)) {
			r.draining, c.again = k.Record.Id, true
		} else if !r.command.Wait {
			return c.describeOne(r.draining)
		}
		return nil
	}
}

func (c *Coordinator) newestDurable() uint64 { return c.cat.Stored.Floor }
