package agent

import (
	"context"
	"slices"
	"sync"
	"time"

	"halyard.example/kedge/internal/format/bundle"
)

// signal wakes every goroutine that waits for a change. A waiter takes the
// channel first, and then looks at the state.
type signal struct {
	mu   sync.Mutex
	next chan struct{}
}

func (s *signal) wait() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == nil {
		s.next = make(chan struct{})
	}
	return s.next
}

func (s *signal) fire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next != nil {
		close(s.next)
		s.next = nil
	}
}

// await returns once done is true. The caller holds mu, which is let go meanwhile.
func (s *signal) await(ctx context.Context, mu *sync.Mutex, done func() bool) error {
	for {
		changed := s.wait()
		if done() {
			return nil
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		mu.Lock()
	}
}

// lane starts jobs in order, on up to limit goroutines, and never blocks the caller.
type lane struct {
	limit int

	mu      sync.Mutex
	queue   []func()
	running int
}

func (l *lane) add(job func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue = append(l.queue, job)
	if l.running < l.limit {
		l.running++
		go func() {
			for job := l.next(); job != nil; job = l.next() {
				job()
			}
		}()
	}
}

func (l *lane) next() func() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue) == 0 {
		l.running--
		l.queue = nil
		return nil
	}
	job := l.queue[0]
	l.queue = l.queue[1:]
	return job
}

// urgency orders the work of a disk. One synced copy saves a checkpoint, so
// half of the writes can wait until it is saved.
type urgency int

const (
	restoring urgency = iota // a read that ranks are waiting for
	// streamed chunks are not a copy at all until they are synced, and then the owner's need not be.
	streamed
	ownCopy
	spareCopy // a replica that is whole in memory
	unranked  // neither waits nor is waited for
	awaited   // a restore from any tier; only background work gives way to it
)

// turns lets work give way to more urgent work.
type turns struct {
	mu      sync.Mutex
	pending [awaited + 1]int
	credit  int // writes of a save since background work last went ahead
	ended   signal
}

const (
	// backgroundShare is the number of a save's writes for each chunk of background work.
	backgroundShare = 16
	// backgroundPatience keeps a slow disk from stalling a drain.
	backgroundPatience = 100 * time.Millisecond
)

func (t *turns) begin(u urgency) (end func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.pending[u]++
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if u == streamed || u == ownCopy {
			t.credit++
		}
		if t.pending[u]--; t.pending[u] == 0 || t.credit == backgroundShare {
			t.ended.fire()
		}
	}
}

func (t *turns) wait(ctx context.Context, u urgency) {
	t.mu.Lock()
	defer t.mu.Unlock()
	_ = t.ended.await(ctx, &t.mu, func() bool { return u == unranked || t.clear(u) })
}

func (t *turns) clear(u urgency) bool {
	return !slices.ContainsFunc(t.pending[:u], func(n int) bool { return n > 0 })
}

// giveWay comes before each chunk of a drain or a check. It slows those during a save
// or a restore. To stop them would leave the store idle on all nodes at once.
func (t *turns) giveWay(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, backgroundPatience)
	defer cancel()
	t.mu.Lock()
	defer t.mu.Unlock()
	_ = t.ended.await(ctx, &t.mu, func() bool { return t.clear(spareCopy) && t.pending[awaited] == 0 || t.credit >= backgroundShare })
	t.credit = 0
}

// pauses keeps replicas and drains off the cores while a rank is paused in its own copy.
type pauses struct {
	mu    sync.Mutex
	count int
	ended signal
}

// slowestCopy is the bytes a second below which a paused rank is no longer waited for.
const slowestCopy = 1e9

func (p *pauses) begin(bytes int64) (end func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.count++
	leave := sync.OnceFunc(func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.count--
		p.ended.fire()
	})
	limit := time.AfterFunc(time.Duration(float64(bytes)/slowestCopy*float64(time.Second)), leave)
	return func() {
		limit.Stop()
		leave()
	}
}

func (p *pauses) wait(ctx context.Context) {
	p.mu.Lock()
	defer p.mu.Unlock()
	_ = p.ended.await(ctx, &p.mu, func() bool { return p.count == 0 })
}

// reserve is a few chunk-sized buffers outside the pool. It hands out the last
// one returned, so that the others cost no memory until they are needed.
type reserve struct {
	mu       sync.Mutex
	free     [][]byte
	returned signal
}

func newReserve(memory []byte) *reserve {
	return &reserve{free: slices.Collect(slices.Chunk(memory, bundle.ChunkBytes))}
}

func (r *reserve) take(ctx context.Context, length int) (b []byte, release func(), err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.returned.await(ctx, &r.mu, func() bool { return len(r.free) > 0 }); err != nil {
		return nil, nil, err
	}
	whole := r.free[len(r.free)-1]
	r.free = r.free[:len(r.free)-1]
	return whole[:length], func() {
		r.mu.Lock()
		r.free = append(r.free, whole)
		r.mu.Unlock()
		r.returned.fire()
	}, nil
}
