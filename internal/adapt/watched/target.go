package watched

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rights"
)

// A checkpoint may have been imported from anybody, so its names and links decide nothing about where a restore writes.

// private is the mode of each directory that Kedge makes. The program's own may have been all that hid its files.
const private = rights.PrivateDir

// isPlain reports whether a path is a restart file's as it is spelled, and not only once it is cleaned.
func (m matcher) isPlain(path string) bool {
	return filepath.Clean(path) == path && (m.isRestart(path) || m.isMarker(path))
}

// checkNames refuses a record that no watcher of these patterns could have written.
func (m matcher) checkNames(saved *record) error {
	forged := func(path string) error {
		return errcode.New(errcode.Unsafe, "the checkpoint names %q, which could lead outside its set; roll back to another, or correct the export that it came from", path)
	}
	files := map[string]bool{}
	for _, s := range saved.Slices {
		if files[s.Path] = true; !m.isRestart(s.Path) && !m.isMarker(s.Path) {
			return errcode.New(errcode.Mismatch, "the checkpoint holds %s, which no --watch names; give the patterns that it was saved with", s.Path)
		} else if !m.isPlain(s.Path) {
			return forged(s.Path)
		}
	}
	for _, path := range slices.AppendSeq(slices.Clone(saved.Dirs), maps.Keys(files)) {
		if !m.isPlain(path) {
			return forged(path)
		}
		for dir := filepath.Dir(path); m.isRestart(dir); dir = filepath.Dir(dir) {
			if files[dir] {
				return forged(path)
			}
		}
	}
	for path := range saved.Marks {
		if filepath.Clean(path) != path {
			return forged(path)
		}
	}
	return nil
}

// linkAbove returns the nearest link between a restart file and its pattern's fixed directory. A link that
// is in a set could be a checkpoint's. One that only leads to sets, such as a rank's directory, is the user's.
func (m matcher) linkAbove(path string, inSet bool) (link string, found bool) {
	top := m.dirOf(path)
	for dir := filepath.Dir(path); dir != top && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if info, err := os.Lstat(dir); err == nil && info.Mode().Type() == fs.ModeSymlink && m.isRestart(dir) == inSet {
			return dir, true
		}
	}
	return top, false
}

// inTarget calls do with the directory that a restart file may not leave, and the file's name in it.
func (m matcher) inTarget(path string, do func(root *os.Root, name string) error) error {
	dir, _ := m.linkAbove(path, false)
	name, err := filepath.Rel(dir, path)
	if err != nil {
		return err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	return errors.Join(do(root, name), root.Close())
}

// unfinished is where the file with this name in its target is put together. A watcher
// of an earlier launch that thaws has another name for it.
func (w *watcher) unfinished(name string) string {
	return w.Owner.scratch(filepath.Dir(name), fmt.Sprintf("%x", xxh3.HashString128(w.Run+"/"+filepath.Base(name)).Bytes()))
}
