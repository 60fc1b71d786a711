package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// InheritHolds gives the record that is committed next those holds of its parent that the store log lacks.
func (c Catalog) InheritHolds(record *pb.Record) {
	for _, h := range c.Find(record.Parent).GetRecord().GetHolds() {
		if h.By > c.Stored.GetLastHold() {
			record.Holds = append(record.Holds, h)
		}
	}
}

// HoldBefore has the record that is committed next hold the checkpoint that it follows, unless
// that is from call seq of the same run or later, and so has held the one before it.
func (c Catalog) HoldBefore(record *pb.Record, seq uint64, reason string) {
	for _, k := range slices.Backward(c.Checkpoints) {
		id := k.Record.Id
		if id > record.Parent || k.Lost() || k.PassedOver && id != record.Parent {
			continue
		}
		held := slices.ContainsFunc(record.Holds, func(h *pb.Hold) bool { return h.By == c.LastId+1 && h.Id == id })
		if !held && (k.Record.Run != record.Run || k.Record.Seq < seq) {
			record.Holds = append(record.Holds, &pb.Hold{Id: id, By: c.LastId + 1, Reason: cmp.Or(reason, "a later checkpoint is in doubt")})
		}
		return
	}
}

// PinHeld returns the change that pins what a saved record holds, or nil. Like HoldClean, it goes by the records alone.
func (c Catalog) PinHeld() *Change {
	for _, k := range c.Checkpoints {
		var due []*pb.Hold // of one record
		for _, h := range k.Record.Holds {
			if k.Saved() && h.By > c.Next.LastHold && c.Find(h.Id) != nil && (due == nil || h.By == due[0].By) {
				due = append(due, h)
			}
		}
		if due != nil {
			change := &Change{}
			c.pinAll(change, due)
			return change
		}
	}
	return nil
}

// heldOnlyFor reports whether nothing has pinned a checkpoint but a hold with this reason.
func (c Policy) heldOnlyFor(id uint64, reason string) bool {
	note := noteOf(c.Next, id)
	return note.GetHeldBy() != 0 && note.BlowUp == 0 && note.Text == reason
}

// pinAll pins what one record holds. Only the last note says that this is done, since the cluster may end after any entry.
func (c Catalog) pinAll(change *Change, holds []*pb.Hold) {
	for i, h := range holds {
		why := h.Reason
		if c.Policy().usersPin(h.Id) && !c.Policy().heldOnlyFor(h.Id, why) {
			why = cmp.Or(PinNote(c.Next, h.Id), "it was pinned") + "; then " + why
		}
		note := c.Policy().usersNote(h.Id, fmt.Sprintf("%.*s", longestNote, why))
		if i == len(holds)-1 {
			note.HeldBy = h.By
		}
		change.pin(c.Find(h.Id), note, nil)
	}
}
