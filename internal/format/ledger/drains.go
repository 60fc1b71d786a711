package ledger

import (
	"context"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// Drain is a directory that a drain has made, whatever the store log says of it.
type Drain struct {
	Dir        string
	ID, Number uint64
}

func parseDrain(dir string) (d Drain, ok bool) {
	match := drainName.FindStringSubmatch(path.Base(dir) + "/")
	if match == nil {
		return d, false
	}
	id, badID := strconv.ParseUint(match[1], 10, 53)
	number, badNumber := strconv.ParseUint(match[2], 10, 53)
	return Drain{dir, id, number}, badID == nil && badNumber == nil
}

// Drains lists the drains' directories.
func Drains(ctx context.Context, st store.Store) (found []Drain, err error) {
	names, err := st.List(ctx, checkpointsDir)
	for _, name := range names {
		if d, ok := parseDrain(path.Join(checkpointsDir, name)); ok && strings.HasSuffix(name, "/") {
			found = append(found, d)
		}
	}
	return found, err
}

// Manifests returns the IDs that have a manifest in dir, damaged or not.
func Manifests(ctx context.Context, st store.Store, dir string) (ids []uint64, err error) {
	names, err := st.List(ctx, dir)
	for _, name := range names {
		if match := manifestName.FindStringSubmatch(name); match != nil {
			id, _ := strconv.ParseUint(match[1], 10, 64) // no manifest verifies under an ID that overflows
			ids = append(ids, id)
		}
	}
	return slices.Compact(ids), err
}

// ManifestsBeside is Manifests, except that an old directory which no restore needs is unread if it alone cannot be listed.
func ManifestsBeside(ctx context.Context, st store.Store, log *pb.Ledger, dir string) (ids []uint64, unread bool, err error) {
	return manifestsBeside(ctx, st, log, dir, recallPatience)
}

// glanceAtManifests is ManifestsBeside for a check that every start makes, and that concludes nothing from an unread directory.
func glanceAtManifests(ctx context.Context, st store.Store, log *pb.Ledger, dir string) (ids []uint64, unread bool, err error) {
	return manifestsBeside(ctx, st, log, dir, leastPatience)
}

func manifestsBeside(ctx context.Context, st store.Store, log *pb.Ledger, dir string, patience time.Duration) (ids []uint64, unread bool, err error) {
	read := func(ctx context.Context) (err error) {
		ids, err = Manifests(ctx, st, dir)
		return err
	}
	drain, _ := parseDrain(dir)
	needed := func(d *pb.DurableEntry) bool { return d.Dir == dir && d.Id >= log.Floor }
	if drain.ID < log.Floor && !slices.ContainsFunc(log.Durable, needed) {
		unread, err = readOld(ctx, st, patience, read)
	} else {
		err = read(ctx)
	}
	return ids, unread, err
}

// FindBundles reports, for each of record's bundles, whether dir has its file.
func FindBundles(ctx context.Context, st store.Store, dir string, record *pb.Record) ([]bool, error) {
	mustBeWhole(record)
	listed := make([][]string, min(fans, len(record.Bundles)))
	if err := store.Each(st, len(listed), func(fan int) (err error) {
		listed[fan], err = st.List(ctx, fanDir(dir, fan))
		return err
	}); err != nil {
		return nil, err
	}
	found := make([]bool, len(record.Bundles))
	for position, b := range record.Bundles {
		found[position] = slices.Contains(listed[position%fans], path.Base(BundleKey(dir, position, b.Id)))
	}
	return found, nil
}

// MissingBundles returns the positions of those of record's bundles that dir lacks.
func MissingBundles(ctx context.Context, st store.Store, dir string, record *pb.Record) (positions []uint32, err error) {
	found, err := FindBundles(ctx, st, dir, record)
	return lacking(found), err
}

func lacking(found []bool) (positions []uint32) {
	for position, there := range found {
		if !there {
			positions = append(positions, uint32(position))
		}
	}
	return positions
}

// Resume returns the positions of the bundles that an interrupted drain has left in
// dir. Their writers may have died before they synced the names, so it does that.
func Resume(ctx context.Context, st store.Store, dir string, record *pb.Record) (positions []uint32, err error) {
	found, err := FindBundles(ctx, st, dir, record)
	if err != nil {
		return nil, err
	}
	var used []string
	for position, there := range found {
		if there {
			positions, used = append(positions, uint32(position)), append(used, fanDir(dir, position))
		}
	}
	slices.Sort(used)
	used = slices.Compact(used)
	if err := store.Each(st, len(used), func(i int) error { return st.Put(ctx, used[i]+"/"+resumedName, strings.NewReader("")) }); err != nil {
		return nil, err
	}
	return positions, nil
}

// Dirs returns the directories of entry's checkpoints, durable and unfinished.
func Dirs(entry *pb.Ledger) (dirs []string) {
	for _, d := range entry.GetDurable() {
		dirs = append(dirs, d.Dir)
	}
	for _, u := range entry.GetUnfinished() {
		dirs = append(dirs, u.Dir)
	}
	return dirs
}

// Unlisted returns the drains that have a manifest, and that entry neither names nor has reset.
func Unlisted(ctx context.Context, st store.Store, entry *pb.Ledger) (unlisted []Drain, err error) {
	drains, err := Drains(ctx, st)
	listed := Dirs(entry)
	for _, d := range drains {
		if d.ID <= entry.ResetAt || slices.Contains(listed, d.Dir) {
			continue
		}
		if ids, _, err := glanceAtManifests(ctx, st, entry, d.Dir); err != nil {
			return nil, err
		} else if len(ids) > 0 {
			unlisted = append(unlisted, d)
		}
	}
	return unlisted, err
}
