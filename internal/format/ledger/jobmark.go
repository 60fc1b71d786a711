package ledger

import (
	"context"
	"errors"
	"io/fs"
	"strings"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// jobKey is an empty file that a job's store has, and that goes before a reset is logged. So beside a reset it
// shows that a backup was copied over the store. The checkpoints cannot show that, as they may have yet to be deleted.
const jobKey = "job"

// markJob comes before an entry is appended.
func markJob(ctx context.Context, st store.Store, entry *pb.Ledger) error {
	if entry.Job == "" && entry.ResetAt != 0 {
		return st.Delete(ctx, jobKey)
	} else if entry.Job == "" {
		return nil
	}
	if _, err := st.Get(ctx, jobKey); errors.Is(err, fs.ErrNotExist) {
		// The word that the store is new must not be all that a purge leaves of the log.
		if err := st.Delete(ctx, logKey(0)); err != nil {
			return err
		}
		_ = st.Put(ctx, jobKey, strings.NewReader("")) // a full store must still take entries, and the next tries again
	}
	return nil
}

// HasJobMark reports whether the store has files from a time when its job had saved and was not reset.
func HasJobMark(ctx context.Context, st store.Store) (bool, error) {
	_, err := st.Get(ctx, jobKey)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}
