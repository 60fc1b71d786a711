package watched

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

const asidePrefix = "kedge-aside-"

// moveAside puts the paths in each fixed directory under a new one there, where they keep their relative names.
// A link on the way may lead to another file system, so what lies behind it stays behind it.
func (w *watcher) moveAside(stale map[string][]string) (notes []string, err error) {
	aside := asidePrefix + time.Now().Format("20060102-150405.000000")
	for _, paths := range stale {
		for i, path := range paths {
			if err := w.checkCurrent(); err != nil {
				return notes, err
			}
			dir, _ := w.matcher.linkAbove(path, false)
			below, err := filepath.Rel(dir, path)
			to := filepath.Join(dir, aside, below)
			if err := cmp.Or(err, os.MkdirAll(filepath.Dir(to), private)); err != nil {
				return notes, err
			} else if err := unlocked(func() error { return os.Rename(path, to) }, filepath.Dir(path), path); err != nil {
				return notes, err
			} else if i == 0 {
				notes = append(notes, "moved what the job does not resume from to "+filepath.Join(dir, aside))
			}
		}
	}
	return notes, nil
}

// unlocked makes a change even if the program has made some of the directories read-only. They keep their modes.
func unlocked(change func() error, dirs ...string) error {
	const ownerWrites = 0o200
	if err := change(); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	for _, path := range dirs {
		info, err := os.Lstat(path)
		if err != nil || !info.IsDir() || info.Mode()&ownerWrites != 0 {
			continue
		}
		// Where this fails, the change says what is wrong. The descriptor follows a directory to its new name.
		if dir, err := os.Open(path); err == nil {
			defer dir.Close()
			defer func() { _ = dir.Chmod(info.Mode()) }()
			_ = dir.Chmod(info.Mode() | ownerWrites)
		}
	}
	return change()
}

// inUnlocked is inTarget for a change to a directory.
func (m matcher) inUnlocked(path string, do func(root *os.Root, name string) error) error {
	var dirs []string
	for dir, top := filepath.Dir(path), m.dirOf(path); dir != top && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		dirs = append(dirs, dir)
	}
	return unlocked(func() error { return m.inTarget(path, do) }, dirs...)
}
