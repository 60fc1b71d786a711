package catalog

import (
	"fmt"
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// keptEpochs is how many epochs the store log lists. Records from before those are taken on trust.
const keptEpochs = 1024

// ListEpoch adds a claim's own epoch to its list.
func ListEpoch(claim *pb.Ledger) {
	claim.Epochs = last(append(claim.Epochs, &pb.Epoch{Number: claim.Epoch, Nonce: claim.Nonce}), keptEpochs)
}

// Foreign reports whether a record is of an epoch that entry's log never had, as after the store was put
// back from a backup. Its ID then says nothing of whether it comes after the log's checkpoints.
func Foreign(entry *pb.Ledger, record *pb.Record) bool {
	return foreignEpoch(entry, EpochOf(record.Id), record.EpochNonce)
}

func foreignEpoch(entry *pb.Ledger, number, nonce uint64) bool {
	return nonce != 0 && nonce != entry.Nonce && len(entry.Epochs) > 0 && number >= entry.Epochs[0].Number &&
		!slices.ContainsFunc(entry.Epochs, func(e *pb.Epoch) bool { return e.Nonce == nonce })
}

// Believed returns the notices that a node keeps, or nil if they are a foreign epoch's, whose IDs may name other checkpoints.
func (c Catalog) Believed(kept *pb.Notices) *pb.Notices {
	if foreignEpoch(c.Next, kept.GetEpoch().GetNumber(), kept.GetEpoch().GetNonce()) {
		return nil
	}
	return kept
}

// PinsAnother reports whether a record's ID is that of a pin of another call, as it can be after a backup was put back.
func (c Catalog) PinsAnother(record *pb.Record) bool {
	return c.Pinned(record.Id) && slices.ContainsFunc(c.Next.PinnedCalls, func(p *pb.PinnedCall) bool {
		return p.Id == record.Id && p.RunId != "" && (p.RunId != record.RunId || p.Seq != record.Seq)
	})
}

// PinForeign returns the change that pins the newest whole foreign checkpoint, or nil. It may be the only copy of the user's latest work.
func (c Catalog) PinForeign(whole Whole) *Change {
	for _, k := range slices.Backward(c.Checkpoints) {
		if id := k.Record.Id; k.PassedOver && Foreign(c.Next, k.Record) && whole(k) {
			if k.Manifest || c.Pinned(id) || c.wasUnpinned(id) {
				return nil
			}
			change := &Change{}
			change.pin(k, &pb.PinNote{Text: fmt.Sprintf("the nodes have this, but the store is from another time, as a backup is; to go on from here, run `kedge rollback %d`", id)}, nil)
			return change
		}
	}
	return nil
}
