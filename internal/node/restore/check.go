package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/ledger"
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

// unreadTries is how many looks in a row must fail to get any further, before a file in the store counts as unreadable.
const unreadTries = 3

// ErrUnreadable means that the store answers for other files, but not for this one.
var ErrUnreadable = errors.New("the store cannot read the file")

// CheckStore verifies the store's copy. A file that cannot be read counts as damaged only while a node can replace it, since
// a part of the store may be away, and that must not have a checkpoint taken for lost. The kind of error says little:
// a server that finds rot by its own sums breaks off its answer, or says that it is busy.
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
	unread, got := 0, int64(0)
	judge := func(look *try) (bool, error) {
		done, err := read(look)
		switch why := look.answers[theStore]; {
		case done || err != nil || why == nil || answered(why) || errors.Is(why, errNotGranted):
		case r.tiers.Total() > got || !r.storeAnswers(ctx):
			unread, got = 0, r.tiers.Total()
		default:
			if unread++; held && unread >= unreadTries {
				err = why
			}
		}
		return done, err
	}
	err := r.persist(ctx, judge)
	// One pause of the whole store can use up all the patience in a single look.
	if _, unreached := errors.AsType[*UnreachedError](err); unreached && unread == 1 {
		err = r.persist(ctx, judge)
	}
	switch {
	case err == nil || unread == 0 || ctx.Err() != nil:
		return err
	case held:
		return fmt.Errorf("%w: %w", bundle.ErrCorrupt, err)
	}
	return fmt.Errorf("%w: %w", ErrUnreadable, err)
}

// storeAnswers reports whether this node can read the store log.
func (r *Reader) storeAnswers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, r.src.Patience)
	defer cancel()
	entry, err := ledger.Read(ctx, r.src.Store)
	return err == nil && entry.Number > 0
}
