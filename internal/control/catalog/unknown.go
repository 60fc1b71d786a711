package catalog

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// A rollback with --pin-newer also pins what turns up later. While nodes with records of such checkpoints may be away,
// any copy that no record accounts for may be part of a pin, unless its run began after the rollback.

// LeftUnknown reports whether the store log's last rollback is of this epoch, and pins nothing.
// Whatever earlier epochs saved after its source, the operator has left it.
func (c History) LeftUnknown() bool {
	var newest *pb.Gap
	for _, g := range c.Stored.Gaps {
		if g.Command != 0 && g.Before > newest.GetBefore() {
			newest = g
		}
	}
	return newest != nil && !newest.Pins && !c.cat().Inherited(newest.Before) && !c.cat().RollingBack()
}

// PinsUnknown reports whether a rollback was to pin what it left, and the nodes may have copies of that with no record.
func (c History) PinsUnknown() bool { return len(c.openRollbacks()) > 0 }

// RanSincePins reports whether a run began after all those rollbacks, so that none of its copies is part of their pins.
func (c History) RanSincePins(run string) bool {
	doubt, open := c.Next.UnknownPins, c.openRollbacks()
	return slices.Contains(doubt.GetLaterRuns(), run) && len(open) > 0 && slices.Max(open) <= doubt.Rollback
}

// openRollbacks returns the IDs of those rollbacks.
func (c History) openRollbacks() (ids []uint64) {
	for _, g := range c.Next.Gaps {
		moot := g.Before <= max(c.Released, c.Next.ResetAt) || slices.Contains(c.Next.UnknownPins.GetSettled(), g.Before)
		if g.Pins && !moot && ledger.MaySpanEpochs(g.After, g.Before) {
			ids = append(ids, g.Before)
		}
	}
	return ids
}

// NarrowUnknownPins returns the entry that logs what this epoch has learnt of them, or nil.
func (c History) NarrowUnknownPins() *pb.Entry {
	open := c.openRollbacks()
	if len(open) == 0 {
		return nil
	}
	newest := slices.Max(open)
	if c.knowsAllBefore(newest) {
		return c.settle(newest)
	}
	run := c.cat().Running()
	if run == nil || run.Origin != run.Number || c.RanSincePins(run.Id) {
		return nil
	}
	doubt := c.unknownPins()
	if doubt.Rollback < newest {
		doubt.Rollback, doubt.LaterRuns = newest, nil
	}
	doubt.LaterRuns = last(append(doubt.LaterRuns, run.Id), keptRuns)
	return Upkeep(&pb.Upkeep{Op: &pb.Upkeep_UnknownPins{UnknownPins: doubt}})
}

// knowsAllBefore reports whether no record is away that a rollback was to pin. The job must not have saved since,
// for it then forgets absent nodes. A save before it has passed over whatever was unknown.
func (c History) knowsAllBefore(rollback uint64) bool {
	savedSince := func(k *pb.Checkpoint) bool { return k.Record.Id > rollback && !IsRollback(k) }
	if c.cat().Find(rollback) == nil || slices.ContainsFunc(c.Checkpoints, savedSince) {
		return false
	}
	return c.HasSaved || c.AllHeard && c.Next.RosterDoubted == 0
}

// GiveUpUnknownPins returns the entry that lets those copies go.
func (c History) GiveUpUnknownPins() *pb.Entry { return c.settle(c.openRollbacks()...) }

func (c History) settle(rollbacks ...uint64) *pb.Entry {
	doubt := c.unknownPins()
	doubt.Settled = slices.DeleteFunc(append(doubt.Settled, rollbacks...), func(id uint64) bool { return !c.cat().RolledBack(id) })
	if len(rollbacks) == len(c.openRollbacks()) {
		doubt.Rollback, doubt.LaterRuns = 0, nil
	}
	return Upkeep(&pb.Upkeep{Op: &pb.Upkeep_UnknownPins{UnknownPins: doubt}})
}

// unknownPins returns a copy of what the next entry of the store log says.
func (c History) unknownPins() *pb.UnknownPins {
	doubt := &pb.UnknownPins{}
	proto.Merge(doubt, c.Next.UnknownPins)
	return doubt
}
