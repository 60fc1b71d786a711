package jobstate

import (
	"bytes"
	"context"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/store"
)

// NoteStrays has the next `kedge run` begin as after the loss of a node, whose ranks may still write. None may be running.
func NoteStrays(ctx context.Context, st store.Store) error {
	n, err := Last(ctx, st)
	if n == nil {
		return err
	}
	n.Strays = true
	return st.Put(ctx, key, bytes.NewReader(ledger.Encode(n)))
}
