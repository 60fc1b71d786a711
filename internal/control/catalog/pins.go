package catalog

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// Pinned reports whether checkpoint id is pinned.
func (c Catalog) Pinned(id uint64) bool {
	_, found := slices.BinarySearch(c.Next.Pins, id) // nearly all are pinned in their order, and a step asks of each
	return found || slices.Contains(c.Next.Pins, id)
}

// PinsInDoubt returns the checkpoints that are not pinned, but that a later epoch could find so: a rollback
// that is under way is going to pin them, or the store log lacks their unpins.
func (c Policy) PinsInDoubt() []uint64 {
	ids := c.unpinning()
	if i := slices.IndexFunc(c.Checkpoints, unsavedRollback); i >= 0 {
		for _, h := range c.Checkpoints[i].Record.Holds {
			ids = append(ids, h.Id)
		}
	}
	return ids
}

// PinUnrecorded reports whether checkpoint id has a pin that would end with this epoch, since no log entry, notice or record tells of it.
func (c Policy) PinUnrecorded(id uint64) bool {
	holds := func(k *pb.Checkpoint) bool {
		return slices.ContainsFunc(k.Record.Holds, func(h *pb.Hold) bool { return h.Id == id && h.By > c.Stored.LastHold })
	}
	return !c.cat().Flushed(c.Version) && c.cat().Pinned(id) && !slices.Contains(c.Stored.Pins, id) && noteOf(c.Next, id).GetBlowUp() == 0 &&
		(c.cat().wasUnpinned(id) || !hasPin(c.Next.Notices(), &pb.PinnedCall{Id: id})) && !slices.ContainsFunc(c.Checkpoints, holds)
}

func (c Policy) unpinning() []uint64 {
	if c.cat().Flushed(c.Version) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.Next.Unpinned), func(id uint64) bool {
		return c.cat().Find(id) == nil || slices.Contains(c.Stored.Unpinned, id) && !slices.Contains(c.Stored.Pins, id) && !slices.Contains(c.Pending.GetPins(), id)
	})
}

// usersPin reports whether checkpoint id has a pin that only a user can take away.
func (c Policy) usersPin(id uint64) bool { return c.cat().Pinned(id) && !c.cat().Releasable(id) }

// usersNote returns the note for a pin that a user has asked for. A blow-up's warning stands, but its pin is no longer releasable.
func (c Policy) usersNote(id uint64, text string) *pb.PinNote {
	return &pb.PinNote{BlowUp: noteOf(c.Next, id).GetBlowUp(), Text: text}
}

// PinNote returns why, by entry, checkpoint id is pinned, if anyone has said.
func PinNote(entry *pb.Ledger, id uint64) string {
	return noteOf(entry, id).GetText()
}

func noteOf(entry *pb.Ledger, id uint64) *pb.PinNote {
	for _, note := range entry.PinNotes {
		if note.Id == id {
			return note
		}
	}
	return nil
}

func (c editor) pin(id uint64) {
	if !c.cat().Pinned(id) {
		c.Next.Pins = append(c.Next.Pins, id)
	}
	c.Next.GivenUp = slices.DeleteFunc(c.Next.GivenUp, func(other uint64) bool { return other == id })
	c.NextChanged = true
}

// giveUp forgets the oldest of too many, for which the operator is then asked again, unless the store log still lists it.
func (c editor) giveUp(id uint64) {
	if !slices.Contains(c.Next.GivenUp, id) {
		all := append(c.Next.GivenUp, id)
		recent := last(slices.Clone(all), keptUnpinned)
		c.Next.GivenUp = slices.DeleteFunc(all, func(id uint64) bool { return !slices.Contains(recent, id) && !c.cat().Find(id).InStore() })
		c.NextChanged = true
	}
}

func (c editor) unpin(id uint64) {
	c.Next.Pins = slices.DeleteFunc(c.Next.Pins, func(p uint64) bool { return p == id })
	c.Next.Repin = slices.DeleteFunc(c.Next.Repin, func(p uint64) bool { return p == id })
	c.setNote(&pb.PinNote{Id: id})
	// A record or a gap that says it is pinned may turn up later.
	if !slices.Contains(c.Next.Unpinned, id) {
		if c.Next.Unpinned = append(c.Next.Unpinned, id); len(c.Next.Unpinned) > keptUnpinned {
			c.Next.UnpinnedUpTo, c.Next.Unpinned = max(c.Next.UnpinnedUpTo, c.Next.Unpinned[0]), c.Next.Unpinned[1:]
		}
	}
}

// wasUnpinned reports whether only the store log can say that a checkpoint is pinned, and no record or notice.
func (c Catalog) wasUnpinned(id uint64) bool {
	return id <= c.Next.UnpinnedUpTo || slices.Contains(c.Next.Unpinned, id)
}

func (c editor) setNote(note *pb.PinNote) {
	c.Next.PinNotes = slices.DeleteFunc(c.Next.PinNotes, func(old *pb.PinNote) bool { return old.Id == note.Id })
	if note.Text != "" {
		c.Next.PinNotes = append(c.Next.PinNotes, note)
	}
	c.Next.LastBlowUp, c.Next.LastHold, c.NextChanged = max(c.Next.LastBlowUp, note.BlowUp), max(c.Next.LastHold, note.HeldBy), true
}

// UndrainedPins returns the users' pins that their own records do not vouch for, if the store lacks them or did so lately.
func (c History) UndrainedPins(lately func(*pb.Checkpoint) bool) (ids []uint64) {
	for _, k := range c.Checkpoints {
		if (!k.Record.Pin || c.cat().wasUnpinned(k.Record.Id)) && (!k.InStore() || lately(k)) && c.cat().Policy().usersPin(k.Record.Id) {
			ids = append(ids, k.Record.Id)
		}
	}
	return ids
}

// PinAgain returns the change that pins one of those, if the store log has lost its pin, or else nil.
func (c History) PinAgain(id uint64) *Change {
	k := c.cat().Find(id)
	if doubted := slices.Contains(c.Next.Repin, id) && !c.cat().Pinned(id); Unread(k) || !c.mayPin(k) && !doubted {
		return nil
	}
	change := &Change{}
	change.pin(k, &pb.PinNote{Text: "the nodes know of this pin, which the store log has lost"}, nil)
	return change
}
