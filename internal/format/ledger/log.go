package ledger

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

const (
	logDir = "log"
	// logTail entries are kept, so that a listing that races with the writer
	// still shows a recent one.
	logTail = 8
)

// ErrFenced means that another epoch has taken the next number of the log.
var ErrFenced = errors.New("a newer epoch has claimed the store")

func logKey(number uint64) string { return fmt.Sprintf("%s/%012d", logDir, number) }

// numbers returns the numbers of the log's entries, rising.
func numbers(ctx context.Context, st store.Store) ([]uint64, error) {
	names, err := st.List(ctx, logDir)
	var found []uint64
	for _, name := range names {
		name = strings.TrimSuffix(name, twinSuffix)
		if n, err := strconv.ParseUint(name, 10, 64); err == nil && logKey(n) == logDir+"/"+name {
			found = append(found, n)
		}
	}
	return slices.Compact(found), err
}

// Top returns the number of the newest entry, or 0 for a new store.
func Top(ctx context.Context, st store.Store) (uint64, error) {
	all, err := numbers(ctx, st)
	if err == nil && isNew(all) {
		all, err = numbersIfDrained(ctx, st)
	}
	if err != nil || len(all) == 0 {
		return 0, err
	}
	return all[len(all)-1], nil
}

func isNew(numbers []uint64) bool { return len(numbers) == 0 || numbers[len(numbers)-1] == 0 }

// numbersIfDrained tells a new store from one that has lost its log. Taken for
// new, that one would start the job over.
func numbersIfDrained(ctx context.Context, st store.Store) ([]uint64, error) {
	if drained, err := Unlisted(ctx, st, &pb.Ledger{}); err != nil || len(drained) == 0 {
		return nil, err
	}
	// The log is written first, so a store that was new a moment ago has one by now.
	all, err := numbers(ctx, st)
	if err == nil && isNew(all) {
		err = mismatch("the store has checkpoints, but its log/ directory, which lists them, is missing or empty")
	}
	return all, err
}

// ReadEntry returns entry number. Entry 0 is empty.
func ReadEntry(ctx context.Context, st store.Store, number uint64) (*pb.Ledger, error) {
	entry := &pb.Ledger{}
	if number == 0 {
		return entry, nil
	}
	if err := readTwins(ctx, st, logKey(number), entry, func() bool { return entry.Number == number }); err != nil {
		return nil, err
	}
	return entry, nil
}

// Read returns the newest entry, which is empty for a new store.
func Read(ctx context.Context, st store.Store) (*pb.Ledger, error) {
	top, err := Top(ctx, st)
	if err != nil {
		return nil, err
	}
	return ReadEntry(ctx, st, top)
}

// LastGood returns the newest entry that verifies, which is empty if none does, and the number of the newest of all.
func LastGood(ctx context.Context, st store.Store) (entry *pb.Ledger, top uint64, err error) {
	all, err := numbers(ctx, st)
	if err != nil || len(all) == 0 {
		return &pb.Ledger{}, 0, err
	}
	top = all[len(all)-1]
	for _, n := range slices.Backward(all) {
		if entry, err = ReadEntry(ctx, st, n); !errors.Is(err, ErrDamaged) {
			return entry, top, err
		}
	}
	return &pb.Ledger{}, top, nil
}

// Append writes entry under its number, or fails with ErrFenced. Every leader of
// an epoch gives a number the same contents, so finding the entry there is success.
func Append(ctx context.Context, st store.Store, entry *pb.Ledger) error {
	if err := unmarkJob(ctx, st, entry); err != nil {
		return err
	}
	key, data := logKey(entry.Number), Encode(entry)
	err := withRoom(ctx, st, func() error { return st.Create(ctx, key, data) })
	if errors.Is(err, fs.ErrExist) {
		_, err = holds(ctx, st, entry.Number, entry)
	}
	if err != nil {
		return err
	}
	// This also syncs the directory, which whoever made key may not have lived to do.
	if err := putSmall(ctx, st, key+twinSuffix, data); err != nil {
		return err
	}
	return markJob(ctx, st, entry)
}

