package epoch

import (
	"context"
	"errors"

	"halyard.example/kedge/internal/format/ledger"
)

// Fence makes a change beside the log, and then claims an epoch. So no agent goes on without having looked at the store again.
func (v *Visitor) Fence(ctx context.Context, change func(context.Context) error) error {
	cat, err := v.open(ctx)
	if errors.Is(err, errUnused) { // its first agents may be starting
		if cat, err = v.next(ctx); err == nil {
			cat.Next.Identity, err = ledger.FirstIdentity(ctx, v.watcher.Store)
		}
	}
	if err == nil {
		err = change(ctx)
	}
	if err != nil {
		return err
	}
	return v.commit(ctx, cat, nil)
}
