package ledger

import (
	"context"
	"errors"
	"io/fs"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// archiveKey holds what an archive's log knows and its manifests cannot, since the source may leave a checkpoint after it was copied.
const archiveKey = ".kedge-archive"

// WriteArchiveNote comes before an archive's entry is appended.
func WriteArchiveNote(ctx context.Context, st store.Store, entry *pb.Ledger) error {
	return putSmall(ctx, st, archiveKey, Encode(&pb.Ledger{Epoch: entry.Epoch, Identity: entry.Identity, ArchiveOf: entry.ArchiveOf, Gaps: entry.Gaps}))
}

// FindArchiveNote returns those fields of the last such entry, or nil if the file is missing or damaged. Release 0.7.0 wrote none.
func FindArchiveNote(ctx context.Context, st store.Store) (note *pb.Ledger, err error) {
	found := &pb.Ledger{}
	data, err := st.Get(ctx, archiveKey)
	if err == nil {
		err = Decode(data, found)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) || errors.Is(err, store.ErrOversized) {
		return note, nil
	}
	return found, err
}

// IsArchive reports whether an entry is of a store that `kedge archive` has filled, and on which no job has run.
func IsArchive(entry *pb.Ledger) bool { return len(entry.GetArchiveOf()) > 0 && entry.Location == "" }
