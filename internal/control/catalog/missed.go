package catalog

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
)

// keptMissed bounds the missed pins that stand, and those that are closed. One more stands for all that follow.
const keptMissed = 64

func hasMiss(n *pb.Notices, m *pb.MissedPin) bool {
	return slices.ContainsFunc(n.GetMissed(), func(other *pb.MissedPin) bool {
		return other.RunId == m.RunId && other.Run == m.Run && other.Seq == m.Seq
	})
}

// MissedPins returns the pins that the job has missed and not made good, oldest first.
func (c Catalog) MissedPins() []*pb.MissedPin {
	return slices.DeleteFunc(slices.Clone(c.Next.MissedPins), c.madeGood)
}

func (c Catalog) madeGood(m *pb.MissedPin) bool {
	return m.Closed || !m.More && slices.ContainsFunc(c.Checkpoints, func(k *pb.Checkpoint) bool {
		return c.pinsStep(k, m.Step) && !slices.Contains(m.Unlike, k.Record.Id)
	})
}

func (c Catalog) pinsStep(k *pb.Checkpoint, step int64) bool {
	return k.Record.Step == step && alive(k) && c.Pinned(k.Record.Id)
}

// ofThisRun reports whether the current run took k, or restored its state.
func (c Catalog) ofThisRun(k *pb.Checkpoint) bool {
	restored := c.Find(c.Run.Restored).GetRecord()
	return k.Record.Run == c.Run.Origin || restored != nil && k.Record.RunId == restored.RunId && k.Record.Seq == restored.Seq
}

// Miss returns the entry that records a skipped pin of the current run, or nil if none is needed, and whether the skip is news.
func (c Catalog) Miss(o *pb.Outcome) (entry *pb.Entry, news bool) {
	m := &pb.MissedPin{Before: c.LastId + 1, RunId: c.Run.Id, Run: c.Run.Origin, Seq: o.Seq, Step: o.Step, Detail: o.Skip.Detail}
	if hasMiss(&pb.Notices{Missed: c.Next.MissedPins}, m) || c.savedPin(o.Seq) {
		return nil, false
	}
	for _, k := range c.Checkpoints {
		if c.pinsStep(k, m.Step) && !c.ofThisRun(k) {
			m.Unlike = append(m.Unlike, k.Record.Id)
		}
	}
	return c.listMiss(m), true
}

// savedPin reports whether the current run's call seq was saved as a pin. A new agent takes any old call that it does not know of for skipped.
func (c Catalog) savedPin(seq uint64) bool {
	return slices.ContainsFunc(c.Next.PinnedCalls, func(p *pb.PinnedCall) bool {
		return p.RunId == c.Run.Id && p.Seq == seq && EpochOf(p.Id) >= EpochOf(c.Run.Origin)
	})
}

// listMiss returns the entry that adds m to the list, or nil if one that stands for it is there already.
func (c Catalog) listMiss(m *pb.MissedPin) *pb.Entry {
	if standing := c.MissedPins(); len(standing) >= keptMissed {
		if slices.ContainsFunc(standing, (*pb.MissedPin).GetMore) {
			return nil
		}
		m.More, m.Detail = true, m.Detail+"; any later ones are too many to list, so this stands even if its step is pinned"
	}
	return &pb.Entry{Op: &pb.Entry_Notices{Notices: &pb.Notices{Missed: []*pb.MissedPin{m}}}}
}

// MissUnheard returns the entry that records a pin of which no agent heard, or nil if its step is pinned or listed already.
func (c Catalog) MissUnheard(step int64, detail string) *pb.Entry {
	m := &pb.MissedPin{Before: c.LastId + 1, RunId: "unheard", Seq: c.Epoch()*epochSpan + c.Version, Step: step, Detail: detail}
	if c.madeGood(m) || slices.ContainsFunc(c.MissedPins(), func(other *pb.MissedPin) bool { return other.Step == step }) {
		return nil
	}
	return c.listMiss(m)
}

// closeMissed closes some missed pins for good. They stay listed for a while, since nodes and records may bring them again.
func (c Catalog) closeMissed(which func(*pb.MissedPin) bool) {
	for i, m := range c.Next.MissedPins {
		if !m.Closed && which(m) {
			c.Next.MissedPins[i], c.NextChanged = proto.CloneOf(m), true
			c.Next.MissedPins[i].Closed = true
		}
	}
}

func (c Catalog) pruneMissed() {
	c.closeMissed(c.madeGood)
	tooMany := len(c.Next.MissedPins) - 2*keptMissed
	c.Next.MissedPins = slices.DeleteFunc(c.Next.MissedPins, func(m *pb.MissedPin) bool {
		tooMany--
		return m.Before <= c.Next.ResetAt || tooMany >= 0 && m.Closed && !hasMiss(c.Unstored, m)
	})
}
