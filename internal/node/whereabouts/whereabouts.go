// Package whereabouts notes on which file systems a store lies, so that a bare mount point is not taken for a new store.
package whereabouts

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/medium"
	"halyard.example/kedge/internal/base/vfs"
)

// Store is where a store is.
type Store struct {
	Location string // with no links
	Path     string // as the user gave it, but absolute
}

// Note writes the location, the path, and each mount point that the path leads through, with a NUL between them.
func (s Store) Note(file string) error {
	fields := []string{s.Location, s.Path, medium.MountPoint(s.Location)}
	for dir := s.Path; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if real, err := filepath.EvalSymlinks(dir); err == nil {
			fields = append(fields, medium.MountPoint(real))
		}
	}
	note := []byte(strings.Join(fields, "\x00"))
	if old, _ := os.ReadFile(file); bytes.Equal(old, note) {
		return nil
	}
	if err := os.WriteFile(file, note, 0o600); err != nil {
		return err
	}
	return vfs.SyncName(file, filepath.Dir(file))
}

// Unmounted returns a bare mount point in which the store would lie, and through which the note in file led to this location or path; or "".
// A store that was deleted leaves its file system in place, so the user can start afresh that way.
func (s Store) Unmounted(file string) string {
	note, _ := os.ReadFile(file)
	fields := strings.Split(string(note), "\x00")
	if len(fields) < 3 || fields[0] != s.Location && fields[1] != s.Path {
		return ""
	}
	for _, mount := range fields[2:] {
		if medium.Within(s.Location, mount) && medium.MountPoint(mount) != mount {
			return mount
		}
	}
	return ""
}

// Refusal says why no new store is made, and what the user can delete to have one.
func (s Store) Refusal(mount, evidence string) error {
	return errcode.New(errcode.Invalid, "the store %s is empty, and the file system that it was on is not mounted at %s: "+
		"mount it; or, to start a new job there, delete %s", s.Path, mount, evidence)
}
