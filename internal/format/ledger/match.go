package ledger

import (
	"cmp"
	"context"
	"slices"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// Match fails with errcode.Unsafe if entry is older or newer than the checkpoints
// beside it, as in a backup or in a copy that was made while the job ran. That
// means nothing unless entry is still the newest afterwards.
func Match(ctx context.Context, st store.Store, entry *pb.Ledger) error {
	checks := []func(context.Context, store.Store, *pb.Ledger) error{matchDrains, matchRollbacks, matchJobMark}
	verdicts := make([]error, len(checks))
	_ = store.Each(st, len(checks), func(i int) error {
		verdicts[i] = checks[i](ctx, st, entry)
		return nil
	})
	return cmp.Or(verdicts...)
}

// matchJobMark finds a log from before the job's first save, and a backup that was copied over a reset.
func matchJobMark(ctx context.Context, st store.Store, entry *pb.Ledger) error {
	if HasSaved(entry) {
		return nil
	}
	if marked, err := HasJobMark(ctx, st); !marked {
		return err
	}
	return mismatch("the store has files of a job that has saved, and its log knows of no save")
}

// matchRollbacks finds a rollback from after entry, whose manifest lies in the directory of a checkpoint that entry names.
func matchRollbacks(ctx context.Context, st store.Store, entry *pb.Ledger) error {
	dirs := slices.Compact(slices.Sorted(slices.Values(Dirs(entry))))
	return store.Each(st, len(dirs), func(i int) error {
		ids, _, err := glanceAtManifests(ctx, st, entry, dirs[i])
		drain, _ := parseDrain(dirs[i])
		for _, id := range ids {
			if id == drain.ID || id < BaseID(entry.Epoch) || Lists(entry, id) {
				continue
			}
			later := id > LastID(entry.Epoch)
			if !later {
				record, err := FindManifest(ctx, st, &pb.DurableEntry{Id: id, Dir: dirs[i]})
				if err != nil {
					return err
				}
				// An entry announces each manifest, after its commit.
				later = record.GetEpochNonce() != 0 && (record.EpochNonce != entry.Nonce || record.LogEntry >= entry.Number)
			}
			if later {
				return mismatch("the store's log is older than its data: it does not know of " + manifestKey(dirs[i], id))
			}
		}
		return err
	})
}

// matchDrains goes by the directories that have a manifest.
func matchDrains(ctx context.Context, st store.Store, entry *pb.Ledger) error {
	unlisted, err := Unlisted(ctx, st, entry)
	if err != nil || len(unlisted) == 0 {
		return err
	}
	last := entry.LastDrain
	for _, dir := range Dirs(entry) {
		d, _ := parseDrain(dir)
		last = max(last, d.Number)
	}
	for _, d := range unlisted {
		if d.Number > last {
			return mismatch("the store's log is older than its data: it does not know of " + d.Dir)
		}
	}
	location, err := st.Location(ctx)
	if err != nil {
		return err
	}
	for _, d := range entry.Durable {
		if ids, unread, err := glanceAtManifests(ctx, st, entry, d.Dir); err != nil {
			return err
		} else if !d.Lost && !unread && !slices.Contains(ids, d.Id) {
			return mismatch("the store's log does not match its data: it lists " + d.Dir + ", which is missing, and not " + unlisted[0].Dir)
		}
		// A copy may have got the newest manifest and not its bundles. The log's tombstones are then for the only whole checkpoints.
		// Where the store has not moved, the nodes may have what is missing.
		if location == entry.Location || d.Id != entry.Floor || d.Lost || len(d.Bad) > 0 {
			continue
		}
		if record, _ := ReadManifest(ctx, st, d); record == nil {
			continue // whoever loads it says why
		} else if lacking, err := SpoiledBundles(ctx, st, d.Dir, record); err != nil {
			return err
		} else if len(lacking) > 0 {
			return mismatch("the store's log does not match its data: it lists " + d.Dir + ", which lacks files, and not " + unlisted[0].Dir)
		}
	}
	return nil
}

func mismatch(what string) error {
	return errcode.New(errcode.Unsafe, "%s. Nothing was deleted. If the store is being copied, let that finish; otherwise run `kedge recover`, which rebuilds the log", what)
}
