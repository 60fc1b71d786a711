package console

import (
	"context"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/control/epoch"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/store"
)

// Refound gives a store that has lost its whole log a new one, under which the nodes find their copies. home is one node's directory for it.
func (c *Console) Refound(ctx context.Context, home string) error {
	ctx, cancel := c.limit(ctx)
	defer cancel()
	st := c.client.Store()
	location, err := st.Location(ctx)
	if err != nil {
		return timedOut(ctx, err)
	}
	if exists, _, err := ledger.Exists(ctx, st); err != nil {
		return timedOut(ctx, err)
	} else if exists {
		return errcode.New(errcode.Invalid, "%s has a log, so leave out --from; if it is a new store that was made by mistake, move it away first", location)
	}
	if home, err = vfs.Abs(home); err == nil {
		err = vfs.CheckOwn(home, vfs.Private)
	}
	if err != nil {
		return errcode.New(errcode.Invalid, "--from: %w", err)
	}
	origin, records := setup.OriginOf(home), setup.RecordsIn(home)
	if origin.Identity == nil { // release 0.4.0 noted none, but the purge may have spared the store's
		if config, err := creds.Load(ctx, st); err == nil {
			origin.Location = location
			origin.Identity, _ = creds.Identity(ctx, st, config)
		}
	}
	switch {
	case !strings.HasSuffix(home, origin.Name()):
		return errcode.New(errcode.Invalid, "%s does not say which store it is for: give a store-* directory under a node's --dir, which an agent later than release 0.4 has used", home)
	case origin.Location != location:
		return errcode.New(errcode.Invalid, "%s is for the store %s, not %s: give that as --store, or another store-* directory", home, origin.Location, location)
	case len(records) == 0:
		return errcode.New(errcode.Invalid, "%s has no record of a checkpoint: run this on a node that has *.record files under that directory", home)
	}
	if err := c.checkWriter(ctx); err != nil {
		return err
	} else if err := store.Probe(ctx, st); err != nil {
		return timedOut(ctx, err)
	}
	newest, err := epoch.Refound(ctx, st, origin.Identity, records)
	if err == nil {
		c.remark("the store has a new log. Start the job on the nodes that saved checkpoint %d (step %d), and it goes on from their copies. "+
			"Until then that one may be listed as lost. Whatever only the store had is gone, such as a `kedge keep` from after that checkpoint, so check the rule with that command", newest.Id, newest.Step)
	}
	return timedOut(ctx, err)
}
