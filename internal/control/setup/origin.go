package setup

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"halyard.example/kedge/internal/base/vfs"
)

// The files in which a node's directory for a store says which store that is.
const (
	locationName = "store" // release 0.4.0 wrote more after a NUL
	identityName = "identity"
	wayName      = "way"
)

// Origin is the store that a node's copies belong to.
type Origin struct {
	Location string
	Identity []byte
	Way      string // as in store.Properties
}

// Name differs for a copy of the store, and for a new store in the same place.
func (o Origin) Name() string {
	sum := sha256.Sum256(append([]byte(o.Location), o.Identity...))
	return fmt.Sprintf("%x", sum[:8])
}

// Stamp is what a job's outputs bear, to show whose they are. It stays the same if the store is moved, and is 0 with no identity.
func (o Origin) Stamp() uint64 {
	if len(o.Identity) == 0 {
		return 0
	}
	sum := sha256.Sum256(o.Identity)
	return binary.BigEndian.Uint64(sum[:]) | 1
}

// Note writes o into the node's directory for it.
func (o Origin) Note(home string) error {
	return errors.Join(note(filepath.Join(home, locationName), []byte(o.Location)), note(filepath.Join(home, identityName), o.Identity),
		note(filepath.Join(home, wayName), []byte(o.Way)))
}

func note(path string, data []byte) error {
	if old, _ := os.ReadFile(path); bytes.Equal(old, data) {
		return nil
	}
	if err := os.WriteFile(path, data, 0o600); err != nil {
		return err
	}
	return vfs.SyncName(path, filepath.Dir(path))
}

// OriginOf returns as much as can be read of what Note wrote.
func OriginOf(home string) Origin {
	location, _ := os.ReadFile(filepath.Join(home, locationName))
	location, _, _ = bytes.Cut(location, []byte{0})
	identity, _ := os.ReadFile(filepath.Join(home, identityName))
	way, _ := os.ReadFile(filepath.Join(home, wayName))
	return Origin{string(location), identity, string(way)}
}
