package catalog

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// A backup that is put back on purpose and a log that is old by accident leave the same bytes: the nodes have checkpoints that the
// log never had. Only the operator knows which history is wanted, so no restore chooses until the job has been rolled back or reset.

// Fork returns the newest whole foreign checkpoint that the job has not turned away from, if any, and the newer ones that are not whole.
// A rollback may have no copies of its own. Its source then stands for it, unless a restore would take that anyway.
func (c History) Fork(whole Whole) (theirs *pb.Checkpoint, away []*pb.Checkpoint) {
	for _, k := range slices.Backward(c.Checkpoints) {
		switch {
		case k.Lost() || !c.ofAnotherTime(k) || c.turnedFrom(k.Record):
		case whole(k):
			return k, away
		default:
			away = append(away, k)
		}
	}
	if i := slices.IndexFunc(away, IsRollback); i >= 0 {
		ours, _ := c.cat().Choose(whole)
		if source := c.cat().Find(away[i].Record.Parent); SameData(source, away[i]) && whole(source) && !SameData(source, ours) {
			return source, away
		}
	}
	return nil, away
}

// Undecided returns the error that asks the operator to choose a side of a fork, or nil if there is none.
func (c History) Undecided(whole Whole) error {
	theirs, _ := c.Fork(whole)
	if theirs == nil {
		return nil
	}
	has, other := "no whole checkpoint", "go back to another from `kedge list`, or start over with `kedge reset`"
	if ours, _ := c.cat().Choose(whole); ours != nil {
		has = fmt.Sprint("step ", ours.Record.Step)
		other = fmt.Sprintf("or from the store's with `kedge rollback %d`", ours.Record.Id)
	}
	return errcode.New(errcode.Unreachable, "the store is older than the nodes, as after a backup was put back: it has %s, and they have step %d. Go on from theirs with `kedge rollback %d`, %s",
		has, theirs.Record.Step, theirs.Record.Id, other)
}

// turnedFrom reports whether the job has saved, rolled back or been reset since its history and a foreign record's parted.
func (c History) turnedFrom(record *pb.Record) bool {
	latest := max(c.Next.Floor, c.Next.ResetAt)
	for _, k := range c.Checkpoints {
		if k.Saved() && !k.PassedOver {
			latest = max(latest, k.Record.Id)
		}
	}
	// What a backup brings may be from before the other history began, and is then no choice against it.
	return latest >= c.partedAt(record) && (latest >= c.Next.Recovered.GetBefore() || latest > record.Id) && c.chosenAfter(latest) >= record.TakenUnixMs
}

// chosenAfter returns a time that came before the job's latest save, rollback or reset. The IDs of two histories do not tell which is the later.
func (c History) chosenAfter(latest uint64) (unixMs int64) {
	for _, e := range c.Next.Epochs {
		if ledger.BaseID(e.Number) <= latest {
			unixMs = max(unixMs, e.AfterUnixMs)
		}
	}
	for _, k := range c.Checkpoints {
		if k.Saved() && !k.PassedOver {
			unixMs = max(unixMs, k.Record.TakenUnixMs)
		}
	}
	return unixMs
}

// dateChoice makes a rollback later than all that it chooses among, whatever the clocks say, so that it always answers the question.
func (c editor) dateChoice() {
	i := slices.IndexFunc(c.Next.Epochs, func(e *pb.Epoch) bool { return e.Nonce == c.Next.Nonce })
	if i < 0 {
		return
	}
	own := proto.CloneOf(c.Next.Epochs[i])
	for _, k := range c.Checkpoints {
		own.AfterUnixMs = max(own.AfterUnixMs, k.Record.TakenUnixMs)
	}
	c.Next.Epochs[i], c.NextChanged = own, true
}

