package restore

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/codec"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/holdings"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/node/transfer"
)

const (
	// stragglerGrace is how long a holder may keep its last chunks after another has run out of work.
	stragglerGrace = 50 * time.Millisecond
	// hedgeDelay is how long this node's disk may take over a chunk before other holders join in.
	hedgeDelay = 500 * time.Millisecond
	// After storeHedges times as long, a disk that crawls is passed over if the store has the bundle.
	storeHedges = 6
	// backgroundBeat is the beat on which a full node starts the reads that no rank waits for.
	backgroundBeat = time.Second / 32
)

// Order is the chunks that a reader still has to get, and where they go. Its functions are called from several goroutines.
type Order struct {
	Refs []bundle.Ref
	// Place gives each chunk's destination, and Deliver is lent each verified chunk. Either may be nil.
	Place   func(bundle.Ref) []byte
	Deliver func(bundle.Ref, []byte) error
	// Sealed, if it is set in place of those two, is lent each chunk in the form in which it was found.
	Sealed func(bundle.Ref, bundle.Sealed) error
	// FromOthers leaves this node's own tiers out.
	FromOthers bool
	// skipBuffers is for an empty destination, which is where the first look would be.
	skipBuffers bool
}

// origin is one place to read chunks from.
type origin struct {
	node   string
	tier   *atomic.Int64
	read   holdings.Read
	slow   func()          // is called when a read takes long, if it is not nil
	after  <-chan struct{} // it is not read until this is closed, if it is not nil
	cache  bool            // it is never blamed
	served atomic.Int64    // chunks
	failed atomic.Bool     // it will serve no more in this try
}

// Read gets every chunk of the order.
func (r *Reader) Read(ctx context.Context, o *Order) error {
	return r.persist(ctx, func(t *try) (done bool, err error) {
		pass := func(origins ...*origin) {
			if err == nil && len(o.Refs) > 0 {
				err = r.pass(ctx, t, o, origins)
			}
		}
		if !o.skipBuffers && !o.FromOthers {
			pass(r.buffers(o))
		}
		o.skipBuffers = false
		var holders []*origin
		for _, peer := range r.holders(t) {
			holders = append(holders, r.peer(peer, t.source.StoreKey != "" && !r.storeFailed))
		}
		// The holder that starts first gets all of a small shard, so they take turns at that.
		if len(holders) > 1 && len(o.Refs) > 0 {
			first := int(o.Refs[0].Rank) % len(holders)
			holders = slices.Concat(holders[first:], holders[:first])
		}
		h := r.src.held.Get(r.Bundle.Id)
		if o.FromOthers {
			h = nil
		}
		if h != nil && t.source.StoreKey != "" {
			pass(hedged(r.held(h, transfer.CrawlRate, storeHedges*r.src.HedgeDelay), holders)...)
		} else if h != nil {
			pass(hedged(r.held(h, 0, r.src.Patience), holders)...)
		}
		if err == nil {
			err = r.ownCachePass(ctx, o)
		}
		pass(holders...)
		// What one holder lacked, or was slow with, goes to each of the others, the fastest first.
		slices.SortFunc(holders, func(x, y *origin) int { return cmp.Compare(y.served.Load(), x.served.Load()) })
		for _, holder := range holders {
			if len(holders) > 1 {
				pass(holder)
			}
		}
		if err == nil {
			err = r.peerCachePass(ctx, t, o)
		}
		if err == nil {
			err = r.storePass(ctx, t, o)
			r.storeFailed = t.answers[theStore] != nil && !errors.Is(t.answers[theStore], errNotGranted)
		}
		// A slow disk is better than none. It also says whether what it was taken away from is corrupt.
		if h != nil && !errors.Is(t.answers[theStore], errNotGranted) {
			if errors.Is(t.answers["node "+r.src.Name], holdings.ErrSlowDisk) {
				delete(t.answers, "node "+r.src.Name)
			}
			pass(r.held(h, 0, r.src.Patience))
		}
		return len(o.Refs) == 0, err
	})
}

// hedged has the holders join a pass of this node's own copy once that is slow.
func hedged(own *origin, holders []*origin) []*origin {
	slow := make(chan struct{})
	own.slow = sync.OnceFunc(func() { close(slow) })
	for _, h := range holders {
		h.after = slow
	}
	return append([]*origin{own}, holders...)
}

func (r *Reader) buffers(o *Order) *origin {
	return &origin{node: r.src.Name, tier: &r.tiers.memory, read: r.turns(theBuffers).Limit(r.src.held.ReadBuffer(o.Place))}
}

// held gives up on a disk that has delivered no more than rate bytes a second for patience.
func (r *Reader) held(h *holdings.Holding, rate float64, patience time.Duration) *origin {
	read := r.turns(r.src.Name).Limit(r.src.held.ReadHeld)
	from := &origin{node: r.src.Name, tier: &r.tiers.memory, read: read}
	if h.Kept == nil {
		from.tier, from.read = &r.tiers.disk, func(ctx context.Context, x *bundle.Index, ref bundle.Ref) (bundle.Packed, func(), error) {
			ctx, cancel := r.src.held.WhileDiskDelivers(ctx, int64(rate*patience.Seconds()), patience, holdings.ErrSlowDisk)
			defer cancel()
			if from.slow != nil {
				defer time.AfterFunc(r.src.HedgeDelay, from.slow).Stop()
			}
			return read(ctx, x, ref)
		}
	}
	return from
}

