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
	if n := len(record.BlowUps); n > 0 && record.BlowUps[n-1].Id == record.Id {
		b := record.BlowUps[n-1]
		calm := c.durableBy(b.Calm).GetRecord()
		b.Calm, b.CalmStep = calm.GetId(), calm.GetStep()
	}
	// A job that is rolled back and blows up again needs no second pin of the same data.
	for _, k := range c.Checkpoints {
		if n := len(record.BlowUps); n > 0 && record.BlowUps[n-1].Id == record.Id && SameData(k, parent) && alive(k) && c.Pinned(k.Record.Id) {
			record.BlowUps[n-1].Clean = k.Record.Id
		}
	}
}

// durableBy returns the newest checkpoint up to id that the store holds, or nil.
func (c Catalog) durableBy(id uint64) *pb.Checkpoint {
	for _, k := range slices.Backward(c.Checkpoints) {
		if k.Record.Id <= id && alive(k) && Secure(k) {
			return k
		}
	}
	return nil
}

// calm returns the checkpoints from before moving masks of NaNs rose. They are durable, so they take no room on the nodes.
func (c Policy) calm() (ids []uint64) {
	for _, k := range slices.Backward(c.Checkpoints) {
		if !k.Saved() || Unread(k) {
			continue
		}
		for _, point := range floats.CalmPoints(k.Record) {
			// One that is out of reach today may be back tomorrow.
			whole := c.cat().durableBy(point).GetRecord().GetId()
			for _, kept := range c.Checkpoints {
				if id := kept.Record.Id; id >= whole && id <= point && kept.InStore() && !kept.PassedOver {
					ids = append(ids, id)
				}
			}
		}
		for _, b := range c.cat().BlowUps(k.Record) {
			ids = append(ids, b.Calm)
		}
		// The job may have to go on from any checkpoint since the newest that the store holds.
		if alive(k) && Secure(k) {
			break
		}
	}
	return ids
}

// BlowUps returns those of a record that nobody has dismissed, by unpinning the clean checkpoint.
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
		if i < 0 || !k.Saved() {
			continue
		}
		b := k.Record.BlowUps[i]
		change := &Change{}
		if i := slices.IndexFunc(c.Next.PinNotes, func(n *pb.PinNote) bool { return n.Releasable && n.BlowUp == b.Replaces }); i >= 0 {
			id := c.Next.PinNotes[i].Id
			change.add(&pb.Entry{Op: &pb.Entry_Unpin{Unpin: id}}, &pb.Event{Kind: "unpin", Id: id, Detail: "the NaNs after it went away or added little to earlier ones, and others have come"})
		}
		change.pin(c.Find(b.Clean), &pb.PinNote{BlowUp: b.Id, Releasable: !c.Pinned(b.Clean), Text: cmp.Or(PinNote(c.Next, b.Clean), "the last before "+floats.Describe(b))},
			&pb.Event{Kind: "blow-up", Id: b.Id, Step: b.Step, Detail: floats.Explain(b)})
		return change
	}
	return nil
}
