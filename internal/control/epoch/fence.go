package epoch

import (
	"context"
	"errors"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/ledger"
)

// Fence makes a change beside the log, and then claims an epoch. So no agent goes on without having looked at the store again.
func (v *Visitor) Fence(ctx context.Context, change func(context.Context) error) error {
	cat, err := v.openEvenIfNew(ctx)
	if err == nil {
		err = change(ctx)
	}
	if err != nil {
		return err
	}
	return v.commit(ctx, cat, nil)
}

// openEvenIfNew is open for a change that a store can take before its first agents. Those may be starting, and are then fenced.
// The caller has checked that there is a store, since the claim would make one.
func (v *Visitor) openEvenIfNew(ctx context.Context) (catalog.Catalog, error) {
	cat, err := v.open(ctx)
	if errors.Is(err, errUnused) {
		if cat, err = v.next(ctx); err == nil {
			cat.Next.Identity, err = ledger.FirstIdentity(ctx, v.watcher.Store)
		}
	}
	return cat, err
}
