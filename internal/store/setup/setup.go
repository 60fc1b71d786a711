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
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/store"
)

// traces are the names at the top of a store that has been used. A purge of files leaves the directories.
var traces = []string{"certificate.pem", "checkpoints/", "credentials.pem", "identity.pem", "lease/", "log/", "reserve/"}

// ErrUsed is in the error of an Init that has found a store, or what is left of one.
var ErrUsed = errors.New("nothing was changed")

// Init makes a new store, once its place has shown that it can hold one.
func Init(ctx context.Context, st store.Store) error {
	p, err := survey(ctx, st)
	switch {
	case err != nil:
		return err
	case p.hasLog:
		return p.taken()
	case len(p.traces) > 0:
		return errcode.New(errcode.Invalid, "%w, since %s", ErrUsed, p.purged())
	}
	if err := store.Probe(ctx, st); err != nil {
		return err
	}
	if err = ledger.Begin(ctx, st); errors.Is(err, fs.ErrExist) {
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
	if err != nil || p.hasLog {
		return err
	} else if len(p.traces) == 0 {
		return errcode.New(errcode.Invalid, "there is no store at %s. If the job has ever saved, the path may be wrong, or its file system not mounted; "+
			"if its files are gone, %s. For a new job, run `kedge init` on that path first, once", p.location, waysBack)
	}
	if top, err := ledger.Top(ctx, st); err != nil || top > 0 {
		return err
	}
	return errcode.New(errcode.Invalid, "%s", p.purged())
}

const waysBack = "put them back and run `kedge recover`, or go on from the nodes' copies with `kedge recover --from`"

// place is what is found where a store is said to be.
type place struct {
	location string
	hasLog   bool
	traces   []string // if it has no log
}

func survey(ctx context.Context, st store.Store) (p place, err error) {
	if p.location, err = st.Location(ctx); err != nil {
		return p, err
	}
	if p.hasLog, err = ledger.Exists(ctx, st); err != nil || p.hasLog {
		return p, err
	}
	names, err := st.List(ctx, "")
	p.traces = slices.DeleteFunc(names, func(name string) bool { return !slices.Contains(traces, name) })
	return p, err
}

func (p place) taken() error {
	return errcode.New(errcode.Invalid, "%w, since %s is already a store. Run `kedge init` only once for a job, outside its job script; `kedge reset` starts a job over", ErrUsed, p.location)
}

func (p place) purged() string {
	return fmt.Sprintf("%s has a store's %s but no entry in its log, as after a purge of its files. If the job has ever saved, %s. "+
		"For a new job, run `kedge init` on a new directory", p.location, strings.Join(p.traces, ", "), waysBack)
}
