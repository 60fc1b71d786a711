package storework

import (
	"slices"

	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/format/pb"
)

// keepsDonors returns a checkpoint for which only the store can take the donors' place, since no repair will bring it to a second domain. It may be nil.
func (w *Work) keepsDonors() *pb.Checkpoint {
	if !w.cat.HasDonors() {
		return nil
	}
	for _, k := range slices.Backward(w.cat.Checkpoints) {
		if !w.copies.IsLocal(k.Record.Id) || !w.mayFinish(k) || !w.copies.Whole(k) {
			continue
		}
		if health := w.copies.HealthOf(k); w.roles.OneDomain() || health.Exposed() > w.repairable(health) && !k.SingleCopy() {
			return k
		}
	}
	return nil
}

// mayFinish is catalog.Drainable, except that an abandoned checkpoint goes to the store for the donors' sake only while it depends on them.
func (w *Work) mayFinish(k *pb.Checkpoint) bool {
	return w.cat.Drainable(k) && (!w.cat.Policy().DrainsForDonors(k) || w.copies.HealthOf(k).Exposed() > 0)
}

// repairable counts the bundles that a repair is going to bring to a second domain. Keepers may lack the room, and their store has nothing else to do.
func (w *Work) repairable(health *copies.Health) int {
	if w.fleet.Keepers.Only() {
		return 0
	}
	return len(health.Short())
}