func (r *Reader) peer(p *pb.Peer, hasty bool) *origin {
	fetch := r.src.Peers.Read
	if hasty {
		fetch = r.src.Peers.ReadHastily
	}
	read := func(ctx context.Context, x *bundle.Index, ref bundle.Ref) (bundle.Packed, func(), error) {
		return r.src.held.IntoRoom(func(room []byte) (bundle.Packed, error) { return fetch(ctx, p.DataAddress, x.ID, ref, room) })
	}
	return &origin{node: p.Name, tier: &r.tiers.peer, read: r.turns(p.Name).Limit(read)}
}

// queue hands out an order's chunks, and collects those that did not arrive.
type queue struct {
	mu         sync.Mutex
	todo, left []bundle.Ref
}

func (q *queue) next() (ref bundle.Ref, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if ok = len(q.todo) > 0; ok {
		ref, q.todo = q.todo[0], q.todo[1:]
	}
	return ref, ok
}

func (q *queue) leave(ref bundle.Ref) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.left = append(q.left, ref)
}

// pass asks for each chunk once, of whichever origin is free, and leaves in the
// Order those that did not arrive. Only a failure to deliver is an error.
func (r *Reader) pass(ctx context.Context, t *try, o *Order, origins []*origin) error {
	q := &queue{todo: o.Refs}
	all, passing := errgroup.WithContext(ctx)
	reading, stop := context.WithCancel(passing)
	defer stop()
	for _, from := range origins {
		after := from.after
		if from.after = nil; from.failed.Load() {
			continue
		}
		all.Go(func() error {
			if after != nil {
				select {
				case <-after:
				case <-reading.Done():
					return nil
				}
			}
			var workers errgroup.Group
			for range min(r.Workers, len(o.Refs)) {
				workers.Go(func() error {
					err := r.work(reading, t, o, q, from)
					if err != nil {
						stop()
					}
					return err
				})
			}
			err := workers.Wait()
			if from.slow != nil { // the next pass is the holders' own
				stop()
			} else if len(origins) > 1 && !from.failed.Load() {
				time.AfterFunc(max(stragglerGrace, r.Grace), stop)
			}
			return err
		})
	}
	err := all.Wait()
	o.Refs = append(q.left, q.todo...)
	slices.SortFunc(o.Refs, bundle.Ref.Compare)
	return cmp.Or(err, context.Cause(ctx))
}

func (r *Reader) work(ctx context.Context, t *try, o *Order, q *queue, from *origin) error {
	on := r.src.Sched
	for ctx.Err() == nil && !from.failed.Load() {
		ref, ok := q.next()
		if !ok {
			break
		}
		var failure error
		err := on.Do(r.Index.Len(ref), func() (err error) {
			if r.Background {
				if on.Restoring.GiveWay(ctx); on.Full() {
					on.Sleep(ctx, backgroundBeat)
				}
			}
			failure, err = r.fetch(ctx, o, ref, from)
			return err
		})
		if err != nil {
			return err
		} else if failure == nil {
			from.served.Add(1)
			continue
		}
		q.leave(ref)
		if errors.Is(failure, tier.ErrAbsent) || ctx.Err() != nil {
			continue
		}
		t.note("node "+from.node, failure)
		if !errors.Is(failure, bundle.ErrCorrupt) {
			from.failed.Store(true)
		} else if !transfer.Answered(failure) && !from.cache { // a holder reports the damage that it finds itself
			r.blame(from.node, failure)
		}
	}
	return nil
}

// fetch returns the origin's failure apart from a failure to deliver.
func (r *Reader) fetch(ctx context.Context, o *Order, ref bundle.Ref, from *origin) (failure, err error) {
	p, release, failure := from.read(ctx, r.Index, ref)
	if failure != nil {
		return failure, nil
	}
	defer release()
	return r.deliver(o, ref, p, from.tier)
}

// deliver verifies a chunk and hands it over, in the form that the order is for. Its failure is that the chunk is corrupt.
func (r *Reader) deliver(o *Order, ref bundle.Ref, p bundle.Packed, from *atomic.Int64) (failure, err error) {
	var chunk bundle.Sealed
	switch {
	case o.Place != nil:
		chunk, failure = r.Index.Unpack(ref, p, o.Place(ref))
	case o.Sealed != nil || p.Codec == codec.Raw:
		chunk, failure = r.src.held.Seal(r.Index, ref, p)
	default:
		scratch, release, err := r.src.held.Pool.Rooms.Take()
		if err != nil {
			return nil, err
		}
		defer release()
		chunk, failure = r.Index.Unpack(ref, p, scratch[:r.Index.Len(ref)])
	}
	if failure != nil {
		return failure, nil
	}
	r.moved.Store(true)
	if o.Sealed != nil {
		err = o.Sealed(ref, chunk)
	} else if o.Deliver != nil {
		err = o.Deliver(ref, chunk.Bytes())
	}
	if err == nil {
		from.Add(int64(r.Index.Len(ref)))
	}
	return nil, err
}
