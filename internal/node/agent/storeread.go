package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"time"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/tier"
)

// theStore is the store's name among the sources of a try.
const theStore = "the store"

var errNotGranted = errors.New("waiting for a turn to read")

func (r *reader) wantStore(want bool) {
	if r.wantsStore == want {
		return
	}
	r.wantsStore = want
	r.a.mu.Lock()
	defer r.a.mu.Unlock()
	if want {
		r.a.storeWants++
	} else {
		r.a.storeWants--
	}
	r.a.notify()
}

func (a *Agent) storeGranted() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.orders.StoreGranted
}

// meteredRead counts a stream from the store, and ends it if it stalls.
type meteredRead struct {
	io.ReadCloser
	a     *Agent
	ctx   context.Context
	stall *time.Timer
	stop  func()
}

func (m *meteredRead) Read(b []byte) (int, error) {
	m.stall.Reset(m.a.config.RestoreWait)
	n, err := m.ReadCloser.Read(b)
	m.stall.Stop()
	m.a.storeRead.Add(int64(n))
	if err != nil && m.ctx.Err() != nil {
		err = context.Cause(m.ctx)
	}
	return n, err
}

func (m *meteredRead) Close() error {
	defer m.stop()
	return m.ReadCloser.Close()
}

// storeSource reads the store's copy, a few streams at a time on this node, while the leader allows.
func (r *reader) storeSource(ctx context.Context, key string) bundle.Source {
	a := r.a
	r.wantStore(true)
	return func(offset, length int64) (io.ReadCloser, error) {
		if err := a.streaming.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		ctx, cancel := context.WithCancelCause(ctx)
		m := &meteredRead{a: a, ctx: ctx, stall: time.AfterFunc(a.config.RestoreWait, func() { cancel(errors.New("it sends nothing")) })}
		m.stop = func() {
			m.stall.Stop()
			cancel(nil)
			a.streaming.Release(1)
		}
		err := errNotGranted
		if a.storeGranted() {
			m.ReadCloser, err = a.store.Read(ctx, key, offset, length)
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

func (r *reader) noteStore(t *try, err error) {
	if errors.Is(err, bundle.ErrCorrupt) {
		r.blame("", err)
	}
	t.note(theStore, err)
}

// loadLayout reads the end of the store's copy, if there is one. The caller is alone.
func (r *reader) loadLayout(ctx context.Context, t *try) *bundle.Layout {
	if t.source.StoreKey == "" {
		return nil
	}
	layout, err := bundle.Open(r.storeSource(ctx, t.source.StoreKey))
	if err == nil {
		err = r.checkRoot(layout.Index)
	}
	if err != nil {
		r.noteStore(t, err)
		return nil
	}
	r.known.mu.Lock()
	defer r.known.mu.Unlock()
	r.known.layout = layout
	return layout
}

// storePass is pass for the store's copy.
func (r *reader) storePass(ctx context.Context, t *try, o *order) error {
	if len(o.refs) == 0 || t.source.StoreKey == "" {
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
	workers := min(r.workers, codecWorkers)
	memory, free, err := tier.Scratch(workers * bundle.ChunkBytes)
	if err != nil {
		return err
	}
	defer free()
	scratch := newReserve(memory)
	var mu sync.Mutex
	var undelivered error
	arrived := map[bundle.Ref]bool{}
	err = layout.Stream(r.storeSource(ctx, t.source.StoreKey), o.refs, workers, func(ref bundle.Ref, unpack bundle.Unpack) error {
		spare, release, err := scratch.take(ctx, bundle.ChunkBytes)
		if err != nil {
			return err
		}
		defer release()
		dst := r.destination(o, ref, spare)
		r.a.coding <- struct{}{}
		err = unpack(dst)
		<-r.a.coding
		if err != nil {
			r.noteStore(t, err)
			// The file may have been written anew, with its chunks in other places.
			k.mu.Lock()
			defer k.mu.Unlock()
			k.layout = nil
			return nil
		}
		err = r.got(o, ref, dst, &r.tiers.store)
		granted := r.a.storeGranted()
		mu.Lock()
		defer mu.Unlock()
		if arrived[ref] = err == nil; err != nil {
			undelivered = err
		} else if !granted {
			err = errNotGranted
		}
		return err
	})
	o.refs = slices.DeleteFunc(o.refs, func(ref bundle.Ref) bool { return arrived[ref] })
	if err != nil {
		r.noteStore(t, err)
	}
	return undelivered
}
