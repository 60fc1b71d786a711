package ledger

import (
	"cmp"
	"context"
	"fmt"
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
	drains, err := Drains(ctx, st)
	if err != nil {
		return err
	}
	failed := &Undeleted{}
	failed.note(logDir, compact(ctx, st, stored))
	for _, d := range drains {
		if inUse[d.Dir] || d.Number > lastDrain {
			continue
		}
		names, err := st.List(ctx, d.Dir)
		if err == nil && (slices.Contains(stored.Tombstones, d.Dir) || d.ID <= stored.ResetAt || !slices.ContainsFunc(names, manifestName.MatchString)) {
			err = removeDrain(ctx, st, d.Dir, names)
		}
		failed.note(d.Dir, err)
	}
	if failed.first == nil || ctx.Err() != nil {
		return failed.first
	}
	return failed
}

// Undeleted is the error of a sweep that has done all its work, except in Dirs.
type Undeleted struct {
	Dirs  []string
	first error
}

func (u *Undeleted) note(dir string, err error) {
	if err != nil {
		u.Dirs, u.first = append(u.Dirs, dir), cmp.Or(u.first, err)
	}
}

func (u *Undeleted) Error() string {
	return fmt.Sprintf("files that are no longer needed stay in %d of the store's directories, first in %s: %v", len(u.Dirs), u.Dirs[0], u.first)
}

func (u *Undeleted) Unwrap() error { return u.first }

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
