package epoch

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"halyard.example/kedge/internal/format/ledger"
)

// A lease stands still on a store that is full or read-only, though its allocation saves on. So another allocation
// counts it as still only between two small writes of its own, which may not draw on the reserve.

// contests reports whether the agent waits for another allocation's lease to lapse.
func (w *Watcher) contests() bool {
	return w.role == stranger && w.entry.Number != 0 && !w.entry.Vacant && w.entry.Location == w.location
}

// firstWrite tries the first of the two. Only a few agents of a large cluster do so at each look.
func (w *Watcher) firstWrite(ctx context.Context, now time.Time) {
	const few = 32
	nodes := int(w.Hello.GetSettings().GetNodes())
	passes := func() bool { return !w.Chosen && nodes > few && w.Rand.IntN(nodes) >= few }
	if !w.contests() || !w.wrote.IsZero() || now.Sub(w.tried) < w.pace().Heartbeat || passes() {
		return
	}
	if w.tried, w.unwritable = now, w.probe(ctx); w.unwritable == nil {
		w.wrote = now
	}
}

// couldRenew reports whether the epoch's leader would have renewed its lease by now, had it been alive.
func (w *Watcher) couldRenew(ctx context.Context, now time.Time) (bool, error) {
	if !w.contests() || w.lease.Ended || w.votersGone(ctx) {
		return true, nil
	}
	if !w.wrote.IsZero() && now.Sub(w.wrote) > w.pace().Lease() {
		if w.unwritable = w.probe(ctx); w.unwritable == nil {
			return true, nil
		}
		w.wrote = time.Time{}
	}
	if w.unwritable == nil {
		return false, nil
	}
	return false, fmt.Errorf("%w; until the store takes writes, allocation %q may still be running the job. If it has ended, `kedge recover` says so", w.unwritable, w.entry.Allocation)
}

// votersGone is Dead, unless the addresses are another machine's loopback ones, which mean this machine here.
func (w *Watcher) votersGone(ctx context.Context) bool {
	loopback := func(address string) bool {
		at, _ := netip.ParseAddrPort(address)
		return at.Addr().IsLoopback()
	}
	meant := w.Machine == w.entry.Machine || !slices.ContainsFunc(w.lease.Addresses, loopback)
	return meant && w.Dead != nil && w.Dead(ctx, w.entry.Epoch, w.lease.Addresses)
}

func (w *Watcher) probe(ctx context.Context) error {
	return briefly(ctx, func(ctx context.Context) error { return ledger.ProbeLease(ctx, w.Store, w.Hello.Incarnation) })
}
