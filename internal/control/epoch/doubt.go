package epoch

import (
	"context"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// A backup that is whole looks just like a store that has lost nothing. So `kedge recover` always takes it that
// a later part of the log is gone, which may have pinned any checkpoint, and has used IDs that nothing here shows.

// Doubt does that for a store whose log matches its data.
func (v *Visitor) Doubt(ctx context.Context, now time.Time) error {
	if err := v.awaitLapse(ctx); err != nil {
		return err
	}
	w := &v.watcher
	claim, err := successor(ctx, w.Store, w.entry, w.entry.Number+1, numbering{now: now}, newRand())
	if err != nil {
		return err
	}
	pinAll(claim, claim.Unheard && claim.Recovered.GetPins())
	return appendClaim(ctx, w.Store, claim)
}

// pinAll pins the checkpoints that claim lists, and has leaders pin those that the nodes bring or mend. proven says that the log shows its loss.
func pinAll(claim *pb.Ledger, proven bool) {
	for _, d := range claim.Durable {
		if !d.Lost && len(d.Bad) == 0 {
			pin(claim, d.Id, catalog.FoundNote)
		}
	}
	for _, id := range claim.Unpinned {
		if id > claim.Outdated && !ledger.Lists(claim, id) && !slices.Contains(claim.Repin, id) {
			claim.Repin = append(claim.Repin, id) // the nodes may know of a later pin
		}
	}
	for _, note := range claim.PinNotes {
		note.Releasable, note.HeldBy = false, 0 // a user may have made Kedge's pin their own
	}
	claim.Recovered = &pb.Gap{After: claim.Outdated, Before: ledger.BaseID(claim.Epoch), Pins: proven}
}

func pin(entry *pb.Ledger, id uint64, note string) {
	if slices.Contains(entry.Pins, id) {
		return
	}
	entry.Pins = append(entry.Pins, id)
	if note != "" {
		entry.PinNotes = append(entry.PinNotes, &pb.PinNote{Id: id, Text: note})
	}
}
