package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// Sweep deletes old log entries, and the directories that are proven dispensable: stored has
// a tombstone for them or its epoch has reset them, or they have no manifest and so were never committed.
// What an earlier epoch has reset needs a tombstone too, since a backup may have brought it back.
// Those in use stay, and drains after lastDrain are not the caller's to judge.
func Sweep(ctx context.Context, st store.Store, stored *pb.Ledger, lastDrain uint64, inUse map[string]bool) error {
	drains, err := Drains(ctx, st)
	if err != nil {
		return err
	}
	failed := &Undeleted{}
	// Tombstones that came with the epoch's claim may be in a copy that was cut short within a file.
	claim := sync.OnceValue(func() *pb.Ledger { return readClaim(ctx, st, stored) })
	named := sync.OnceValue(func() uint64 { return newestWhole(ctx, st, stored, nil) })
	ended := sync.OnceValue(func() uint64 { return newestWhole(ctx, st, stored, Dirs(claim())) })
	whole := func(dir string) uint64 {
		if slices.Contains(claim().GetTombstones(), dir) {
			return ended()
		}
		return named()
	}
	failed.note(logDir, compact(ctx, st, stored))
	for _, d := range drains {
		if inUse[d.Dir] || d.Number > lastDrain {
			continue
		}
		var names []string
		remove := func(ctx context.Context) error { return removeDrain(ctx, st, d.Dir, names) }
		err := failed.unlessHung(ctx, d.Dir, func(ctx context.Context) (err error) {
			names, err = st.List(ctx, d.Dir)
			return err
		})
		switch {
		case err != nil:
		case d.ID <= stored.ResetAt && stored.ResetAt >= BaseID(stored.Epoch), !slices.ContainsFunc(names, manifestName.MatchString):
			err = failed.unlessHung(ctx, d.Dir, remove)
		case !slices.Contains(stored.Tombstones, d.Dir):
		case d.ID < stored.Floor && d.ID > whole(d.Dir):
			err = errNoSuccessor
		default:
			err = failed.unlessHung(ctx, d.Dir, remove)
		}
		failed.note(d.Dir, err)
	}
	if failed.first == nil || ctx.Err() != nil && len(failed.Hung) == 0 {
		return failed.first
	}
	return failed
}

// errNoSuccessor keeps a tombstone from taking effect in a copy of the store that lacks the files which it was written for.
var errNoSuccessor = errors.New("no later checkpoint has all its files in the store; `kedge recover` lists this one again")

// Spared returns a test for the checkpoints that a sweep leaves despite a tombstone, since no later one is whole.
func Spared(ctx context.Context, st store.Store, stored *pb.Ledger) func(id uint64) bool {
	whole := newestWhole(ctx, st, stored, Dirs(stored))
	return func(id uint64) bool { return max(stored.ResetAt, whole) < id && id < stored.Floor }
}

// readClaim returns the entry that began stored's epoch, or stored itself if that cannot be read.
func readClaim(ctx context.Context, st store.Store, stored *pb.Ledger) *pb.Ledger {
	if n := len(stored.Claims); n > 0 {
		if claim, err := ReadEntry(ctx, st, stored.Claims[n-1]); err == nil {
			return claim
		}
	}
	return stored
}

// newestWhole returns the ID of the newest of stored's checkpoints whose files can all be found, or 0. In the doubted directories, none may be cut short.
func newestWhole(ctx context.Context, st store.Store, stored *pb.Ledger, doubted []string) uint64 {
	for _, d := range slices.Backward(stored.Durable) {
		if record, err := ReadManifest(ctx, st, d); err != nil {
			continue
		} else if lacking, err := MissingBundles(ctx, st, d.Dir, record); err == nil && len(lacking) == 0 && (!slices.Contains(doubted, d.Dir) || AllEnd(ctx, st, d.Dir, record)) {
			return d.Id
		}
	}
	return 0
}

// AllEnd reports whether the end of each of record's files can be read, and is right.
func AllEnd(ctx context.Context, st store.Store, dir string, record *pb.Record) bool {
	mustBeWhole(record)
	return store.Each(st, len(record.Bundles), func(position int) error {
		return bundle.CheckEnd(bundle.InStore(ctx, st, BundleKey(dir, position, record.Bundles[position].Id)))
	}) == nil
}

// Undeleted is the error of a sweep that has done all its work, except in Dirs.
type Undeleted struct {
	Dirs  []string
	Hung  []string // those of them in which a call gave no answer
	first error
}

// sweepPatience is how long a directory may give no answer before the sweep goes on to the next.
const sweepPatience = 10 * time.Second

func (u *Undeleted) unlessHung(ctx context.Context, dir string, work func(context.Context) error) error {
	limited, cancel := store.WhileMoving(ctx, sweepPatience)
	defer cancel()
	err := work(limited)
	if err != nil && limited.Err() != nil && ctx.Err() == nil {
		u.Hung = append(u.Hung, dir)
		return fmt.Errorf("it gives no answer: %w", err)
	}
	return err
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
	manifests := keysOf(dir, names, manifestName)
	if slices.Contains(names, earlyName) {
		manifests = append(manifests, dir+"/"+earlyName)
	}
	if err := store.Each(st, len(manifests), func(i int) error { return st.Delete(ctx, manifests[i]) }); err != nil {
		return err
	}
	inner := keysOf(dir, names, fanName)
	if err := store.Each(st, len(inner), func(i int) error { return removeFan(ctx, st, strings.TrimSuffix(inner[i], "/")) }); err != nil {
		return err
	}
	return st.Delete(ctx, dir+"/")
}

// removeFan leaves any bundle that a power cut brings back to the next sweep.
func removeFan(ctx context.Context, st store.Store, fan string) error {
	names, err := st.List(ctx, fan)
	if err != nil {
		return err
	}
	if err := st.Discard(ctx, keysOf(fan, names, bundleName)); err != nil {
		return err
	}
	return st.Delete(ctx, fan+"/")
}

func keysOf(dir string, names []string, ours *regexp.Regexp) (keys []string) {
	for _, name := range names {
		if ours.MatchString(name) {
			keys = append(keys, dir+"/"+name)
		}
	}
	return keys
}
