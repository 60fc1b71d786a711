package epoch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// Salvage gets a store going whose newest log entry and its copy are both
// damaged, by repeating the newest good one. It reports whether it had to.
func Salvage(ctx context.Context, st store.Store, random *rand.Rand) (bool, error) {
	top, err := ledger.Top(ctx, st)
	if err != nil {
		return false, err
	}
	for n := top; ; n-- {
		entry, err := ledger.ReadEntry(ctx, st, n)
		switch {
		case err == nil && n == top:
			return false, nil
		case err == nil:
			if err := relist(ctx, st, entry); err != nil {
				return true, err
			}
			if err = appendClaim(ctx, st, successor(entry, top+1, random)); errors.Is(err, ledger.ErrFenced) {
				_, err = Salvage(ctx, st, random) // another writer came next, and its entry will do if it is good
			}
			return true, err
		case !errors.Is(err, ledger.ErrDamaged):
			return false, fmt.Errorf("no good entry is left in the store log: %w", err)
		}
	}
}

// relist adds to entry the checkpoints that a later one may have made durable.
// A manifest is written after its bundles and deleted before them, so these are whole.
func relist(ctx context.Context, st store.Store, entry *pb.Ledger) error {
	found, err := ledger.FindManifests(ctx, st)
	if err != nil {
		return err
	}
	byID := func(a, b *pb.DurableEntry) int { return cmp.Compare(a.Id, b.Id) }
	slices.SortFunc(found, byID)
	floor := entry.Floor
	for _, d := range slices.Backward(found) {
		i, listed := slices.BinarySearchFunc(entry.Durable, d, byID)
		if listed || d.Id <= entry.ResetAt || catalog.InGap(entry.Gaps, d.Id) || d.Id < floor && !slices.Contains(entry.Pins, d.Id) {
			continue
		}
		record, err := ledger.ReadManifest(ctx, st, d)
		if errors.Is(err, ledger.ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		if record.Id > entry.Floor {
			entry.Job, entry.Size, entry.Floor = record.Job, record.Size, record.Id
		}
		entry.Durable, entry.Gaps = slices.Insert(entry.Durable, i, d), append(entry.Gaps, catalog.Unknown(entry, record.Gaps)...)
		if record.Pin && !slices.Contains(slices.Concat(entry.Pins, entry.Unpinned), d.Id) {
			entry.Pins = append(entry.Pins, d.Id)
		}
	}
	return nil
}
