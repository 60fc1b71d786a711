package notice

import (
	"context"
	"fmt"
	"strconv"

	"halyard.example/kedge/internal/store"
)

// PinNotes is the store's directory in which rank 0 keeps an empty file, named by the step, for each pin that it does not know to be saved.
const PinNotes = "unheard-pins"

// ForgetPins deletes the notes of pins that the user has given up. `kedge run` would report them as missed.
func ForgetPins(ctx context.Context, st store.Store, givenUp func(step int64) bool) error {
	names, err := st.List(ctx, PinNotes)
	for _, name := range names {
		if step, notStep := strconv.ParseInt(name, 10, 64); err == nil && notStep == nil && givenUp(step) {
			err = st.Delete(ctx, PinNotes+"/"+name)
		}
	}
	if err != nil {
		return fmt.Errorf("delete the notes in the store's directory %s: %w", PinNotes, err)
	}
	return nil
}
