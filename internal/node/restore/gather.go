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
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/holdings"
	"halyard.example/kedge/internal/node/sched"
)

// stragglerGrace is how long a holder may keep its last chunks after another has run out of work.
const stragglerGrace = 50 * time.Millisecond

// Order is the chunks that a reader still has to get, and where they go.
type Order struct {
	Refs []bundle.Ref
	// Place gives each chunk's destination, and Deliver is lent each verified chunk.
	// Either may be nil. Both are called from several goroutines.
	Place   func(bundle.Ref) []byte
	Deliver func(bundle.Ref, []byte) error
	// skipMemory is for an empty destination, which is where the memory tier would look.
	skipMemory bool
}

// origin is one place to read verified chunks from.
type origin struct {
	node   string
	tier   *atomic.Int64
	read   func(context.Context, bundle.Ref, []byte) error
	served atomic.Int64 // chunks
	failed atomic.Bool  // it will serve no more in this try
}

// Read gets every chunk of the order.
func (r *Reader) Read(ctx context.Context, o *Order) error {
	return r.persist(ctx, func(t *try) (bool, error) {
		var holders []*origin
		for _, peer := range r.holders(t) {
			holders = append(holders, r.peer(peer))
		}
		tiers := [][]*origin{{r.memory()}, {r.disk()}, holders}
		if h := r.src.held.Get(r.Bundle.Id); h == nil || h.File == nil {
			// Asking would wait for every page of the destination before the first chunk is fetched.
			tiers[1] = nil
		}
		if o.skipMemory {
			tiers[0], o.skipMemory = nil, false
		}
		for _, origins := range tiers {
			if err := r.pass(ctx, t, o, origins); err != nil {
				return false, err
			}
		}
		// What one holder lacked, or was slow with, goes to each of the others, the fastest first.
		slices.SortFunc(holders, func(x, y *origin) int { return cmp.Compare(y.served.Load(), x.served.Load()) })
		for _, h := range holders {
			if len(holders) > 1 && !h.failed.Load() {
				if err := r.pass(ctx, t, o, []*origin{h}); err != nil {
					return false, err
				}
			}
		}
		err := r.storePass(ctx, t, o)
		return len(o.Refs) == 0, err
	})
}

func (r *Reader) memory() *origin { return r.local(&r.tiers.memory, r.src.held.ReadMemory) }

func (r *Reader) disk() *origin {
	return r.local(&r.tiers.disk, func(x *bundle.Index, ref bundle.Ref, dst []byte) error {
		if !r.Background {
			defer r.src.Sched.Turns.Begin(sched.Restoring)()
		}
		return r.src.held.ReadDisk(x, ref, dst)
	})
}

func (r *Reader) local(tier *atomic.Int64, read func(*bundle.Index, bundle.Ref, []byte) error) *origin {
	return &origin{node: r.src.Name, tier: tier, read: func(_ context.Context, ref bundle.Ref, dst []byte) error {
		err := read(r.Index, ref, dst)
		if errors.Is(err, bundle.ErrCorrupt) {
			r.blame(r.src.Name, err)
		}
		return err
	}}
}

func (r *Reader) peer(p *pb.Peer) *origin {
	return &origin{node: p.Name, tier: &r.tiers.peer, read: func(ctx context.Context, ref bundle.Ref, dst []byte) error {
		// A holder reports the damage that it finds itself.
		if err := r.src.Peers.Read(ctx, p.DataAddress, r.Bundle.Id, ref, dst); err != nil {
			return err
		}
		err := r.Index.Verify(ref, dst)
		if err != nil {
			r.blame(p.Name, err)
		}
		return err
	}}
}

// destination returns where to read a chunk. It uses scratch if the order has no place.
func (r *Reader) destination(o *Order, ref bundle.Ref, scratch []byte) []byte {
	if o.Place != nil {
		return o.Place(ref)
	}
	return scratch[:r.Index.Len(ref)]
}

// got takes a verified chunk.
func (r *Reader) got(o *Order, ref bundle.Ref, data []byte, tier *atomic.Int64) error {
	r.moved.Store(true)
	if o.Deliver != nil {
		if err := o.Deliver(ref, data); err != nil {
			return err
		}
	}
	tier.Add(int64(len(data)))
	return nil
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
		all.Go(func() error {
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
			if len(origins) > 1 && !from.failed.Load() {
				time.AfterFunc(stragglerGrace, stop)
			}
			return err
		})
	}
	err := all.Wait()
	o.Refs = append(q.left, q.todo...)
	slices.SortFunc(o.Refs, func(x, y bundle.Ref) int { return cmp.Or(cmp.Compare(x.Rank, y.Rank), cmp.Compare(x.Chunk, y.Chunk)) })
	return cmp.Or(err, context.Cause(ctx))
}

func (r *Reader) work(ctx context.Context, t *try, o *Order, q *queue, from *origin) error {
	var scratch []byte
	if o.Place == nil {
		memory, free, err := r.src.Sched.Scratch.Take()
		if err != nil {
			return err
		}
		defer free()
		scratch = memory
	}
	for ctx.Err() == nil && !from.failed.Load() {
		ref, ok := q.next()
		if !ok {
			break
		}
		if r.Background {
			r.src.Sched.Turns.GiveWay(ctx)
		}
		dst := r.destination(o, ref, scratch)
		err := r.src.Sched.Do(len(dst), func() error { return from.read(ctx, ref, dst) })
		if err == nil {
			from.served.Add(1)
			if err := r.got(o, ref, dst, from.tier); err != nil {
				return err
			}
			continue
		}
		q.leave(ref)
		if !errors.Is(err, holdings.ErrAbsent) && ctx.Err() == nil {
			t.note("node "+from.node, err)
			if !errors.Is(err, bundle.ErrCorrupt) {
				from.failed.Store(true)
			}
		}
	}
	return nil
}
