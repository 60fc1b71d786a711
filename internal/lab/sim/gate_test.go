package sim

import (
	"slices"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// noteBereft takes in the purge of a file whose checkpoint is still among the last saved. Any look
// before its copies go must come after that, so the leader has no excuse for missing it.
func (w *world) noteBereft(d *pb.DurableEntry, key string) {
	f := w.fact(d.Id)
	w.bereft[key] = !f.passed && !d.PassedOver && w.newer(f) == 0
}

// checkLastCopy holds an order to drop a copy of a kept checkpoint to what the store really has.
// Nodes with little memory may be left with one copy, but not of a pin.
// An order that was right when it was given may be repeated, until the leader knows better.
func checkLastCopy(w *world, l *leader, n *node, bundle uint64, repeated bool) {
	cat := l.group.cat
	elsewhere := l.domains(func(up *pb.Up) bool { return up != l.heard[n] && holds(&pb.Bundle{Id: bundle}, false)(up) })
	for _, k := range cat.Checkpoints {
		id, enough := k.Record.Id, int(w.settings.Copies)
		if n.room > 0 && !cat.Pinned(id) {
			enough = 1
		}
		position := slices.IndexFunc(bundlesOf(w, k), func(b *pb.Bundle) bool { return b.Id == bundle })
		if position < 0 || !k.Durable() || id <= cat.Released || elsewhere >= enough || repeated && catalog.Secure(k) {
			continue
		}
		if key := ledger.BundleKey(k.Dir, position, bundle); w.bereft[key] && w.files[key] == nil {
			w.violate("%s was told to drop a bundle of checkpoint %d, which is kept, and which the store has lost", n.name, id)
		}
	}
}

// checkLogged refuses a deletion on the strength of an unpin that the store log lacks.
func checkLogged(w *world, cat catalog.Catalog, collected uint64) {
	if stored := w.ledger(); cat.Epoch() == stored.Epoch && slices.Contains(stored.Pins, collected) {
		w.violate("checkpoint %d was collected, though the store log has it pinned", collected)
	}
}
