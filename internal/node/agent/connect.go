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
	location    string
	path        string // as the user gave it, but absolute
}

// name differs for a copy of the store, and for a new store in the same place.
func (s knownStore) name() string {
	sum := sha256.Sum256(append([]byte(s.location), s.identity...))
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
			if err == nil && a.held.Disk != nil {
				if err := a.held.Disk.NoteStore(known.location, known.path); err != nil { // a full disk must still be restored from
					a.Log.Warn("cannot note in --dir where the store is", "error", err)
				}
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
	if known.location, err = a.store.Location(ctx); err != nil {
		return known, err
	}
	if known.path = known.location; !strings.Contains(a.config.Store, "://") {
		if known.path, err = filepath.Abs(a.config.Store); err != nil {
			return known, err
		}
	}
	if !utf8.ValidString(known.location) {
		return known, errcode.New(errcode.Invalid, "the store's path, %q, is not valid UTF-8: rename the directory, or give another --store", known.location)
	}
	if a.held.Disk != nil {
		if unmounted := a.held.Disk.CheckNewStore(known.location, known.path); unmounted != nil {
			if _, err := creds.Load(ctx, a.store); errors.Is(err, fs.ErrNotExist) {
				return known, unmounted
			} else if err != nil {
				return known, err
			}
		}
	}
	if known.credentials, err = creds.Ensure(ctx, a.store); err != nil {
		return known, err
	}
	known.identity, err = creds.Identity(ctx, a.store, known.credentials)
	return known, err
}
