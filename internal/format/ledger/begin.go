package ledger

import (
	"context"
	"errors"
	"io/fs"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// Begin writes entry 0, which says that the store is new, and gives it its identity. It fails with fs.ErrExist if another caller came first.
func Begin(ctx context.Context, st store.Store, identity []byte) error {
	return st.Create(ctx, logKey(0), Encode(&pb.Ledger{Identity: identity}))
}

// BeginArchive is Begin for a store that is to be filled from another, and on which no job may start before that.
func BeginArchive(ctx context.Context, st store.Store, identity, source []byte) error {
	return st.Create(ctx, logKey(0), Encode(&pb.Ledger{Identity: identity, ArchiveOf: source}))
}

// FirstEntry returns entry 0, which is empty if the store no longer has it.
func FirstEntry(ctx context.Context, st store.Store) (*pb.Ledger, error) {
	entry := &pb.Ledger{}
	err := readTwins(ctx, st, logKey(0), entry, func() bool { return true })
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) {
		return &pb.Ledger{}, nil
	}
	return entry, err
}

// FirstIdentity returns what Begin was given, or nil if the store no longer says. Release 0.5.0 gave none.
func FirstIdentity(ctx context.Context, st store.Store) ([]byte, error) {
	entry, err := FirstEntry(ctx, st)
	return entry.Identity, err
}

// Exists reports whether the log has any entry, damaged or not, and whether it has any but entry 0.
func Exists(ctx context.Context, st store.Store) (exists, used bool, err error) {
	all, err := numbers(ctx, st)
	return len(all) > 0, !isNew(all), err
}
