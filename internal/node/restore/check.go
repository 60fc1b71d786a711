package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/base/vfs"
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

// unreadTries is how many looks must meet a medium error, before a file in the store is written again.
const unreadTries = 3

// CheckStore verifies the store's copy. A file that gives medium errors counts as damaged only while a node can replace it,
// since a network file system gives the same ones while its server is away, and that must not have a checkpoint taken for lost.
func (r *Reader) CheckStore(ctx context.Context, key string) error {
	latest, held := r.latest, false
	r.latest = func() *pb.Source {
		source := latest()
		key, held = cmp.Or(key, source.StoreKey), len(source.Holders) > 0
		return &pb.Source{Bundle: r.Bundle, StoreKey: key}
	}
	var o *Order
	read := func(look *try) (bool, error) {
		if o == nil {
			layout := r.loadLayout(ctx, look)
			if layout == nil {
				return false, nil
			}
			r.Index, o = layout.Index, &Order{Refs: layout.Index.Refs()}
		}
		err := r.storePass(ctx, look, o)
		return len(o.Refs) == 0, err
	}
	unread := 0
	return r.persist(ctx, func(look *try) (bool, error) {
		done, err := read(look)
		if why := look.answers[theStore]; !done && err == nil && vfs.Classify(why) == vfs.Damaged {
			if unread++; held && unread >= unreadTries {
				err = fmt.Errorf("%w: %w", bundle.ErrCorrupt, why)
			}
		}
		return done, err
	})
}
