package store

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
)

// landmarks are names of which a store never loses all, once an agent has used it. An unmounted
// file system leaves a directory that has none, and what is written there is in no store.
var landmarks = []string{"log", "lease", "credentials.pem", "certificate.pem", "identity.pem"}

func isLandmark(key string) bool {
	top, _, _ := strings.Cut(key, "/")
	return slices.Contains(landmarks, top)
}

// saw notes that key exists.
func (d *directory) saw(key string) {
	d.seen.Store(true)
	if isLandmark(key) {
		d.used.Store(true)
	}
}

// checkRoot fails if the store has vanished.
func (d *directory) checkRoot() error {
	signs := []string{"."}
	if d.used.Load() {
		signs = landmarks
	}
	for _, name := range signs {
		if _, err := os.Stat(d.path(name)); err == nil {
			d.seen.Store(true)
			return nil
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if d.seen.Load() {
		return errcode.New(errcode.Unreachable, "store %s has vanished: check that its file system is mounted", d.root)
	}
	return nil
}

// checkPlace fails if the store has vanished, or the part of it that would have key.
func (d *directory) checkPlace(key string) error {
	if err := d.checkRoot(); err != nil {
		return err
	}
	return d.checkMount(key)
}

// found passes on the result of a lookup of key, unless it failed because the whole store is gone.
func (d *directory) found(key string, err error) error {
	if err == nil {
		d.saw(key)
	} else if errors.Is(err, fs.ErrNotExist) {
		if gone := d.checkPlace(key); gone != nil {
			return gone
		}
	}
	return err
}
