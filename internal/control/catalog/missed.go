package catalog

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// keptMissed bounds the missed pins that stand, and those that are closed. One more stands for all that follow.
const keptMissed = 64

// neverSaved is the reason that an owed pin gives, if nothing else has become of it.
const neverSaved = pb.PinMissed + "its run or one of its agents ended before the checkpoint was saved"

// debts is the view of a catalog that judges the pins which the job owes.
type debts Catalog

func hasMiss(n *pb.Notices, m *pb.MissedPin) bool {
	return slices.ContainsFunc(n.GetMissed(), func(other *pb.MissedPin) bool {
		return sameCall(other, m) && other.Owed == m.Owed
	})
}

func sameCall(a, b *pb.MissedPin) bool { return a.Seq == b.Seq && a.Run == b.Run && a.RunId == b.RunId }

// MissedPins returns the pins that the job has missed or still owes, and has not made good, oldest first.
func (c Catalog) MissedPins() []*pb.MissedPin {
	return slices.DeleteFunc(slices.Clone(c.Next.MissedPins), debts(c).madeGood)
}

func (c debts) madeGood(m *pb.MissedPin) bool {
	return m.Closed || m.Owed && c.decided(m) || !m.More && slices.ContainsFunc(c.Checkpoints, func(k *pb.Checkpoint) bool {
		return c.pinsStep(k, m.Step) && !slices.Contains(m.Unlike, k.Record.Id)
	})
}

// decided reports whether another notice says that an owed call was saved, or why it was skipped.
func (c debts) decided(m *pb.MissedPin) bool {
	return c.savedPin(m) || slices.ContainsFunc(c.Next.MissedPins, func(other *pb.MissedPin) bool { return !other.Owed && sameCall(other, m) })
}

// MissUnstored reports whether the store log has yet to list m.
func (c Catalog) MissUnstored(m *pb.MissedPin) bool { return hasMiss(c.Unstored, m) }

// DebtUnstored reports whether the store log has yet to list the current run's pinned call seq, or the notice that stands for it.
func (c Catalog) DebtUnstored(seq uint64) bool {
	return slices.ContainsFunc(c.Unstored.GetMissed(), func(m *pb.MissedPin) bool { return m.More || m.Seq == seq && m.RunId == c.Run.GetId() })
}

func (c debts) pinsStep(k *pb.Checkpoint, step int64) bool {
	return k.Record.Step == step && alive(k) && Catalog(c).Pinned(k.Record.Id)
}

// ofThisRun reports whether the current run took k, or restored its state.
func (c debts) ofThisRun(k *pb.Checkpoint) bool {
	return k.Record.Run == c.Run.Origin || SameData(k, Catalog(c).Find(c.Run.Restored))
}

// Owe returns the entry that records a pinned call of the current run before it is saved, or nil if none is needed.
func (c Catalog) Owe(seq uint64, step int64) *pb.Entry {
	m := debts(c).newMiss(seq, step, neverSaved, true)
	if m == nil {
		return nil
	}
	// Most are soon saved, so they get more room than skips before one has to stand for good.
	return listMiss(m, c.MissedPins(), 2*keptMissed)
}

// OweStep has a claim owe a pin of which only the step is known. source stands for its run.
func OweStep(claim *pb.Ledger, source string, step int64) {
	listed := slices.ContainsFunc(claim.MissedPins, func(m *pb.MissedPin) bool { return m.Step == step && !m.Closed })
	AddNotices(claim, &pb.Notices{Missed: []*pb.MissedPin{{
		Before: ledger.BaseID(claim.Epoch) + 1, RunId: source, Seq: uint64(step), Step: step, Detail: neverSaved, Owed: true, Closed: listed,
	}}})
}

// Miss returns the entry that records a skipped pin of the current run, or nil if none is needed, and whether the skip is news.
func (c Catalog) Miss(o *pb.Outcome) (entry *pb.Entry, news bool) {
	m := debts(c).newMiss(o.Seq, o.Step, o.Skip.Detail, false)
	if m == nil {
		return nil, false
	}
	return listMiss(m, slices.DeleteFunc(c.MissedPins(), (*pb.MissedPin).GetOwed), keptMissed), true
}

// newMiss describes the current run's call seq, unless that is listed already or was saved.
func (c debts) newMiss(seq uint64, step int64, detail string, owed bool) *pb.MissedPin {
	m := &pb.MissedPin{Before: c.LastId + 1, RunId: c.Run.Id, Run: c.Run.Origin, Seq: seq, Step: step, Detail: detail, Owed: owed}
	if hasMiss(&pb.Notices{Missed: c.Next.MissedPins}, m) || c.savedPin(m) {
		return nil
	}
	for _, k := range c.Checkpoints {
		if c.pinsStep(k, m.Step) && !c.ofThisRun(k) {
			m.Unlike = append(m.Unlike, k.Record.Id)
		}
	}
	return m
}

// savedPin reports whether m's call was saved as a pin. An agent takes an old call whose outcome it never heard for skipped.
func (c debts) savedPin(m *pb.MissedPin) bool {
	return slices.ContainsFunc(c.Next.PinnedCalls, func(p *pb.PinnedCall) bool {
		beforeRun := p.Id < ledger.BaseID(ledger.EpochOfRun(m.Run))
		afterDebt := m.Owed && ledger.MaySpanEpochs(m.Before, p.Id)
		return p.Seq == m.Seq && p.RunId == m.RunId && !beforeRun && !afterDebt
	})
}

// listMiss returns the entry that adds m to those that stand, or nil if one of them stands for it already.
func listMiss(m *pb.MissedPin, standing []*pb.MissedPin, limit int) *pb.Entry {
	if len(standing) >= keptMissed && slices.ContainsFunc(standing, (*pb.MissedPin).GetMore) {
		return nil
	}
	if len(standing) >= limit {
		m.More, m.Owed, m.Detail = true, false, m.Detail+"; any later ones are too many to list, so this stands even if its step is pinned"
	}
	return &pb.Entry{Op: &pb.Entry_Notices{Notices: &pb.Notices{Missed: []*pb.MissedPin{m}}}}
}

// waiver returns the entry that gives up the missed pins, but for those that are still being saved.
func waiver(all, saving []*pb.MissedPin) *pb.Entry {
	missed := slices.DeleteFunc(slices.Clone(all), func(m *pb.MissedPin) bool { return m.Closed || slices.Contains(saving, m) })
	return Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Waive{Waive: &pb.Notices{Missed: missed}}})
}

// closeMissed closes some missed pins for good. They stay listed for a while, since nodes and records may bring them again.
func (c editor) closeMissed(which func(*pb.MissedPin) bool) {
	for i, m := range c.Next.MissedPins {
		if !m.Closed && which(m) {
			c.Next.MissedPins[i], c.NextChanged = proto.CloneOf(m), true
			c.Next.MissedPins[i].Closed, c.Next.MissedPins[i].Detail = true, ""
		}
	}
}

func (c editor) pruneMissed() {
	c.closeMissed(debts(c).madeGood)
	tooMany := len(c.Next.MissedPins) - 2*keptMissed
	c.Next.MissedPins = slices.DeleteFunc(c.Next.MissedPins, func(m *pb.MissedPin) bool {
		tooMany--
		return m.Before <= c.Next.ResetAt || tooMany >= 0 && m.Closed && mayForget(c, hasMiss, m)
	})
}
