package watched

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// prune deletes the files that the patterns name in the sets with these labels, and the directories which that empties.
func (l *lister) prune(labels []string) (err error) {
	keys := map[string]bool{}
	for _, label := range labels {
		keys[l.naming.key(label)] = true
	}
	if len(keys) == 0 {
		return nil
	}
	var dirs []string
	unlisted := l.eachOf(func(key string) bool { return keys[key] && key < l.floor }, func(path string, n name, isDir bool) {
		if isDir {
			dirs = append(dirs, path)
		} else if !n.marker || !n.inside {
			if failed := unlocked(func() error { return os.Remove(path) }, filepath.Dir(path)); !errors.Is(failed, fs.ErrNotExist) {
				err = cmp.Or(err, failed)
			}
		}
	})
	for _, dir := range slices.Backward(dirs) {
		os.Remove(dir) // it stays if it has other files
	}
	return cmp.Or(err, unlisted)
}
