package watched

import (
	"cmp"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/vfs"
)

const asidePrefix = "kedge-aside-"

func asideName() string { return asidePrefix + time.Now().Format("20060102-150405.000000") }

// moveAside puts the paths in each fixed directory under a new one there, where they keep their relative names.
// A link on the way may lead to another file system, so what lies behind it stays behind it.
// The new directory gets its name last. A later launch gives it that name at once, so a watcher that thaws can move nothing more.
func (w *watcher) moveAside(stale map[string][]string) (notes []string, err error) {
	aside, made := asideName(), map[string]bool{}
	filling := aside + scratchPrefix + string(w.Owner) + "filling"
	for _, path := range slices.Concat(slices.Collect(maps.Values(stale))...) {
		dir, _ := w.matcher.linkAbove(path, false)
		to := moved(path, dir, filepath.Join(dir, filling))
		if err = w.checkCurrent(); err != nil {
			break
		}
		made[dir] = true
		if err = cmp.Or(os.MkdirAll(filepath.Dir(to), private), w.checkCurrent()); err != nil {
			break
		} else if err = vfs.Unlocked(func() error { return os.Rename(path, to) }, filepath.Dir(path), path); err != nil {
			break
		}
		w.movedAside = append(w.movedAside, path)
	}
	for _, dir := range slices.Sorted(maps.Keys(made)) {
		err = cmp.Or(err, os.Rename(filepath.Join(dir, filling), filepath.Join(dir, aside)))
		notes = append(notes, "moved what the job does not resume from to "+filepath.Join(dir, aside))
	}
	return notes, err
}

// closedName returns the name that moveAside was to give a directory that an earlier launch of this job left open, or "".
func (o owner) closedName(base string) string {
	if name, _, _ := strings.Cut(base, scratchPrefix); strings.HasPrefix(base, asidePrefix) && o.ownsScratch(base[len(name):]) {
		return name
	}
	return ""
}

// inUnlocked is inTarget for a change to a directory.
func (m matcher) inUnlocked(path string, do func(root *os.Root, name string) error) error {
	var dirs []string
	for dir, top := filepath.Dir(path), m.dirOf(path); dir != top && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		dirs = append(dirs, dir)
	}
	return vfs.Unlocked(func() error { return m.inTarget(path, do) }, dirs...)
}
