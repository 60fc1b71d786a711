package console

import (
	"context"
	"errors"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/control/epoch"
	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/format/ledger"
)

// Rekey makes this machine's key the cluster's, for a store in a bucket whose agents have ended.
func (c *Console) Rekey(ctx context.Context) error {
	ctx, cancel := c.limit(ctx)
	defer cancel()
	st := c.client.Store()
	if err := setup.Check(ctx, st); err != nil {
		return timedOut(ctx, err)
	}
	rekey, err := creds.Rekey(st)
	if err != nil {
		return err
	}
	inUse := errcode.New(errcode.Unsafe, "agents are still using the store, so nothing was changed: stop them first, or copy their key from one of their nodes")
	// Those that have lost the store keep no lease, and agents with another key could not tell them that they are replaced.
	if operator.AnyAwake(ctx, st) {
		return inUse
	}
	if err = epoch.NewVisitor(st).Fence(ctx, rekey); errors.Is(err, ledger.ErrFenced) {
		return errcode.New(errcode.Unsafe, "agents have started meanwhile, and may have the old key: stop them, and run this again")
	} else if errcode.CodeOf(err) == errcode.NoAgent {
		return inUse
	} else if err != nil {
		return timedOut(ctx, err)
	}
	c.remark("the cluster's key is now %s, which every node needs. No checkpoint was changed", st.Properties().KeyFile)
	return nil
}
