package watched

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// A program may rename or pack an output, as at a month's end, before the set that counts its rows has been saved.
// So the watcher holds each output open, and makes a spare of one that leaves its name with records from both sides of a set.
// It does the same for a file that ends at a set, since the program may pack that file only as it begins the next.

// rotations has the outputs in one node's care.
type rotations struct {
	node     *watcher
	held     map[string]*os.File
	launched map[uint64]mark     // what each was when the launch began, by inode
	outlived map[string][]string // by a set's key: the outputs that were held, and have left since
	glimpses map[string]glimpse  // by a set's key
}

// look follows a listing of the sets.
func (r *rotations) look() (err error) {
	// A name that this node remembers may be gone from the listing. A save reports a directory that cannot be read.
	paths, unlisted := listOutputs(r.node.matcher, r.node.cares)
	slices.Sort(paths)
	for path, f := range r.held {
		now, unseen := os.Stat(path)
		was, _ := f.Stat()
		_, isListed := slices.BinarySearch(paths, path)
		if gone, replaced := unlisted == nil && !isListed, unseen == nil && !os.SameFile(was, now); gone || replaced {
			delete(r.held, path)
			for _, g := range r.glimpses {
				delete(g.marks, path)
			}
			err = cmp.Or(err, r.node.lister.list()) // a set may have come just before the move
			err = cmp.Or(err, r.node.endings.left(r.node, path, r.keep(path, f)))
			delete(r.node.marked, path) // a new file may now get its inode's number
			f.Close()
		}
	}
	var limit unix.Rlimit
	err = cmp.Or(err, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	for _, path := range paths {
		if r.held[path] == nil && uint64(len(r.held)) < limit.Cur/2 {
			if f, _, err := open(path); err == nil {
				r.held[path] = f
			}
		}
	}
	r.glimpseSets()
	return cmp.Or(err, r.node.endings.settled())
}

// cover follows the marking of a set's outputs, and has their rows in spares.
func (r *rotations) cover(key string) (against string, err error) {
	if err := cmp.Or(r.node.hiding.checkAdmitted(), r.look(), r.node.endings.missed); err != nil {
		return "", err
	}
	r.countEnded(key)
	if unkept := r.node.spares.cover(key, r.node.marks); unkept != nil {
		against = unkept.Error() // there may be room for a later set
	}
	r.node.spares.ended = endedAt(r.node, key)
	r.noteEmptied(key)
	r.noteLater(key)
	return against, nil
}

// keep copies what the unsaved sets count of a file that has left its name. If that fails, none of them is saved.
func (r *rotations) keep(output string, f *os.File) (mayHaveRecords bool) {
	m, keys := r.node.matcher, slices.Sorted(maps.Keys(r.node.lister.sets))
	c := &spare{lengths: map[string]int64{}}
	var bytes, records int64
	end, unread := fileOf(m, output).scan(f, 0, func(row rowStart) bool {
		for ; len(keys) > 0 && keys[0] < row.key; keys = keys[1:] {
			if r.outlived[keys[0]] = append(r.outlived[keys[0]], output); records > 0 {
				c.lengths[keys[0]], c.until, bytes = row.offset, keys[0], row.offset
			}
		}
		records++
		return len(keys) > 0
	})
	for i := 0; i < len(keys) && unread != nil; i++ { // as on NFS, if another node has deleted it
		c.lengths[keys[i]], c.until, bytes = math.MaxInt64, keys[i], math.MaxInt64
	}
	opened := fmt.Sprint("/proc/self/fd/", f.Fd())
	outlived := r.setsOutlived(opened, keys)
	for _, key := range outlived {
		r.outlived[key] = append(r.outlived[key], output)
	}
	if unread == nil && records > 0 && len(outlived) > 0 {
		c.endsAt, c.until, bytes = outlived, slices.Max(outlived), end
	}
	c.wanted = bytes
	counted, _, _ := markOf(opened, bytes)
	if isBack := counted.Bytes == bytes && counted.describes(output); bytes > 0 && !isBack && r.node.spares.add(output, c) == nil {
		_ = c.fill(opened, counted)
	}
	return records > 0 || unread != nil
}

func isNumbered(file outputFile) bool {
	return file.isSeries() && dateInName.MatchString(filepath.Base(file.path))
}

// setsOutlived returns those of the sorted keys whose sets were begun while a file still had its name.
// Where that is not known, the first counts, since a month too many can be deleted, and one too few may be packed over.
func (r *rotations) setsOutlived(opened string, keys []string) (outlived []string) {
	var stat unix.Stat_t
	unseen := unix.Stat(opened, &stat)
	target, _ := os.Readlink(opened)
	isUndated := unseen != nil || unhidden(target) != target // only the link to a hidden file has left
	for i, key := range keys {
		beganNs, leftNs := r.beganNs(key), stat.Ctim.Nano()
		if isUnknown := isUndated || beganNs == leftNs; beganNs < leftNs || i == 0 && isUnknown {
			outlived = append(outlived, key)
		}
	}
	return outlived
}

func (r *rotations) beganNs(key string) int64 {
	beganNs := int64(math.MaxInt64)
	for _, path := range r.node.lister.sets[key].paths {
		beganNs = min(beganNs, stampOf(path).ModifiedNs)
	}
	return beganNs
}

// countEnded has a set count each file that ended at it, if the program has since gone on to another name of that series.
// A name that is used again is left out: its program might not move it a second time, and would add the next month to it. See ended.go.
func (r *rotations) countEnded(key string) {
	w, all := r.node, newSeries(r.node.matcher)
	hasLeft := func(c *spare) bool { return c.lengths != nil }
	for path := range w.marks {
		if !slices.ContainsFunc(w.spares.of[path], hasLeft) {
			all.goesOnTo(located{path: path}, w.spans[path])
		}
	}
	for output, copies := range w.spares.of {
		_, isUsedAgain := w.marks[output]
		for _, c := range copies {
			if !isUsedAgain && slices.Contains(c.endsAt, key) && isNumbered(fileOf(w.matcher, output)) && all.newest[all.idOf(located{path: output})] > key {
				c.lengths[key] = c.wanted
			}
		}
	}
}
