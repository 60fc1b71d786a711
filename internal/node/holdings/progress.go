package holdings

import (
	"context"
	"time"

	"halyard.example/kedge/internal/node/tier"
)

// Delivered implements transfer.Holder.
func (set *Set) Delivered() int64 { return set.delivered.Load() }

// WhileDiskDelivers returns a context that ends with cause once the disk has given its readers, all together, no more
// than least bytes in patience. One read's own wait says little, since it may only have queued behind the others.
func (set *Set) WhileDiskDelivers(ctx context.Context, least int64, patience time.Duration, cause error) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	before := set.Delivered()
	watch := time.AfterFunc(patience, func() {
		for now := set.Delivered(); now-before > least && ctx.Err() == nil; before, now = now, set.Delivered() {
			select {
			case <-time.After(patience):
			case <-ctx.Done():
			}
		}
		cancel(cause)
	})
	return ctx, func() {
		watch.Stop()
		cancel(nil)
	}
}

// AwaitRoom waits until done. It gives up once no bundle has got further out of the ranks' buffers for patience.
// The caller holds the board's lock.
func (set *Set) AwaitRoom(ctx context.Context, patience time.Duration, done func() bool) error {
	set.cramped.Add(1)
	defer set.cramped.Add(-1)
	if err := set.Await(ctx, func() bool { return !set.Emptying() }); err != nil || done() {
		return err
	}
	if set.Flushing() { // a disk that has just hung must first be found sick, before a copy takes another way
		patience += tier.DiskPatience
	}
	set.wantBuffers()
	for ended := false; ; {
		before := set.outflow()
		err := set.AwaitFor(ctx, patience, func() bool {
			ended = done()
			return ended
		})
		if err != nil || ended || set.outflow() == before {
			return err
		}
	}
}

// outflow changes while bundles leave the ranks' buffers. A try that only repeats an earlier one adds nothing.
func (set *Set) outflow() (bytes int64) {
	for _, h := range set.all {
		if o := h.Own; o != nil {
			o.furthest = max(o.furthest, o.Written()+o.Sent)
			bytes += o.furthest
		}
	}
	return bytes
}
