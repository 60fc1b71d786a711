package ledger

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// jobKey is an empty file that comes after the log has the job's first save, and goes before a reset is logged. So beside a log
// that has no save, it shows that the two are of different times. A reset's checkpoints cannot show that, as they may have yet to be deleted.
const jobKey = "job"

// HasSaved reports whether entry's job has saved. A log that was rebuilt may know that, and not the job's name.
func HasSaved(entry *pb.Ledger) bool { return entry.GetJob() != "" || entry.GetUnheard() }

// unmarkJob comes before an entry is appended.
func unmarkJob(ctx context.Context, st store.Store, entry *pb.Ledger) error {
	if !HasSaved(entry) && entry.ResetAt != 0 {
		if marked, err := HasJobMark(ctx, st); !marked {
			return err
		}
		return st.Delete(ctx, jobKey)
	}
	return nil
}

// markJob comes after an entry is appended.
func markJob(ctx context.Context, st store.Store, entry *pb.Ledger) error {
	if !HasSaved(entry) {
		return nil
	}
	_, err := st.Get(ctx, jobKey)
	unmarked := errors.Is(err, fs.ErrNotExist)
	// The word that the store is new must not be all that a purge leaves of the log. A store may also have been copied over a new one.
	if unmarked || slices.Contains(entry.Claims, entry.Number) {
		if err := st.Delete(ctx, logKey(0)); err != nil {
			return err
		}
	}
	if !unmarked {
		return nil
	}
	// A leader that was deposed may repeat an entry, after the next has reset the job.
	if top, err := Top(ctx, st); err != nil || top != entry.Number {
		return err
	}
	_ = st.Put(ctx, jobKey, strings.NewReader("")) // a full store must still take entries, and the next tries again
	return nil
}

// HasJobMark reports whether the store has files from a time when its job had saved and was not reset. A file with anything in it is the user's.
func HasJobMark(ctx context.Context, st store.Store) (bool, error) {
	data, err := st.Get(ctx, jobKey)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil && len(data) == 0, err
}
