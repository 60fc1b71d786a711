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
	claim, err := successor(ctx, w.Store, w.entry, w.entry.Number+1, epochAt(now), newRand())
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
	for _, note := range claim.PinNotes {
		note.Releasable, note.HeldBy = false, 0 // a user may have made Kedge's pin their own
	}
	claim.Recovered = &pb.Gap{After: claim.Outdated, Before: claim.Epoch * ledger.EpochSpan, Pins: proven}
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

// lastClockEpoch comes in 2041. It leaves 388,000 of the 2^23 epochs for a job whose clock was wrong.
const lastClockEpoch = 8_000_000

// epochAt returns the minutes since 2026, or 0 for a clock that cannot be right. A job begins epochs far more seldom, so none has used this one yet.
func epochAt(now time.Time) uint64 {
	if minutes := now.Sub(time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)) / time.Minute; minutes > 0 && minutes <= lastClockEpoch {
		return uint64(minutes)
	}
	return 0
}
