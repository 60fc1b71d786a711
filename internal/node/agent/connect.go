package agent

import (
	"context"
	"crypto/tls"
	"path/filepath"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/store"
	"halyard.example/kedge/internal/store/creds"
	"halyard.example/kedge/internal/store/setup"
)

const (
	storeRetryDelay = 250 * time.Millisecond
	// storeCallTimeout is a patientStore's first limit.
	storeCallTimeout = 10 * time.Second
	// storeWarnInterval is the time between warnings that the store is away.
	storeWarnInterval = 30 * time.Second
)

// knownStore is what tells an agent's store from any other.
type knownStore struct {
	credentials *tls.Config
	isNew       bool // no agent had claimed it
	hasJob      bool // its job has saved, and has not been reset since
	setup.Origin
}

// connect waits for the store, and takes up the bundles that the disk has for it. It also returns the directory for commit records.
func (a *Agent) connect(ctx context.Context) (knownStore, string, error) {
	var warned time.Time
	warn := func(err error) {
		if time.Since(warned) > storeWarnInterval {
			warned = time.Now()
			a.Log.Warn("waiting for the store", "error", err)
		}
	}
	for st := (&patientStore{a.store, storeCallTimeout, warn}); ; {
		known, err := a.identify(ctx, st)
		if err == nil {
			records, err := a.mount(known)
			return known, records, err
		}
		if code := errcode.CodeOf(err); code == errcode.Invalid || code == errcode.Denied || code == errcode.NoRoom || code == errcode.Unsafe {
			return known, "", err
		}
		warn(err)
		select {
		case <-time.After(storeRetryDelay):
		case <-ctx.Done():
			return known, "", ctx.Err()
		}
	}
}

func (a *Agent) identify(ctx context.Context, st store.Store) (known knownStore, err error) {
	if known.Location, err = setup.CheckForAgent(ctx, st); err != nil {
		return known, err
	}
	if err := setup.CheckForSeveralNodes(known.Location); err != nil && a.config.Nodes > 1 {
		return known, err
	}
	top, err := ledger.Top(ctx, st)
	if known.isNew = top == 0; err != nil {
		return known, err
	}
	if known.hasJob, err = ledger.HasJobMark(ctx, st); err != nil {
		return known, err
	}
	if !known.hasJob && !known.isNew { // earlier releases left no mark
		entry, _, err := ledger.LastGood(ctx, st)
		if known.hasJob = ledger.HasSaved(entry); err != nil {
			return known, err
		}
	}
	if known.credentials, err = creds.Ensure(ctx, st); err != nil {
		return known, err
	}
	known.Identity, err = creds.Identity(ctx, st, known.credentials)
	return known, err
}

// mount lets no job start from nothing in the place of a store which lacks work that this node has.
func (a *Agent) mount(known knownStore) (records string, err error) {
	origin := known.Origin
	if a.held.Disk == nil {
		return a.held.Mount(origin.Name())
	}
	for _, home := range a.held.Disk.Undrained(origin.Name()) {
		switch theirs := setup.OriginOf(home).Location; {
		case known.hasJob && creds.IsMakeshift(origin.Identity) && (theirs == origin.Location || theirs == ""): // release 0.3.0 noted none
			return "", errcode.New(errcode.Invalid, "the store %s has lost its identity, and %s may have later work of its job. If that is this job's, "+
				"rename it to store-%s on each node; if not, delete it or move it out of --dir", origin.Location, home, origin.Name())
		case !known.hasJob && theirs == origin.Location:
			return "", errcode.New(errcode.Invalid, "this node has copies for an earlier store at %s, which may be the only ones of that job's last checkpoint. "+
				"To go on with that job, mount its store or put it back; if it is gone, move the new store away and run `kedge recover --from` on %s. "+
				"If that job is over, delete that directory on each node", origin.Location, home)
		}
	}
	if records, err = a.held.Mount(origin.Name()); err != nil {
		return "", err
	}
	// A job with a full disk must still be restored.
	if err := origin.Note(filepath.Dir(records)); err != nil {
		a.Log.Warn("cannot note in --dir which store its copies are for", "error", err)
	}
	return records, nil
}
