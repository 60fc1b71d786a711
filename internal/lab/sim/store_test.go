package sim

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"slices"
	"strings"

	"halyard.example/kedge/internal/store"
)

var errStore = errors.New("the store does not answer")

// routine is store work in progress. It stops before and after every operation,
// where its process may be frozen or killed.
type routine struct {
	next func() (struct{}, bool)
	stop func()
}

func (w *world) spawn(n *node, work func(store.Store)) *routine {
	next, stop := iter.Pull(func(yield func(struct{}) bool) {
		work(&storeClient{w: w, node: n, yield: yield})
	})
	return &routine{next, stop}
}

// advance runs a few operations, and reports whether the work is over.
func (w *world) advance(r *routine) bool {
	for range w.rand.IntN(w.storeSpeed) {
		if _, more := r.next(); !more {
			return true
		}
	}
	return false
}

type storeClient struct {
	store.Store // the methods that the control plane never calls
	w           *world
	node        *node // nil: an observer that nothing stops
	yield       func(struct{}) bool
}

// do runs one operation, which may fail before or after it takes effect.
func (s *storeClient) do(op func() error) error {
	if s.node == nil {
		return op()
	}
	if !s.yield(struct{}{}) || !s.w.reachesStore(s.node) || s.w.flaky() {
		return errStore
	}
	err := op()
	if !s.yield(struct{}{}) || s.w.flaky() {
		return errStore
	}
	return err
}

// write is do for an operation that changes the store.
func (s *storeClient) write(op func() error) error {
	return s.do(func() error {
		if s.w.readOnly && s.node != nil {
			return errStore
		}
		return op()
	})
}

func (s *storeClient) Location(context.Context) (string, error) { return s.w.location, nil }

func (s *storeClient) Properties() store.Properties { return store.Properties{} }

func (s *storeClient) Pour(context.Context, string, int64, func(store.Sink) error) error {
	return errors.ErrUnsupported // simulated nodes have no bytes
}

func (s *storeClient) Put(_ context.Context, key string, body io.Reader) error {
	data, _ := io.ReadAll(body)
	return s.write(func() error { s.w.files[key] = data; return nil })
}

func (s *storeClient) Create(_ context.Context, key string, data []byte) error {
	return s.write(func() error {
		if _, exists := s.w.files[key]; exists {
			return fs.ErrExist
		}
		s.w.files[key] = data
		return nil
	})
}

// Read is asked only for the end of a bundle, and no simulated file is cut short.
func (s *storeClient) Read(ctx context.Context, key string, _, _ int64) (io.ReadCloser, error) {
	_, err := s.Get(ctx, key)
	return io.NopCloser(strings.NewReader("KEDGEBDL")), err
}

func (s *storeClient) Get(_ context.Context, key string) (data []byte, err error) {
	err = s.do(func() error {
		var exists bool
		if data, exists = s.w.files[key]; !exists {
			return fs.ErrNotExist
		}
		return nil
	})
	return data, err
}

func (s *storeClient) List(_ context.Context, dir string) (names []string, err error) {
	err = s.do(func() error {
		for key := range s.w.files {
			if rest, inside := strings.CutPrefix(key, dir+"/"); inside {
				if i := strings.Index(rest, "/"); i >= 0 {
					rest = rest[:i+1]
				}
				names = append(names, rest)
			}
		}
		return nil
	})
	slices.Sort(names)
	return slices.Compact(names), err
}

func (s *storeClient) Delete(_ context.Context, key string) error {
	return s.write(func() error {
		if _, exists := s.w.files[key]; exists {
			checkDelete(s.w, key)
			delete(s.w.files, key)
		}
		return nil
	})
}

func (s *storeClient) Discard(ctx context.Context, keys []string) error {
	for _, key := range keys {
		if err := s.Delete(ctx, key); err != nil {
			return err
		}
	}
	return nil
}
