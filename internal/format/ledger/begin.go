package ledger

import (
	"context"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// Begin writes entry 0, which says that the store is new. It fails with fs.ErrExist if another caller came first.
func Begin(ctx context.Context, st store.Store) error {
	return st.Create(ctx, logKey(0), Encode(&pb.Ledger{}))
}

// Exists reports whether the log has any entry, damaged or not.
func Exists(ctx context.Context, st store.Store) (bool, error) {
	all, err := numbers(ctx, st)
	return len(all) > 0, err
}
