package attempts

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
	DebtOnNodes // every later epoch of these nodes will learn of it
	DebtStored
)

// OwePins must follow WitnessNotices, whose verdict covers only what earlier steps logged here.
func (at *Attempts) OwePins() {
	witnessed := !at.cat.Unwitnessed || at.confirmer.NodesKnow()
	for _, a := range at.attempts {
		switch t := a.times; {
		case a.pin && t.debt == debtUnknown:
			if entry := at.cat.Owe(a.seq, a.step); entry != nil {
				at.term.Log(entry)
			}
			t.debt = debtLogged
			at.term.StepAgain()
		case t.debt != debtLogged || !witnessed: // a verdict stands, so that all ranks get the same
		case at.cat.DebtUnstored(a.seq):
			t.debt = DebtOnNodes
		default:
			t.debt = DebtStored
		}
	}
}

// OwedPins returns the seqs of the pinned calls whose debts are at one of these stages.
func (at *Attempts) OwedPins(stages ...debt) (seqs []uint64) {
	for _, a := range at.attempts {
		if slices.Contains(stages, a.times.debt) {
			seqs = append(seqs, a.seq)
		}
	}
	return seqs
}

// unsavedPins returns the seqs of the current run's pinned calls that are still open. It counts a call that so many ranks have made.
func (at *Attempts) unsavedPins(callers int) (seqs []uint64) {
	run := at.cat.Running()
	if run == nil {
		return nil
	}
	for _, k := range at.cat.Checkpoints {
		if r := k.Record; !k.Saved() && r.Pin && r.Run == run.Origin {
			seqs = append(seqs, r.Seq)
		}
	}
	for _, a := range at.attempts {
		if a.pin && a.skip == nil && a.captured >= callers && at.cat.Outcome(a.seq) == nil {
			seqs = append(seqs, a.seq)
		}
	}
	return seqs
}

// SavingPin reports whether a pin that was taken before the time asked is still getting on.
func (at *Attempts) SavingPin(asked time.Time) bool {
	return at.term.Still(at.saves, asked) < at.term.AttemptDeadline() &&
		slices.ContainsFunc(at.unsavedPins(int(at.cat.Run.GetSize())), func(seq uint64) bool { return !at.timelines[seq].after(asked) })
}

// openPins returns the seqs of the pinned calls that may yet be saved.
func (at *Attempts) openPins() []uint64 {
	if at.runs.Failed() {
		return at.unsavedPins(int(at.cat.Run.Size))
	}
	return at.unsavedPins(0)
}

// PinOpen reports whether a pin that was taken before the time asked is neither saved nor listed as missed.
func (at *Attempts) PinOpen(asked time.Time) bool {
	return slices.ContainsFunc(at.openPins(), func(seq uint64) bool { return !at.timelines[seq].after(asked) })
}

// SavingPins returns the owed pins that may yet be saved.
func (at *Attempts) SavingPins() []*pb.MissedPin {
	open := at.openPins()
	return slices.DeleteFunc(at.cat.MissedPins(), func(m *pb.MissedPin) bool {
		return !m.Owed || at.fleet.Gathered() && (m.Run != at.cat.Run.GetOrigin() || !slices.Contains(open, m.Seq))
	})
}

// MissedPins leaves those out.
func (at *Attempts) MissedPins() []*pb.MissedPin {
	saving := at.SavingPins()
	return slices.DeleteFunc(at.cat.MissedPins(), func(m *pb.MissedPin) bool { return slices.Contains(saving, m) })
}

// MissesUntold reports whether the store lacks word of a missed pin, or this leader is too new to judge an owed one.
func (at *Attempts) MissesUntold() bool {
	return slices.ContainsFunc(at.MissedPins(), at.cat.MissUnstored) || !at.fleet.Gathered() && slices.ContainsFunc(at.cat.MissedPins(), (*pb.MissedPin).GetOwed)
}
