package restore

import (
	"context"
	"slices"
	"sync"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/holdings"
	"halyard.example/kedge/internal/node/sched"
	"halyard.example/kedge/internal/node/tier"
)

const (
	// A shard of under leastWindowed chunks gains little by a window. A stretch is at most a stretchShare of a larger one.
	leastWindowed, stretchShare = 8, 32
	none                        = -1
)

// Window gives a rank its shard one stretch at a time. The shard stays packed in its buffer, from which a link or a
// disk may still be taking it. The rank copies from one half while the next stretch is unpacked into the other.
type Window struct {
	Memory  *tier.Window
	reader  *Reader
	shard   *bundle.Shard
	stretch int // in chunks

	mu       sync.Mutex
	changed  sched.Signal
	wanted   int    // the stretch that the rank is at; one past the last once it has all that it wants
	halves   [2]int // the stretches in them
	verified []bool // at any time, by stretch
	loads    int
	loading  bool
	left     bool // for a buffer with the whole shard
}

// OpenWindow returns nil if the shard is better prefetched. Otherwise the caller must call Serve.
func (r *Reader) OpenWindow(s *bundle.Shard) *Window {
	chunks := len(s.Hashes)
	if chunks < leastWindowed || slices.ContainsFunc(s.Regions, func(r bundle.Region) bool { return r.File }) {
		return nil
	}
	stretch := max(1, min(chunks/stretchShare, max(usualWorkers, r.Workers)))
	memory := r.src.held.Pool.OpenWindow(holdings.KeyOf(r.Index, s.Rank), 2*int64(stretch)*bundle.ChunkBytes)
	if memory == nil {
		return nil
	}
	r.Workers = max(r.Workers, stretch)
	return &Window{Memory: memory, reader: r, shard: s, stretch: stretch, wanted: none, halves: [2]int{none, none}, verified: make([]bool, (chunks+stretch-1)/stretch)}
}

// Want says that the rank has done with its last stretch, and wants the one with that byte of the shard, or at its end, no more.
// It returns that stretch's extent if it is there. A byte's place is its offset, modulo the window's size.
func (w *Window) Want(offset int64) (from, to int64, there bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	defer w.changed.Fire()
	if offset >= w.shard.Bytes {
		w.wanted = len(w.verified)
		return 0, 0, false
	}
	bytes := int64(w.stretch) * bundle.ChunkBytes
	w.wanted = int(offset / bytes)
	// A program that loads its fields in another order would have a stretch unpacked for each.
	w.left = w.left || w.loads > 2*len(w.verified)
	from = int64(w.wanted) * bytes
	return from, min(from+bytes, w.shard.Bytes), !w.left && w.halves[w.wanted%2] == w.wanted
}

// Leave says that the rank needs its whole shard at once, or none of it.
func (w *Window) Leave() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.left = true; !w.loading { // a checkpoint call may need the buffer at once
		w.Memory.Unpin()
	}
	w.changed.Fire()
}

// next returns the stretch to unpack, if there is one. Those that the rank has passed over come last, since a restore verifies all of a shard.
func (w *Window) next() int {
	if w.wanted == len(w.verified) {
		return slices.Index(w.verified, false)
	}
	for i := w.wanted; i != none && i <= w.wanted+1 && i < len(w.verified); i++ {
		if w.halves[i%2] != i {
			return i
		}
	}
	return none
}

// Serve unpacks what the rank wants, and calls arrived after each stretch. It reports whether the rank has had all that it needs.
func (w *Window) Serve(ctx context.Context, arrived func()) (served bool, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for {
		err := w.changed.Await(ctx, &w.mu, func() bool { return w.left || w.wanted == len(w.verified) || w.next() != none })
		i := w.next()
		if err != nil || w.left {
			return false, context.Cause(ctx)
		} else if i == none {
			return true, nil
		}
		w.halves[i%2], w.loads, w.loading = none, w.loads+1, true
		w.mu.Unlock()
		err = w.load(ctx, i)
		w.mu.Lock()
		if w.loading = false; err != nil {
			return false, err
		}
		w.halves[i%2], w.verified[i] = i, true
		arrived()
	}
}

// load decodes straight from the packed buffer. A chunk that is damaged there comes from the next tier.
func (w *Window) load(ctx context.Context, stretch int) error {
	r, size := w.reader, int64(len(w.Memory.Bytes()))
	o := &Order{Place: func(ref bundle.Ref) []byte {
		return w.Memory.Chunk(size, ref.Chunk%uint32(2*w.stretch))[:r.Index.Len(ref)]
	}}
	for chunk := stretch * w.stretch; chunk < min((stretch+1)*w.stretch, len(w.shard.Hashes)); chunk++ {
		o.Refs = append(o.Refs, bundle.Ref{Rank: w.shard.Rank, Chunk: uint32(chunk)})
	}
	packed := &origin{node: r.src.Name, tier: &r.tiers.memory}
	packed.read = r.turns(theBuffers).Limit(func(_ context.Context, _ *bundle.Index, ref bundle.Ref) (bundle.Packed, func(), error) {
		return w.Memory.Packed(ref.Chunk), func() {}, nil
	})
	if err := r.pass(ctx, &try{answers: map[string]error{}}, o, []*origin{packed}); err != nil || len(o.Refs) == 0 {
		return err
	}
	return r.Read(ctx, o)
}
