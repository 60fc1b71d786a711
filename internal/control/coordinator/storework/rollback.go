package storework

import (
	"slices"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

// stepRollbacks takes back a rollback that cannot be saved, for which every restore would wait in vain.
// One that needs only a manifest gets it at once, since the drain in hand may take an hour.
func (w *Work) stepRollbacks() {
	for _, k := range slices.Clone(w.cat.Checkpoints) {
		switch {
		case !catalog.IsRollback(k) || k.InStore():
		case !k.Saved() && k.PassedOver, !k.Saved() && !w.mayComplete(k) && (k.Lost() || !w.fleet.WorthWaiting(k, k, w.fleet.LastLoss())):
			w.term.Log(&pb.Entry{Op: &pb.Entry_Abandon_{Abandon: &pb.Entry_Abandon{Id: k.Record.Id}}})
			w.term.StepAgain()
		case w.cat.Drainable(k) && w.cat.Announced(k) && catalog.Filled(k):
			w.writeManifest(k)
		}
	}
}

// mayComplete reports whether the bytes of a rollback are in reach. Until the store has them, they are its source's.
func (w *Work) mayComplete(k *pb.Checkpoint) bool {
	if source := w.cat.RollbackSource(); k.Dir == "" {
		return source != nil && w.copies.Whole(source)
	}
	return w.copies.Whole(k)
}
