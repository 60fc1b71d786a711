//go:build faketime

package hours

import (
	"context"
	"io"
	"io/fs"
	"sync/atomic"
	"syscall"

	"halyard.example/kedge/internal/store"
)

// outage is the state of the store, for everyone at once.
type outage struct{ current atomic.Pointer[spell] }

type spell struct {
	hangs bool
	over  chan struct{}
}

// begin returns nil if the store is down already.
func (o *outage) begin(hangs bool) (end func()) {
	s := &spell{hangs, make(chan struct{})}
	if !o.current.CompareAndSwap(nil, s) {
		return nil
	}
	return func() {
		o.current.Store(nil)
		close(s.over)
	}
}

// failingStore fails or hangs during an outage, also in the middle of a file.
type failingStore struct {
	store.Store
	outage *outage
}

func (s failingStore) pass(ctx context.Context, key string) error {
	spell := s.outage.current.Load()
	if spell == nil {
		return nil
	} else if !spell.hangs {
		root, _ := s.Location(ctx)
		return &fs.PathError{Op: "open", Path: root + "/" + key, Err: syscall.EIO}
	}
	select {
	case <-spell.over:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

type failingReader struct {
	io.Reader
	pass func() error
}

func (r failingReader) Read(b []byte) (int, error) {
	if err := r.pass(); err != nil {
		return 0, err
	}
	return r.Reader.Read(b)
}

func (s failingStore) Put(ctx context.Context, key string, body io.Reader) error {
	return s.Store.Put(ctx, key, failingReader{body, func() error { return s.pass(ctx, key) }})
}

func (s failingStore) Create(ctx context.Context, key string, data []byte) error {
	if err := s.pass(ctx, key); err != nil {
		return err
	}
	return s.Store.Create(ctx, key, data)
}

func (s failingStore) Get(ctx context.Context, key string) ([]byte, error) {
	if err := s.pass(ctx, key); err != nil {
		return nil, err
	}
	return s.Store.Get(ctx, key)
}

func (s failingStore) Read(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	if err := s.pass(ctx, key); err != nil {
		return nil, err
	}
	body, err := s.Store.Read(ctx, key, offset, length)
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{failingReader{body, func() error { return s.pass(ctx, key) }}, body}, nil
}

func (s failingStore) List(ctx context.Context, dir string) ([]string, error) {
	if err := s.pass(ctx, dir); err != nil {
		return nil, err
	}
	return s.Store.List(ctx, dir)
}

func (s failingStore) Delete(ctx context.Context, key string) error {
	if err := s.pass(ctx, key); err != nil {
		return err
	}
	return s.Store.Delete(ctx, key)
}

func (s failingStore) Discard(ctx context.Context, keys []string) error {
	if err := s.pass(ctx, ""); err != nil {
		return err
	}
	return s.Store.Discard(ctx, keys)
}