// MendEntry is MendManifest for an entry of the log that has been appended.
func MendEntry(ctx context.Context, st store.Store, entry *pb.Ledger) ([]string, error) {
	return mendTwins(ctx, st, logKey(entry.Number), entry, func(a, b *pb.Ledger) bool { return proto.Equal(a, b) })
}

// holds reports whether entry number exists, and fails if it is not of own's epoch.
func holds(ctx context.Context, st store.Store, number uint64, own *pb.Ledger) (bool, error) {
	entry, err := ReadEntry(ctx, st, number)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	case errors.Is(err, ErrDamaged), err == nil && (entry.Epoch != own.Epoch || entry.Nonce != own.Nonce):
		return true, ErrFenced
	}
	return true, err
}

// Check fails unless the store is still that of entry's epoch. It fails with ErrFenced if an epoch was claimed
// after entry. A claim takes the first free number and is never deleted, so it is found by reading on.
func Check(ctx context.Context, st store.Store, entry *pb.Ledger) error {
	last, err := lastOwn(ctx, st, entry)
	if err != nil {
		return err
	}
	if begun, err := isBegun(ctx, st, last+1); !begun {
		return err
	}
	for n := last + 1; ; n++ {
		if found, err := holds(ctx, st, n, entry); err != nil || !found {
			return err
		}
	}
}

// HasGrown reports whether the log has an entry after top. It does not rely on a listing, which a client of NFS may have kept.
func HasGrown(ctx context.Context, st store.Store, top uint64) (bool, error) {
	if begun, err := isBegun(ctx, st, top+1); begun || err != nil {
		return begun, err
	}
	now, err := Top(ctx, st)
	return now > top, err
}

// isBegun asks for both copies of an entry at once, since neither is likely to be there.
func isBegun(ctx context.Context, st store.Store, number uint64) (bool, error) {
	keys := []string{logKey(number), logKey(number) + twinSuffix}
	answers := make([]error, len(keys))
	_ = store.Each(st, len(keys), func(i int) error {
		_, answers[i] = st.Get(ctx, keys[i])
		return nil
	})
	if slices.Contains(answers, nil) {
		return true, nil
	} else if unknown := slices.IndexFunc(answers, func(err error) bool { return !errors.Is(err, fs.ErrNotExist) }); unknown >= 0 {
		return false, fmt.Errorf("read %s: %w", keys[0], answers[unknown])
	}
	return false, nil
}

// lastOwn returns the number of an entry of own's epoch that is no older than own. A store with none is another
// job's, a backup or an empty mount point. Only an entry that a later epoch could have written fences.
func lastOwn(ctx context.Context, st store.Store, own *pb.Ledger) (uint64, error) {
	entry, err := ReadEntry(ctx, st, own.Number)
	if errors.Is(err, ErrDamaged) {
		return own.Number, nil // which its writer mends
	} else if errors.Is(err, fs.ErrNotExist) {
		entry, _, err = LastGood(ctx, st) // a later leader may have compacted the log
	}
	switch {
	case err != nil:
		return 0, err
	case entry.Number >= own.Number && entry.Epoch == own.Epoch && entry.Nonce == own.Nonce:
		return entry.Number, nil
	case entry.Number >= own.Number, entry.Epoch > own.Epoch:
		return 0, ErrFenced
	}
	return 0, errcode.New(errcode.Unreachable, "the store's log no longer has entry %d, which these agents wrote, so nothing in the store is changed or called durable: "+
		"if the store was moved, put it back; if it was replaced, stop the agents and start them again", own.Number)
}

// compact deletes the entries well before stored, other than claims and the entry
// before each. A leader may not know that its last append took effect, and reads on from there.
func compact(ctx context.Context, st store.Store, stored *pb.Ledger) error {
	all, err := numbers(ctx, st)
	for _, n := range all {
		if err == nil && n+logTail < stored.Number && !slices.Contains(stored.Claims, n) && !slices.Contains(stored.Claims, n+1) {
			err = errors.Join(st.Delete(ctx, logKey(n)+twinSuffix), st.Delete(ctx, logKey(n)))
		}
	}
	return err
}
