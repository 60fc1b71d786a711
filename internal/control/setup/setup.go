// Package setup makes a store, and tells a store from a place that has none. A store is its log. An empty
// directory is never taken for a new one, since a purge or a file system that is not mounted leaves the same.
package setup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/store"
)

// ErrUsed is in the error of an Init that has found a store, or what is left of one.
var ErrUsed = errors.New("nothing was changed")

// ErrUnfilled is in the error of a Check that has found an archive with nothing in it yet.
var ErrUnfilled = errors.New("`kedge archive` has made this store, and has yet to copy a checkpoint into it")

// Init makes a new store, once its place has shown that it can hold one.
func Init(ctx context.Context, st store.Store) error {
	p, err := survey(ctx, st)
	if err != nil {
		return err
	}
	return p.begin(ctx, st, func(identity []byte) error { return ledger.Begin(ctx, st, identity) })
}

// InitArchive is Init for a store that is to be filled from source. No job starts on that one until it is.
func InitArchive(ctx context.Context, st store.Store, source []byte) error {
	p, err := survey(ctx, st)
	if err != nil {
		return err
	} else if slices.Equal(p.traces, []string{"log/"}) { // this was cut short, since a purge leaves more
		p.traces = nil
	}
	return p.begin(ctx, st, func(identity []byte) error { return ledger.BeginArchive(ctx, st, identity, source) })
}

func (p place) begin(ctx context.Context, st store.Store, writeFirstEntry func(identity []byte) error) error {
	switch {
	case p.hasLog:
		return p.taken()
	case len(p.traces) > 0:
		return errcode.New(errcode.Invalid, "%w, since %s; those names must be free even if the files are your own", ErrUsed, p.purged())
	}
	if err := checkMounted(p.location); err != nil {
		return err
	}
	if err := store.CheckDeletes(ctx, st); err != nil {
		return err
	}
	if err := store.Probe(ctx, st); err != nil {
		return err
	}
	identity, err := creds.NewIdentity()
	if err != nil {
		return err
	}
	if err = writeFirstEntry(identity); errors.Is(err, fs.ErrExist) {
		return p.taken()
	}
	return err
}

// InitAt is Init for a store that is not open.
func InitAt(ctx context.Context, location string) error {
	st, err := store.Open(location)
	if err != nil {
		return err
	}
	defer st.Close()
	return Init(ctx, st)
}

// Check fails unless there is a store. The code is errcode.Unsafe if its log can be rebuilt from its checkpoints.
func Check(ctx context.Context, st store.Store) error {
	p, err := survey(ctx, st)
	if err != nil || p.used {
		return err
	} else if p.hasLog {
		return p.checkIfNew(ctx, st)
	} else if len(p.traces) == 0 {
		return errcode.New(errcode.Invalid, "there is no store at %s. If the job has ever saved, the path may be wrong, or its file system not mounted; "+
			"if its files are gone, %s. For a new job, run `kedge init` on that path first, once", p.location, waysBack)
	}
	if top, err := ledger.Top(ctx, st); err != nil || top > 0 {
		return err
	}
	return errcode.New(errcode.Invalid, "%s", p.purged())
}

// checkIfNew fails if the log calls the store new beside the directories of drains. A store was then copied over a new one, and purged.
// It also fails if the store was made to be an archive.
func (p place) checkIfNew(ctx context.Context, st store.Store) error {
	if first, err := ledger.FirstEntry(ctx, st); err != nil {
		return err
	} else if len(first.ArchiveOf) > 0 {
		return errcode.New(errcode.Invalid, "%s: %w; let that command finish, or run it again", p.location, ErrUnfilled)
	}
	drains, err := ledger.Drains(ctx, st)
	if err != nil || len(drains) == 0 {
		return err
	}
	if top, err := ledger.Top(ctx, st); err != nil || top > 0 { // its first agents have been quick
		return err
	}
	return errcode.New(errcode.Invalid, "%s has %s but no entry in its log, as after a purge of its files. To go on with that job, %s, once this store is moved away. "+
		"For a new job, run `kedge init` on a new directory", p.location, drains[0].Dir, waysBack)
}

const waysBack = "put them back and run `kedge recover`, or go on from the nodes' copies with `kedge recover --from`"

// place is what is found where a store is said to be.
type place struct {
	location string
	hasLog   bool
	used     bool     // the log has more than entry 0
	traces   []string // if it has no log
}

func survey(ctx context.Context, st store.Store) (p place, err error) {
	if p.location, err = st.Location(ctx); err != nil {
		return p, err
	}
	if p.hasLog, p.used, err = ledger.Exists(ctx, st); err != nil || p.hasLog {
		return p, err
	}
	names, err := st.List(ctx, "")
	p.traces = slices.DeleteFunc(names, func(name string) bool { return !store.IsOwn(name) })
	return p, err
}

func (p place) taken() error {
	return errcode.New(errcode.Invalid, "%w, since %s is already a store. Run `kedge init` only once for a job, outside its job script; `kedge reset` starts a job over", ErrUsed, p.location)
}

func (p place) purged() string {
	return fmt.Sprintf("%s has a store's %s but no entry in its log, as after a purge of its files. If the job has ever saved, %s. "+
		"For a new job, run `kedge init` on a new directory", p.location, strings.Join(p.traces, ", "), waysBack)
}
