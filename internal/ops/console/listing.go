package console

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/ops/stored"
	"halyard.example/kedge/internal/store"
)

// A listing stands for this many times as long as it took, so that a page that is left open does not load the store.
const listingRest = 20

var errStillListing = errors.New("the store's files are still being looked for")

// listing is what `kedge list` finds in the store, for commands that look again and again.
// On a large store that outlasts a look, so it goes on in the background.
type listing struct {
	flight singleflight.Group
	last   atomic.Pointer[listed]
}

type listed struct {
	all   []*stored.Checkpoint
	err   error
	until time.Time
}

func (l *listing) forget() { l.last.Store(nil) }

// get returns the last listing, if a newer one is not due, or is not done before ctx ends.
func (l *listing) get(ctx context.Context, st store.Store) ([]*stored.Checkpoint, error) {
	if last := l.last.Load(); last == nil || time.Now().After(last.until) {
		renew := func() (any, error) {
			l.last.Store(listStore(context.WithoutCancel(ctx), st))
			return nil, nil //nolint:nilnil // the result is in last
		}
		select {
		case <-l.flight.DoChan("", renew):
		case <-ctx.Done():
		}
	}
	if last := l.last.Load(); last != nil {
		return last.all, last.err
	}
	return nil, errStillListing
}

func listStore(ctx context.Context, st store.Store) *listed {
	ctx, cancel := store.WhileMoving(ctx, listingTimeout)
	defer cancel()
	began := time.Now()
	found, err := stored.Read(ctx, st)
	if err != nil {
		return &listed{err: err}
	}
	all, err := stored.Confirm(ctx, st, found.Checkpoints)
	return &listed{all, err, time.Now().Add(min(listingRest*time.Since(began), listingTimeout))}
}

// addKept completes what the store says of a job that has no leader.
func (c *Console) addKept(ctx context.Context, silence *health.Silence) {
	all, err := c.listing.get(ctx, c.client.Store())
	silence.Kept, silence.Missing, silence.Unlisted = infos(all).Checkpoints, nil, err
	for _, k := range all {
		if k.InStore() && k.Info.State == pb.StateLost {
			silence.Missing = append(silence.Missing, k.Info.Id)
		}
	}
}
