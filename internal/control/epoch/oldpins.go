package epoch

import (
	"context"
	"fmt"
	"strconv"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// oldPinNotes is where release 0.4.0 kept an empty file, named by the step, for each pin that was not known to be saved.
const oldPinNotes = "unheard-pins"

// takeOldPinNotes has claim owe the pins that release 0.4.0 left notes of.
func takeOldPinNotes(ctx context.Context, st store.Store, claim *pb.Ledger) error {
	names, err := st.List(ctx, oldPinNotes)
	for _, name := range names {
		if step, err := strconv.ParseInt(name, 10, 64); err == nil {
			catalog.OweStep(claim, oldPinNotes, step)
		}
	}
	return err
}

// deleteOldPinNotes follows the claim that took them in. The next claim meets any that stays.
func deleteOldPinNotes(ctx context.Context, st store.Store, claim *pb.Ledger) {
	for _, m := range claim.MissedPins {
		if m.RunId == oldPinNotes {
			_ = st.Delete(ctx, fmt.Sprint(oldPinNotes, "/", m.Step))
		}
	}
}
