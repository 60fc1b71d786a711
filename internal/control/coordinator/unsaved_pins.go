package coordinator

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/format/pb"
)

// A call with KEDGE_PIN returns only once a notice says that the job owes that pin. So whatever
// then becomes of the ranks, the agents or the leader, the pin is either saved or listed as missed.
// An allocation with other nodes learns only what the store log has, so the call's result says if that lacks the notice.
type debt int

const (
	debtUnknown debt = iota
	debtLogged
	debtOnNodes // every later epoch of these nodes will learn of it
	debtStored
)

// owePins must follow witnessNotices, whose verdict covers only what earlier steps logged here.
func (c *Coordinator) owePins() {
	witnessed := !c.cat.Unwitnessed || c.nodesKnow
	for _, a := range c.attempts {
		switch t := c.timelines[a.seq]; {
		case a.pin && t.debt == debtUnknown:
			if entry := c.cat.Owe(a.seq, a.step); entry != nil {
				c.log(entry)
			}
			t.debt, c.again = debtLogged, true
		case t.debt != debtLogged || !witnessed: // a verdict stands, so that all ranks get the same
		case c.cat.DebtUnstored(a.seq):
			t.debt = debtOnNodes
		default:
			t.debt = debtStored
		}
	}
}

// owedPins returns the seqs of the pinned calls whose debts are at one of these stages.
func (c *Coordinator) owedPins(stages ...debt) (seqs []uint64) {
	for _, a := range c.attempts {
		if slices.Contains(stages, c.timelines[a.seq].debt) {
			seqs = append(seqs, a.seq)
		}
	}
	return seqs
}

// unsavedPins returns the seqs of the current run's pinned calls that are still open. It counts a call that so many ranks have made.
func (c *Coordinator) unsavedPins(callers int) (seqs []uint64) {
	run := c.cat.Running()
	if run == nil {
		return nil
	}
	for _, k := range c.cat.Checkpoints {
		if r := k.Record; !k.Saved() && r.Pin && r.Run == run.Origin {
			seqs = append(seqs, r.Seq)
		}
	}
	for _, a := range c.attempts {
		if a.pin && a.skip == nil && a.captured >= callers && c.cat.Outcome(a.seq) == nil {
			seqs = append(seqs, a.seq)
		}
	}
	return seqs
}

// savingPin reports whether a pin that was taken before the time asked is still getting on.
func (c *Coordinator) savingPin(asked time.Time) bool {
	return c.still(c.saves, asked) < c.attemptDeadline() &&
		slices.ContainsFunc(c.unsavedPins(int(c.cat.Run.GetSize())), func(seq uint64) bool { return !c.timelines[seq].after(asked) })
}

// missedPins leaves out the owed ones that may yet be saved.
func (c *Coordinator) missedPins() []*pb.MissedPin {
	callers := 0
	if c.failed() {
		callers = int(c.cat.Run.Size)
	}
	open := c.unsavedPins(callers)
	return slices.DeleteFunc(c.cat.MissedPins(), func(m *pb.MissedPin) bool {
		return m.Owed && (!c.gathered() || m.Run == c.cat.Run.GetOrigin() && slices.Contains(open, m.Seq))
	})
}

// missesUntold reports whether the store lacks word of a missed pin, or this leader is too new to judge an owed one.
func (c *Coordinator) missesUntold() bool {
	return slices.ContainsFunc(c.missedPins(), c.cat.MissUnstored) || !c.gathered() && slices.ContainsFunc(c.cat.MissedPins(), (*pb.MissedPin).GetOwed)
}
