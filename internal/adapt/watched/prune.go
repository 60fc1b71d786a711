package watched

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"halyard.example/kedge/internal/base/vfs"
)

// prune deletes the files that the patterns name in the sets with these labels, and the directories which that empties.
func (l *lister) prune(labels []string) (err error) {
	keys := map[string]bool{}
	for _, label := range labels {
		keys[l.naming.key(label)] = true
	}
	if len(keys) == 0 {
		return nil
	} else if err := l.spareLinked(keys); err != nil {
		return err
	}
	var dirs []string
	unlisted := l.eachOf(false, func(key string) bool { return keys[key] && key < l.floor }, func(path string, n name, isDir bool) {
		if isDir {
			dirs = append(dirs, path)
		} else if !n.marker || !n.inside {
			if failed := vfs.Unlocked(func() error { return os.Remove(path) }, filepath.Dir(path)); !errors.Is(failed, fs.ErrNotExist) {
				err = cmp.Or(err, failed)
			}
		}
	})
	for _, dir := range slices.Backward(dirs) {
		os.Remove(dir) // it stays if it has other files
	}
	return cmp.Or(err, unlisted)
}

// spareLinked takes out of doomed the keys of the sets that a link in the checkpoint's set, or in a later one, leads into or through.
func (l *lister) spareLinked(doomed map[string]bool) error {
	for kept := func(key string) bool { return key >= l.floor }; ; {
		passed, spared := map[string]bool{}, map[string]bool{}
		err := l.eachOf(true, kept, func(path string, _ name, _ bool) {
			target, err := os.Readlink(path)
			if err == nil && !filepath.IsAbs(target) {
				target = filepath.Dir(path) + "/" + target // Join would drop a link before ".."
			}
			for ; target != ""; target = target[:max(strings.LastIndex(target, "/"), 0)] {
				passed[trueName(target)] = true
			}
		})
		if err != nil || len(passed) == 0 {
			return err
		}
		err = l.eachOf(true, func(key string) bool { return doomed[key] }, func(path string, n name, _ bool) {
			if passed[trueName(path)] {
				spared[n.key], doomed[n.key] = true, false
			}
		})
		if err != nil {
			return err
		}
		kept = func(key string) bool { return spared[key] }
	}
}

// trueName returns a path's full name, with no link before its last element.
func trueName(path string) string {
	dir, base := filepath.Split(path)
	dir, _ = vfs.Real(dir) // one that cannot be followed gives no full name
	return filepath.Join(dir, base)
}