// foreignAncestors returns the foreign checkpoints from which source descends. Their log is gone, and with it its gaps. But only
// a pin outlasts the records that went past it, so any other that none of those passes over is an ancestor.
func (c History) foreignAncestors(source *pb.Checkpoint) (ids []uint64) {
	if !c.ofAnotherTime(source) {
		return nil
	}
	child := source.Record
	for _, k := range slices.Backward(c.Checkpoints) {
		r := k.Record
		if r.Id > child.Parent || !c.ofAnotherTime(k) || neverHad(child, r) {
			continue
		}
		if r.Id == child.Parent || r.Step < child.Step && (!r.Pin && !c.cat().Pinned(r.Id) || r.Run != 0 && r.Run == child.Run) {
			ids, child = append(ids, r.Id), r
		}
	}
	return ids
}

// partedAt returns the first ID after the epochs that a foreign record's history may share with the log's.
func (c History) partedAt(record *pb.Record) uint64 {
	epochs := append(slices.Clone(record.Ancestry), &pb.Epoch{Number: ledger.EpochOf(record), Nonce: record.EpochNonce})
	for _, e := range slices.Backward(epochs) {
		if !foreignEpoch(c.Next, e.Number, e.Nonce, 0) {
			return ledger.LastID(e.Number) + 1
		}
	}
	return ledger.BaseID(epochs[0].Number)
}

// FoundNote is on the pins that stand in for those of a lost part of the store log.
const FoundNote = "found by kedge recover"

// PinForeign returns the change that pins what the nodes have from a lost part of the store log, or nil. The newest whole foreign
// checkpoint may be the only copy of the user's latest work. After `kedge recover`, any other may have been a pin.
// Pins take room until they are drained. So if nothing shows that history was lost, the newest of those stands for the rest.
func (c History) PinForeign(whole Whole) *Change {
	change, newest, more, proven := &Change{}, true, true, c.lostHistory()
	for _, k := range slices.Backward(c.Checkpoints) {
		switch id := k.Record.Id; {
		case newest && c.ofAnotherTime(k) && whole(k):
			if newest = false; !k.InStore() && c.mayPin(k) {
				change.pin(k, &pb.PinNote{Text: fmt.Sprintf("the nodes have this, but the store is from another time, as a backup is; to go on from here, run `kedge rollback %d`", id)}, nil)
			}
		case c.recovered(k) && (more || k.InStore()) && whole(k):
			if more = proven; c.mayPin(k) {
				change.pin(k, &pb.PinNote{Text: FoundNote}, nil)
			}
		}
	}
	if change.Entries == nil {
		return nil
	}
	return change
}

func (c History) mayPin(k *pb.Checkpoint) bool {
	return !c.cat().Pinned(k.Record.Id) && !c.cat().wasUnpinned(k.Record.Id)
}

func (c History) recovered(k *pb.Checkpoint) bool {
	doubted := c.Next.Recovered
	return k.Record.Id < doubted.GetBefore() && (k.InStore() || k.Saved() && doubted.Holds(k.Record.Id))
}

// lostHistory reports whether `kedge recover` or the nodes have shown that a part of the store log is gone.
func (c History) lostHistory() bool {
	return c.Next.Recovered.GetPins() || slices.ContainsFunc(c.Checkpoints, func(k *pb.Checkpoint) bool { return k.Record.Foreign })
}

func (c History) ofAnotherTime(k *pb.Checkpoint) bool {
	return k.PassedOver && !Unread(k) && c.Foreign(k.Record)
}

// AwaitsPin reports whether PinForeign or PinLeft would pin k if the rest of its copies came.
func (c History) AwaitsPin(k *pb.Checkpoint, whole Whole) bool {
	id := k.Record.Id
	if k.Lost() || k.InStore() || whole(k) {
		return false
	}
	newer := func(other *pb.Checkpoint) bool { return other.Record.Id > id && c.ofAnotherTime(other) && whole(other) }
	return c.cat().leftToPin(k) || !c.cat().wasUnpinned(id) && (c.recovered(k) || c.ofAnotherTime(k) && !slices.ContainsFunc(c.Checkpoints, newer))
}
