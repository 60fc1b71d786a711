package confirm

import (
	"maps"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// ShouldKeep reports whether n is to hold k's record.
func (w *Confirmer) ShouldKeep(n *fleet.Node, k *pb.Checkpoint) bool {
	stays := w.copies.IsLocal(k.Record.Id) || !w.copies.Retaining() && !w.cat.Inherited(k.Record.Id) // retention has not begun
	// Until the store log has a reset, a later epoch would take the new job's record for the old one's newest.
	wanted := k.Saved() && stays || !k.Saved() && k.Version <= w.confirmed && w.cat.Stored.ResetAt == w.cat.Next.ResetAt
	return wanted && !k.Summarized() && n.TakesCopies() && !w.Unkept(k) && (w.roles.HoldsRecords(n) || w.copies.Vouches(n, k))
}

// Unkept reports whether no node is given k's record until it is durable, since a later leader that found the record would take
// k for saved. That is so if it is lone or thinned, or was found in the store and so may have been lone.
func (w *Confirmer) Unkept(k *pb.Checkpoint) bool {
	return k.StoreOnly() && !k.Durable() || k.SingleCopy() || catalog.AwaitsLedger(k) && w.cat.Inherited(k.Record.Id)
}

// mayRecord reports whether n is to hold k's record, on a disk that is in use.
func (w *Confirmer) mayRecord(n *fleet.Node, k *pb.Checkpoint) bool {
	return !w.fleet.Behind() && !n.Hello().Diskless && !n.DiskTrouble() && w.ShouldKeep(n, k)
}

// AwaitRecord is called as k becomes durable, before anyone has heard so. A disk that has yet to take an earlier record is not waited for.
//
// The nodes get a lone checkpoint's record only once it is durable. Without that record, their copies could not stand in
// for the store's, so those who wait for the checkpoint also wait until one disk has it. They do without if no disk is well.
func (w *Confirmer) AwaitRecord(k *pb.Checkpoint) {
	if k.StoreOnly() && !catalog.IsRollback(k) && slices.ContainsFunc(w.fleet.Live(), func(n *fleet.Node) bool { return n.SyncsRecords() && w.mayRecord(n, k) }) {
		w.unrecorded[k.Record.Id] = w.term.Now()
	}
}

// AwaitsRecord reports whether a checkpoint waits for a disk to take its record.
func (w *Confirmer) AwaitsRecord(id uint64) bool {
	_, waits := w.unrecorded[id]
	return waits
}

// StepRecords ends each wait that is over, or in vain.
func (w *Confirmer) StepRecords() {
	maps.DeleteFunc(w.unrecorded, func(id uint64, began time.Time) bool {
		k := w.cat.Find(id)
		return k == nil || w.term.Since(began) > timing.TaskStall ||
			slices.ContainsFunc(w.fleet.Live(), func(n *fleet.Node) bool { return n.SyncsRecords() && n.KeepsRecord(k) }) ||
			!slices.ContainsFunc(w.fleet.Live(), func(n *fleet.Node) bool { return w.mayRecord(n, k) })
	})
}

// AwaitsRecords reports whether any checkpoint waits for a disk to take its record.
func (w *Confirmer) AwaitsRecords() bool { return len(w.unrecorded) > 0 }

// Recorded reports whether a commit record would outlive any one domain, and a
// power cut unless no node has a disk.
func (w *Confirmer) Recorded(k *pb.Checkpoint) bool {
	cover, synced := fleet.CoverOf(2), false
	for n := range w.fleet.Keeping(k) {
		cover.Add(n.Place())
		synced = synced || n.SyncsRecords()
	}
	return cover.Suffices() && (synced || !w.fleet.AnyDisk())
}

// Vouched reports whether each node that has k's first bundle has its record too, so that no set of nodes has all of k without
// that. A disk that is in trouble is not waited for, and has no copy that a later allocation could count on.
func (w *Confirmer) Vouched(k *pb.Checkpoint) bool {
	return !slices.ContainsFunc(w.copies.OwnHolders(&pb.Bundle{Id: k.Record.FirstBundleID()}), func(h copies.Held) bool {
		return !h.Lent && !h.Node.DiskTrouble() && !h.Node.KeepsRecord(k)
	})
}
