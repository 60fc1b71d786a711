package catalog

import (
	"cmp"
	"slices"

	"halyard.example/kedge/internal/format/floats"
	"halyard.example/kedge/internal/format/pb"
)

// CompareFloats completes the record that is committed next: it adds up its bundles'
// counts of NaNs and infinities, and notes a blow-up if they have gained on its parent's.
func (c Catalog) CompareFloats(record *pb.Record) {
	record.Id, record.Floats = c.LastId+1, floats.Sum(record.Bundles)
	for _, b := range record.Bundles {
		b.Floats = nil
	}
	parent := c.Find(record.Parent)
	if Unread(parent) {
		return
	}
	floats.Follow(record, parent.Record, c.BlowUps(parent.Record))
	// A job that is rolled back and blows up again needs no second pin of the same data.
	for _, k := range c.Checkpoints {
		same := k.Record.RunId == parent.Record.RunId && k.Record.Seq == parent.Record.Seq
		if n := len(record.BlowUps); n > 0 && record.BlowUps[n-1].Id == record.Id && same && alive(k) && c.Pinned(k.Record.Id) {
			record.BlowUps[n-1].Clean = k.Record.Id
		}
	}
}

// BlowUps returns those of a record that nobody has dismissed, by pinning or unpinning the clean checkpoint.
func (c Catalog) BlowUps(record *pb.Record) (standing []*pb.BlowUp) {
	for _, b := range record.BlowUps {
		if c.unheld(b) || noteOf(c.Next, b.Clean).GetBlowUp() != 0 {
			standing = append(standing, b)
		}
	}
	return standing
}

// Releasable reports whether only a blow-up pins a checkpoint, so that the pin may go by itself.
func (c Catalog) Releasable(id uint64) bool { return noteOf(c.Next, id).GetReleasable() }

// unheld reports whether a blow-up's clean checkpoint has yet to be pinned.
func (c Catalog) unheld(b *pb.BlowUp) bool { return b.Id > c.Next.LastBlowUp && c.Find(b.Clean) != nil }

// HoldClean returns the change that pins the clean checkpoint of a new blow-up, or nil. It goes by the
// records alone, so a leader or an epoch that ends between the save and the pin leaves that to the next.
func (c Catalog) HoldClean() *Change {
	for _, k := range c.Checkpoints {
		i := slices.IndexFunc(k.Record.BlowUps, c.unheld)
		if i < 0 || !k.Saved {
			continue
		}
		b := k.Record.BlowUps[i]
		change := &Change{}
		if i := slices.IndexFunc(c.Next.PinNotes, func(n *pb.PinNote) bool { return n.Releasable && n.BlowUp == b.Replaces }); i >= 0 {
			id := c.Next.PinNotes[i].Id
			change.add(&pb.Entry{Op: &pb.Entry_Unpin{Unpin: id}}, &pb.Event{Kind: "unpin", Id: id, Detail: "the NaNs after it went away, and others have come"})
		}
		change.pin(c.Find(b.Clean), &pb.PinNote{BlowUp: b.Id, Releasable: !c.Pinned(b.Clean), Text: cmp.Or(PinNote(c.Next, b.Clean), "the last before "+floats.Describe(b))},
			&pb.Event{Kind: "blow-up", Id: b.Id, Step: b.Step, Detail: floats.Explain(b)})
		return change
	}
	return nil
}
