package whereabouts

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"halyard.example/kedge/internal/base/medium"
)

// userNotes is in the home directory, which reaches nodes that have never served the store. A home is also
// seen from machines and containers with other mounts. So its notes are only of stores that machines share,
// and speak only against a new store that they would not share.
func userNotes() (string, error) {
	home, err := os.UserHomeDir()
	return filepath.Join(home, ".local", "state", "kedge", "stores"), err
}

// NoteForUser leaves a note in the home directory, if the store is on a shared file system.
func (s Store) NoteForUser() error {
	if !medium.Shared(s.Location) {
		return nil
	}
	dir, err := userNotes()
	if err == nil {
		err = os.MkdirAll(dir, 0o700)
	}
	if err != nil {
		return err
	}
	sum := sha256.Sum256([]byte(s.Location + "\x00" + s.Path))
	return s.Note(filepath.Join(dir, fmt.Sprintf("%x", sum[:8])))
}

// CheckNewForUser fails if the user has had a store here, on a shared file system that is not mounted now.
func (s Store) CheckNewForUser() error {
	dir, err := userNotes()
	if err != nil || medium.Shared(medium.MountPoint(s.Location)) {
		return nil //nolint:nilerr // with no home, nothing is known to be missing
	}
	notes, _ := os.ReadDir(dir)
	for _, note := range notes {
		file := filepath.Join(dir, note.Name())
		if mount := s.Unmounted(file); mount != "" {
			return s.Refusal(mount, "the note of the old one, "+file)
		}
	}
	return nil
}
