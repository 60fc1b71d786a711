package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/format/bundle"
)

// theStore is the store's name among the sources of a try.
const theStore = "the store"

var errNotGranted = errors.New("waiting for a turn to read")

func (r *Reader) wantStore(want bool) {
	r.src.Lock()
	defer r.src.Unlock()
	if r.src.wanting[r] == want {
		return
	} else if want {
		r.src.wanting[r] = true
	} else {
		delete(r.src.wanting, r)
	}
	r.src.Notify()
}

// YieldStore gives up the reader's turn at the store, until its next pass. It may be called during a read.
func (r *Reader) YieldStore() { r.wantStore(false) }

func (src *Sources) storeGranted() bool {
	src.Lock()
	defer src.Unlock()
	return src.Orders.StoreGranted
}

// meteredRead counts a stream from the store, and ends it if it stalls.
type meteredRead struct {
	io.ReadCloser
	src   *Sources
	tally *Tally
	ctx   context.Context
	stall *time.Timer
	stop  func()
}

func (m *meteredRead) Read(b []byte) (int, error) {
	m.stall.Reset(m.src.Patience)
	n, err := m.ReadCloser.Read(b)
	m.stall.Stop()
	m.src.StoreRead.Add(int64(n))
	m.tally.Streamed.Add(int64(n))
	if err != nil && m.ctx.Err() != nil {
		err = context.Cause(m.ctx)
	}
	return n, err
}

func (m *meteredRead) Close() error {
	defer m.stop()
	return m.ReadCloser.Close()
}

const (
	// allStreams is what a node's streams from the store each take a share of.
	allStreams = 1 << 20
	// A node always has room for leastStreams.
	leastStreams = 2
	// A stream is cut only into runs of so many chunks, since each costs a request and its own buffers.
	shortestRun, longestRun = 4, 64
)

// streams returns how many streams of so many bytes the leader allows this node, and its memory has room for. Each holds two chunks.
func (r *Reader) streams(length int64) int {
	r.src.Lock()
	allowed := int64(r.src.Orders.StoreReads)
	r.src.Unlock()
	room := int64(r.src.Sched.Need(r.Bundle.Bytes).Reads()) * bundle.ChunkBytes / 2
	return int(min(cmp.Or(allowed, leastStreams), max(leastStreams, room/max(1, min(length, bundle.ChunkBytes)))))
}

// runs sorts chunks into lists that lie end to end in the file, of up to longest each.
func runs(layout *bundle.Layout, refs []bundle.Ref, longest int) (all [][]bundle.Ref) {
	end := int64(-1)
	for _, ref := range slices.SortedFunc(slices.Values(refs), func(a, b bundle.Ref) int {
		return cmp.Or(cmp.Compare(layout.Places[a].Offset, layout.Places[b].Offset), cmp.Compare(layout.Places[a].Length, layout.Places[b].Length))
	}) {
		place := layout.Places[ref]
		if place.Offset != end || len(all[len(all)-1]) == longest {
			all = append(all, nil)
		}
		all[len(all)-1], end = append(all[len(all)-1], ref), place.Offset+int64(place.Length)
	}
	return all
}

// stream is the layout's StreamPacked. If a rank waits, it has several requests under way, so that the store never idles for a round trip.
func (r *Reader) stream(layout *bundle.Layout, from bundle.Source, refs []bundle.Ref, visit func(bundle.Ref, bundle.Packed, error) error) error {
	if r.Background {
		return layout.StreamPacked(from, refs, usualWorkers, visit)
	}
	width := r.streams(bundle.ChunkBytes)
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(width)
	cuts := max(2, 2*width/max(1, len(layout.Index.Shards))) // other shards are likely to be read beside this one
	for _, run := range runs(layout, refs, min(max(len(refs)/cuts, shortestRun), longestRun)) {
		group.Go(func() error {
			if failed.Err() != nil {
				return context.Cause(failed)
			}
			return layout.StreamPacked(from, run, 1, visit)
		})
	}
	return group.Wait()
}

// storeSource reads the store's copy, a few streams at a time on this node, while the leader allows.
func (r *Reader) storeSource(ctx context.Context, key string) bundle.Source {
	src := r.src
	r.wantStore(true)
	return func(offset, length int64) (io.ReadCloser, error) {
		share := int64(allStreams / r.streams(length))
		if err := src.streaming.Acquire(ctx, share); err != nil {
			return nil, err
		}
		ctx, cancel := context.WithCancelCause(ctx)
		m := &meteredRead{src: src, tally: r.tiers, ctx: ctx, stall: time.AfterFunc(src.Patience, func() { cancel(errors.New("it sends nothing")) })}
		m.stop = func() {
			m.stall.Stop()
			cancel(nil)
			src.streaming.Release(share)
		}
		err := errNotGranted
		if src.storeGranted() {
			m.ReadCloser, err = src.Store.Read(ctx, key, offset, length)
		}
		if errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("%w: the file %s is missing", bundle.ErrCorrupt, key)
		}
		if err != nil {
			m.stop()
			return nil, err
		}
		return m, nil
	}
}

func (r *Reader) noteStore(t *try, err error) {
	if errors.Is(err, bundle.ErrCorrupt) {
		r.blame("", err)
	}
	t.note(theStore, err)
}

// loadLayout reads the end of the store's copy, if there is one. The caller is alone.
func (r *Reader) loadLayout(ctx context.Context, t *try) *bundle.Layout {
	if t.source.StoreKey == "" {
		return nil
	}
	layout, err := bundle.Open(withEnding(r.storeSource(ctx, t.source.StoreKey), r.Bundle.Bytes/endShare))
	if err == nil {
		err = r.checkRoot(layout.Index)
	}
	if err != nil {
		r.noteStore(t, err)
		return nil
	}
	if r.Index != nil {
		layout.Index = r.Index // so as not to keep a second
	}
	r.known.mu.Lock()
	defer r.known.mu.Unlock()
	r.known.layout = layout
	return layout
}

// storePass is pass for the store's copy.
func (r *Reader) storePass(ctx context.Context, t *try, o *Order) error {
	if len(o.Refs) == 0 || t.source.StoreKey == "" {
		return nil
	}
	k := r.known
	var layout *bundle.Layout
	have := func() bool {
		layout = k.layout
		return layout != nil
	}
	if err := k.alone(ctx, have, func() { layout = r.loadLayout(ctx, t) }); err != nil || layout == nil {
		return err
	}
	var mu sync.Mutex
	var undelivered error
	arrived := map[bundle.Ref]bool{}
	err := r.stream(layout, r.storeSource(ctx, t.source.StoreKey), o.Refs, func(ref bundle.Ref, p bundle.Packed, failure error) (err error) {
		if failure == nil {
			err = r.src.Sched.Do(r.Index.Len(ref), func() (err error) {
				failure, err = r.deliver(o, ref, p, &r.tiers.store)
				return err
			})
		}
		if failure != nil {
			r.noteStore(t, failure)
			// The file may have been written anew, with its chunks in other places.
			k.forgetLayout()
			return nil
		}
		granted := r.src.storeGranted()
		mu.Lock()
		defer mu.Unlock()
		if arrived[ref] = err == nil; err != nil {
			undelivered = err
		} else if !granted {
			err = errNotGranted
		}
		return err
	})
	o.Refs = slices.DeleteFunc(o.Refs, func(ref bundle.Ref) bool { return arrived[ref] })
	if err != nil {
		r.noteStore(t, err)
	}
	return undelivered
}
