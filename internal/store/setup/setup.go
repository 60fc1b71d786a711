// Package setup makes a store, and tells a store from a place that has none. A store is its log. An empty
// directory is never taken for a new one, since a purge or a file system that is not mounted leaves the same.
package setup

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/store"
)

// traces are the names at the top of a store that has been used. A purge of files leaves the directories.
var traces = []string{"checkpoints/", "credentials.pem", "identity.pem", "lease/", "log/", "reserve/"}

// Init makes a new store, once its place has shown that it can hold one. It refuses a store, and what is left of one.
func Init(ctx context.Context, st store.Store) error {
	p, err := survey(ctx, st)
	switch {
	case err != nil:
		return err
	case p.hasLog:
		return p.taken()
	case len(p.traces) > 0:
		return errcode.New(errcode.Unsafe, "%s has %s, as a store does that has lost its log. If a job has saved there, bring its files back or run `kedge recover`. "+
			"For a new job, choose another directory", p.location, strings.Join(p.traces, ", "))
	}
	if err := store.Probe(ctx, st); err != nil {
		return err
	}
	if err = ledger.Begin(ctx, st); errors.Is(err, fs.ErrExist) {
		return p.taken()
	}
	return err
}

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
	return errcode.New(errcode.Invalid, "%s is already a store, and nothing was changed: run `kedge init` only once for a job, outside its job script. `kedge reset` starts a job over", p.location)
}
