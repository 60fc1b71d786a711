package ledger

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// Sweep deletes old log entries, and the directories that are proven dispensable: stored has
// a tombstone for them or has reset them, or they have no manifest and so were never committed.
// Those in use stay, and drains after lastDrain are not the caller's to judge.
func Sweep(ctx context.Context, st store.Store, stored *pb.Ledger, lastDrain uint64, inUse map[string]bool) error {
	if err := compact(ctx, st, stored); err != nil {
		return err
	}
	drains, err := Drains(ctx, st)
	if err != nil {
		return err
	}
	for _, d := range drains {
		if inUse[d.Dir] || d.Number > lastDrain {
			continue
		}
		names, err := st.List(ctx, d.Dir)
		if err != nil {
			return err
		}
		if slices.Contains(stored.Tombstones, d.Dir) || d.ID <= stored.ResetAt || !slices.ContainsFunc(names, manifestName.MatchString) {
			if err := removeDrain(ctx, st, d.Dir, names); err != nil {
				return err
			}
		}
	}
	return nil
}

// removeDrain deletes the manifests among names first, so that none outlives its bundles.
func removeDrain(ctx context.Context, st store.Store, dir string, names []string) error {
	if err := removeFiles(ctx, st, dir, names, manifestName); err != nil {
		return err
	}
	for _, name := range names {
		if !fanName.MatchString(name) {
			continue
		}
		fan := dir + "/" + strings.TrimSuffix(name, "/")
		bundles, err := st.List(ctx, fan)
		if err != nil {
			return err
		}
		if err := removeFiles(ctx, st, fan, bundles, bundleName); err != nil {
			return err
		}
		if err := st.Delete(ctx, fan+"/"); err != nil {
			return err
		}
	}
	return st.Delete(ctx, dir+"/")
}

func removeFiles(ctx context.Context, st store.Store, dir string, names []string, ours *regexp.Regexp) error {
	for _, name := range names {
		if ours.MatchString(name) {
			if err := st.Delete(ctx, dir+"/"+name); err != nil {
				return err
			}
		}
	}
	return nil
}
