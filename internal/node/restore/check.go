package restore

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/holdings"
)

// CheckHeld verifies a holding's own memory, or its file with the index.
func (r *Reader) CheckHeld(ctx context.Context, h *holdings.Holding) error {
	if h.File != nil {
		if err := errors.Join(r.checkRoot(h.Index), r.src.held.CheckIndex(ctx, h.File)); err != nil {
			return err
		}
	}
	return r.checkTier(ctx, r.held(h, 0, r.src.Patience))
}

// CheckBuffers verifies what the ranks' buffers have of the bundle.
func (r *Reader) CheckBuffers(ctx context.Context) error {
	return r.checkTier(ctx, r.buffers(&Order{}))
}

// checkTier verifies the chunks that one tier here has.
func (r *Reader) checkTier(ctx context.Context, from *origin) error {
	look := &try{answers: map[string]error{}}
	if err := r.pass(ctx, look, &Order{Refs: r.Index.Refs()}, []*origin{from}); err != nil {
		return err
	}
	return look.answers["node "+from.node]
}

// Check verifies the copies held here, on the disk and in memory.
func (r *Reader) Check(ctx context.Context) error {
	src := r.src
	h := src.held.Get(r.Bundle.Id)
	if h == nil {
		return fmt.Errorf("node %s does not hold bundle %s", src.Name, holdings.Name(r.Bundle.Id))
	}
	r.Index = h.Index
	var checks errgroup.Group
	checks.Go(func() error { return r.CheckBuffers(ctx) })
	checks.Go(func() error { return r.CheckHeld(ctx, h) })
	err := checks.Wait()
	if err != nil && src.held.Get(r.Bundle.Id) == nil {
		return holdings.ErrGivenUp
	}
	if errors.Is(err, bundle.ErrCorrupt) {
		r.blame(src.Name, err)
	}
	return err
}

// CheckStore verifies the store's copy.
func (r *Reader) CheckStore(ctx context.Context, key string) error {
	latest := r.latest
	r.latest = func() *pb.Source {
		if key == "" {
			key = latest().StoreKey
		}
		return &pb.Source{Bundle: r.Bundle, StoreKey: key}
	}
	var o *Order
	return r.persist(ctx, func(look *try) (bool, error) {
		if o == nil {
			layout := r.loadLayout(ctx, look)
			if layout == nil {
				return false, nil
			}
			r.Index, o = layout.Index, &Order{Refs: layout.Index.Refs()}
		}
		err := r.storePass(ctx, look, o)
		return len(o.Refs) == 0, err
	})
}
