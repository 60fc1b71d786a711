package setup

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"unicode/utf8"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/medium"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/store"
)

// CheckForAgent fails unless there is a store that an agent may use, and returns its location.
func CheckForAgent(ctx context.Context, st store.Store) (location string, err error) {
	if location, err = st.Location(ctx); err != nil {
		return "", err
	}
	if !utf8.ValidString(location) {
		return "", errcode.New(errcode.Invalid, "the store's path, %q, is not valid UTF-8: rename the directory, or give another --store", location)
	}
	if err := Check(ctx, st); err != nil {
		return "", err
	}
	return location, CheckServer(ctx, st, location)
}

// CheckForSeveralNodes refuses a file system that passes the probe on each machine, and is known to fail between two. location has no links.
func CheckForSeveralNodes(location string) error {
	if filepath.IsAbs(location) && medium.Type(location) == "fuse.seaweedfs" {
		return errcode.New(errcode.Invalid, "%s is on a `weed mount`, whose hard links are not exclusive between nodes, so two leaders could both write there: "+
			"put the store of a job with several nodes on another file system", location)
	}
	return nil
}

// checkMounted refuses a place on a file system that is not mounted. The job's store may be there once it is.
func checkMounted(location string) error {
	if point := medium.Unmounted(location); point != "" {
		return errcode.New(errcode.Invalid, "/etc/fstab lists %s, which is not mounted, so a store made at %s would hide behind it: mount it, or choose another place", point, location)
	}
	return nil
}

// ErrOtherServer is in CheckServer's refusal.
var ErrOtherServer = errors.New("the store was last used at another address")

// CheckServer refuses a bucket that was last used through another address. Taken for a copy, the store
// itself would lose what only the nodes have. Taken for the store, a copy would take its cluster over.
func CheckServer(ctx context.Context, st store.Store, location string) error {
	if store.IsPath(location) {
		return nil
	}
	entry, _, err := ledger.LastGood(ctx, st)
	if err != nil || !store.OnAnotherServer(entry.Location, location) {
		return err
	}
	server := entry.Location[strings.LastIndex(entry.Location, "@")+1:]
	return errcode.New(errcode.Invalid, "%w, as %s, and is now reached as %s. If that is the same server, or the store has moved there, "+
		"give --store the setting ?known-as=%s. If it is a copy, give it another bucket or prefix", ErrOtherServer, entry.Location, location, store.QuoteSetting(server))
}
