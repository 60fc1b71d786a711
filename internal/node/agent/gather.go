package agent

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
	"halyard.example/kedge/internal/node/tier"
)

// stragglerGrace is how long a holder may keep its last chunks after another has run out of work.
const stragglerGrace = 50 * time.Millisecond

// order is the chunks that a reader still has to get, and where they go.
type order struct {
	refs []bundle.Ref
	// place gives each chunk's destination, and deliver is lent each verified chunk.
	// Either may be nil. Both are called from several goroutines.
	place   func(bundle.Ref) []byte
	deliver func(bundle.Ref, []byte) error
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

// read gets every chunk of the order.
func (r *reader) read(ctx context.Context, o *order) error {
	return r.persist(ctx, func(t *try) (bool, error) {
		var holders []*origin
		for _, peer := range r.holders(t) {
			holders = append(holders, r.peer(peer))
		}
		tiers := [][]*origin{{r.memory()}, {r.disk()}, holders}
		if h := r.a.held(r.bundle.Id); h == nil || h.file == nil {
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
		slices.SortFunc(holders, func(a, b *origin) int { return cmp.Compare(b.served.Load(), a.served.Load()) })
		for _, h := range holders {
			if len(holders) > 1 && !h.failed.Load() {
				if err := r.pass(ctx, t, o, []*origin{h}); err != nil {
					return false, err
				}
			}
		}
		err := r.storePass(ctx, t, o)
		return len(o.refs) == 0, err
	})
}

func (r *reader) memory() *origin { return r.local(&r.tiers.memory, r.a.readMemory) }

func (r *reader) disk() *origin {
	return r.local(&r.tiers.disk, func(x *bundle.Index, ref bundle.Ref, dst []byte) error {
		if !r.background {
			defer r.a.diskTurns.begin(restoring)()
		}
		return r.a.readDisk(x, ref, dst)
	})
}

func (r *reader) local(tier *atomic.Int64, read func(*bundle.Index, bundle.Ref, []byte) error) *origin {
	return &origin{node: r.a.config.Name, tier: tier, read: func(_ context.Context, ref bundle.Ref, dst []byte) error {
		err := read(r.index, ref, dst)
		if errors.Is(err, bundle.ErrCorrupt) {
			r.blame(r.a.config.Name, err)
		}
		return err
	}}
}

func (r *reader) peer(p *pb.Peer) *origin {
	return &origin{node: p.Name, tier: &r.tiers.peer, read: func(ctx context.Context, ref bundle.Ref, dst []byte) error {
		// A holder reports the damage that it finds itself.
		if err := r.a.peers.Read(ctx, p.DataAddress, r.bundle.Id, ref, dst); err != nil {
			return err
		}
		err := r.index.Verify(ref, dst)
		if err != nil {
			r.blame(p.Name, err)
		}
		return err
	}}
}

// destination returns where to read a chunk. It uses scratch if the order has no place.
func (r *reader) destination(o *order, ref bundle.Ref, scratch []byte) []byte {
	if o.place != nil {
		return o.place(ref)
	}
	return scratch[:r.index.Len(ref)]
}

// got takes a verified chunk.
func (r *reader) got(o *order, ref bundle.Ref, data []byte, tier *atomic.Int64) error {
	r.moved.Store(true)
	if o.deliver != nil {
		if err := o.deliver(ref, data); err != nil {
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
// order those that did not arrive. Only a failure to deliver is an error.
func (r *reader) pass(ctx context.Context, t *try, o *order, origins []*origin) error {
	q := &queue{todo: o.refs}
	all, passing := errgroup.WithContext(ctx)
	reading, stop := context.WithCancel(passing)
	defer stop()
	for _, from := range origins {
		all.Go(func() error {
			var workers errgroup.Group
			for range min(r.workers, len(o.refs)) {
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
	o.refs = append(q.left, q.todo...)
	slices.SortFunc(o.refs, func(a, b bundle.Ref) int { return cmp.Or(cmp.Compare(a.Rank, b.Rank), cmp.Compare(a.Chunk, b.Chunk)) })
	return cmp.Or(err, context.Cause(ctx))
}

func (r *reader) work(ctx context.Context, t *try, o *order, q *queue, from *origin) error {
	var scratch []byte
	if o.place == nil {
		memory, free, err := tier.Scratch(bundle.ChunkBytes)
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
		if r.background {
			r.a.diskTurns.giveWay(ctx)
		}
		dst := r.destination(o, ref, scratch)
		err := from.read(ctx, ref, dst)
		if err == nil {
			from.served.Add(1)
			if err := r.got(o, ref, dst, from.tier); err != nil {
				return err
			}
			continue
		}
		q.leave(ref)
		if !errors.Is(err, errAbsent) && ctx.Err() == nil {
			t.note("node "+from.node, err)
			if !errors.Is(err, bundle.ErrCorrupt) {
				from.failed.Store(true)
			}
		}
	}
	return nil
}
