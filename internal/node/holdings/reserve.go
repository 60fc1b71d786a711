package holdings

import (
	"context"
	"slices"
	"sync"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/sched"
)

// Reserve is a few chunk-sized buffers outside the pool. It hands out the last
// one returned, so that the others cost no memory until they are needed.
type Reserve struct {
	mu       sync.Mutex
	free     [][]byte
	returned sched.Signal
}

func NewReserve(memory []byte) *Reserve {
	return &Reserve{free: slices.Collect(slices.Chunk(memory, bundle.ChunkBytes))}
}

func (r *Reserve) Take(ctx context.Context, length int) (b []byte, release func(), err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.returned.Await(ctx, &r.mu, func() bool { return len(r.free) > 0 }); err != nil {
		return nil, nil, err
	}
	whole := r.free[len(r.free)-1]
	r.free = r.free[:len(r.free)-1]
	return whole[:length], func() {
		r.mu.Lock()
		r.free = append(r.free, whole)
		r.mu.Unlock()
		r.returned.Fire()
	}, nil
}
