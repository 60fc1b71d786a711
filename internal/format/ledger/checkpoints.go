package ledger

import (
	"bytes"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

const checkpointsDir = "checkpoints"

// What Kedge writes under checkpointsDir. Nothing else is ever deleted.
var (
	drainName    = regexp.MustCompile(`^\d+-(\d+)/$`)
	manifestName = regexp.MustCompile(`^manifest-(\d+)(\.copy)?$`)
	fanName      = regexp.MustCompile(`^[0-9a-f]{2}/$`)
	bundleName   = regexp.MustCompile(`^[0-9a-f]{16}(-\d+)?\.bundle$`)
)

// Dir names the directory of one drain. A drain number is never used again, so
// a directory that has fallen out of use stays out of use.
func Dir(id, drain uint64) string { return fmt.Sprintf("%s/%d-%d", checkpointsDir, id, drain) }

// BundleKey names the file of the bundle at a position in its record. Bundles go round 64
// directories. After the first round the name has the position too, by which a striped store deals them out.
func BundleKey(dir string, position int, bundle uint64) string {
	name := fmt.Sprintf("%016x", bundle)
	if position >= 64 {
		name += fmt.Sprint("-", position)
	}
	return fmt.Sprintf("%s/%02x/%s.bundle", dir, position%64, name)
}

func manifestKey(dir string, id uint64) string { return fmt.Sprintf("%s/manifest-%d", dir, id) }

// WriteManifest stores record in dir, which already holds its bundles.
func WriteManifest(ctx context.Context, st store.Store, dir string, record *pb.Record) error {
	key, data := manifestKey(dir, record.Id), Seal(record)
	if err := st.Put(ctx, key, bytes.NewReader(data)); err != nil {
		return err
	}
	return st.Put(ctx, key+twinSuffix, bytes.NewReader(data))
}

// MendManifest rewrites the copies of a manifest that are missing or damaged, and returns their keys.
func MendManifest(ctx context.Context, st store.Store, dir string, record *pb.Record) ([]string, error) {
	return mendTwins(ctx, st, manifestKey(dir, record.Id), record)
}

// ReadManifest returns the record of a durable checkpoint.
func ReadManifest(ctx context.Context, st store.Store, entry *pb.DurableEntry) (*pb.Record, error) {
	record := &pb.Record{}
	if err := readTwins(ctx, st, manifestKey(entry.Dir, entry.Id), record, func() bool { return record.Id == entry.Id }); err != nil {
		return nil, err
	}
	return record, nil
}

// FindManifests lists the manifests in the drains' directories, whatever the store log says of them.
func FindManifests(ctx context.Context, st store.Store) (found []*pb.DurableEntry, err error) {
	dirs, err := st.List(ctx, checkpointsDir)
	if err != nil {
		return nil, err
	}
	for _, dir := range dirs {
		if !drainName.MatchString(dir) {
			continue
		}
		dir = checkpointsDir + "/" + strings.TrimSuffix(dir, "/")
		names, err := st.List(ctx, dir)
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			if match := manifestName.FindStringSubmatch(name); match != nil {
				id, _ := strconv.ParseUint(match[1], 10, 64) // no manifest verifies under an ID that overflows
				found = append(found, &pb.DurableEntry{Id: id, Dir: dir})
			}
		}
	}
	return slices.CompactFunc(found, func(a, b *pb.DurableEntry) bool { return a.Id == b.Id && a.Dir == b.Dir }), nil
}

// Sweep deletes old log entries, and the directories of drains up to number
// lastDrain that are not in use. Later drains are not the caller's to judge.
func Sweep(ctx context.Context, st store.Store, stored *pb.Ledger, lastDrain uint64, inUse map[string]bool) error {
	if err := compact(ctx, st, stored); err != nil {
		return err
	}
	names, err := st.List(ctx, checkpointsDir)
	if err != nil {
		return err
	}
	for _, name := range names {
		match := drainName.FindStringSubmatch(name)
		dir := checkpointsDir + "/" + strings.TrimSuffix(name, "/")
		if match == nil || inUse[dir] {
			continue
		}
		if drain, err := strconv.ParseUint(match[1], 10, 64); err != nil || drain > lastDrain {
			continue
		}
		if err := remove(ctx, st, dir, manifestName); err != nil {
			return err
		}
	}
	return nil
}

// remove deletes the files of dir that match, then its bundles, then dir.
func remove(ctx context.Context, st store.Store, dir string, files *regexp.Regexp) error {
	names, err := st.List(ctx, dir)
	for _, name := range names {
		if err == nil && files.MatchString(name) {
			err = st.Delete(ctx, dir+"/"+name)
		}
	}
	for _, name := range names {
		if err == nil && files == manifestName && fanName.MatchString(name) {
			err = remove(ctx, st, dir+"/"+strings.TrimSuffix(name, "/"), bundleName)
		}
	}
	if err != nil {
		return err
	}
	return st.Delete(ctx, dir+"/")
}
