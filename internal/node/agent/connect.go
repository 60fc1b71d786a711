package agent

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"time"
	"unicode/utf8"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/node/whereabouts"
	"halyard.example/kedge/internal/store"
	"halyard.example/kedge/internal/store/creds"
)

const (
	storeRetryDelay = 250 * time.Millisecond
	// storeTryTimeout is doubled after each try that runs out, since thousands of agents that start at once slow the store down.
	storeTryTimeout = 10 * time.Second
	// storeWarnInterval is the time between warnings that the store is away.
	storeWarnInterval = 30 * time.Second
)

// knownStore is what tells an agent's store from any other.
type knownStore struct {
	credentials *tls.Config
	identity    []byte
	whereabouts.Store
}

// name differs for a copy of the store, and for a new store in the same place.
func (s knownStore) name() string {
	sum := sha256.Sum256(append([]byte(s.Location), s.identity...))
	return fmt.Sprintf("%x", sum[:8])
}

// connect waits for the store, and takes up the bundles that the disk has for it. It also returns the directory for commit records.
func (a *Agent) connect(ctx context.Context) (knownStore, string, error) {
	var warned time.Time
	for patience := storeTryTimeout; ; {
		try, cancel := context.WithTimeout(ctx, patience)
		known, err := a.identify(try)
		if try.Err() != nil {
			patience = min(2*patience, timing.StoreWork)
		}
		cancel()
		if err == nil {
			records, err := a.held.Mount(known.name())
			if err == nil {
				a.noteStore(known.Store)
			}
			return known, records, err
		}
		if code := errcode.CodeOf(err); code == errcode.Invalid || code == errcode.Denied || code == errcode.NoRoom {
			return known, "", err
		}
		if time.Since(warned) > storeWarnInterval {
			warned = time.Now()
			a.Log.Warn("waiting for the store", "error", err)
		}
		select {
		case <-time.After(storeRetryDelay):
		case <-ctx.Done():
			return known, "", ctx.Err()
		}
	}
}

func (a *Agent) identify(ctx context.Context) (known knownStore, err error) {
	if known.Location, err = a.store.Location(ctx); err != nil {
		return known, err
	}
	if known.Path = known.Location; !strings.Contains(a.config.Store, "://") {
		if known.Path, err = filepath.Abs(a.config.Store); err != nil {
			return known, err
		}
	}
	if !utf8.ValidString(known.Location) {
		return known, errcode.New(errcode.Invalid, "the store's path, %q, is not valid UTF-8: rename the directory, or give another --store", known.Location)
	}
	if _, err = creds.Load(ctx, a.store); errors.Is(err, fs.ErrNotExist) {
		err = a.checkNewStore(known.Store)
	}
	if err != nil {
		return known, err
	}
	if known.credentials, err = creds.Ensure(ctx, a.store); err != nil {
		return known, err
	}
	known.identity, err = creds.Identity(ctx, a.store, known.credentials)
	return known, err
}

// noteStore only warns, since a job with a full disk, or with no home, must still be restored.
func (a *Agent) noteStore(where whereabouts.Store) {
	if a.held.Disk != nil {
		if err := a.held.Disk.NoteStore(where); err != nil {
			a.Log.Warn("cannot note in --dir where the store is", "error", err)
		}
	}
	if store.IsDirectory(a.store) {
		go func() { // a home can hang
			if err := where.NoteForUser(); err != nil {
				a.Log.Warn("cannot note in the home directory where the store is", "error", err)
			}
		}()
	}
}

// checkNewStore fails if a note shows that an empty store only lacks its file system.
func (a *Agent) checkNewStore(where whereabouts.Store) (err error) {
	if a.held.Disk != nil {
		err = a.held.Disk.CheckNewStore(where)
	}
	if err == nil && store.IsDirectory(a.store) {
		err = where.CheckNewForUser()
	}
	return err
}
