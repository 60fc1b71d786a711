package watched

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"slices"
)

// Where it is not clear that the files of an earlier label are dispensable, they are saved beside a set. That costs only room and time.

// filesOf returns the files in this node's care that have one of some keys.
func (w *watcher) filesOf(keys []string) (paths []string, err error) {
	for _, dir := range where(w.dirs(), func(dir string) bool { return len(keys) > 0 && w.cares(dir) }) {
		err = cmp.Or(err, walk(dir, func(path string, e fs.DirEntry) bool {
			n, ok := w.parse(path)
			if !ok || n.pointer || w.restart[n.pattern].dir != dir || n.key != "" && !slices.Contains(keys, n.key) {
				return false
			} else if n.whole && !e.IsDir() {
				paths = append(paths, path)
				return false
			}
			return e.IsDir() || e.Type() == fs.ModeSymlink
		}))
	}
	return paths, err
}

// restOfSet returns a set's files that are not among the sorted ones heard of. Those are the links to nothing in its directories. A slot
// also has the files there that do not change, and any that was written after a time. They do not count as parts, so that an
// earlier turn's file cannot hide that a set was given up.
func (w *watcher) restOfSet(key string, heard []string, afterNs int64) (rest []slice, err error) {
	if w.naming == byRename {
		return nil, nil
	}
	paths, err := w.filesOf([]string{key})
	for _, path := range paths {
		if _, known := slices.BinarySearch(heard, path); known {
			continue
		}
		n, _ := w.parse(path)
		now, describe := stampOf(path), w.examine
		if n.inside && now == (stamp{}) {
			describe = readWhole
		} else if w.naming != bySlot || !n.inside && now.modifiedNs <= afterNs {
			continue
		}
		// A pipe, or a file that its owner cannot read, holds nothing to restart from.
		if f, unfit := describe(path); unfit == nil {
			f.Unheard = true
			rest = append(rest, f)
		}
	}
	return rest, err
}

// inTheWay returns what stands where files that were saved beside a set are to be put back.
func (w *watcher) inTheWay(dir, key string, missing []slice) (stale []string) {
	for _, s := range missing {
		if n, _ := w.parse(s.Path); n.pointer || n.key >= key || w.dirOf(s.Path) != dir {
			continue
		} else if link, linked := w.linkAbove(s.Path, true); linked {
			stale = append(stale, link)
		} else if _, err := os.Lstat(s.Path); err == nil {
			stale = append(stale, s.Path)
		}
	}
	return sorted(stale)
}

// beside returns the keys of what is saved with a set.
func (s *sets) beside(c *set) (keys []string) {
	// A script may pack its old sets anew. So may a second phase seem to, that counts from 1 again, and the set that it wrote last is then the job's result.
	if c.last && len(s.behind) > 0 && !slices.ContainsFunc(s.behind, behind.isUnsaved) {
		newest := slices.MaxFunc(s.behind, func(a, b behind) int { return cmp.Compare(a.ModifiedNs, b.ModifiedNs) })
		keys = append(keys, s.naming.key(newest.label))
	}
	return keys
}

func (b behind) isUnsaved() bool { return b.Past != repacked }

func (b behind) note() string {
	if b.isUnsaved() {
		return b.String()
	}
	return fmt.Sprintf("%s has been replaced after a set with a higher label was written; the last set to be so replaced is saved when the job finishes", b.Path)
}
