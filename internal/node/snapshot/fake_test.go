package snapshot

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const patience = time.Minute

// fakeHost keeps each rank's latest complete shard, and checks that the server
// keeps the contract. It reuses buffers, and fills them with junk first.
type fakeHost struct {
	t      testing.TB
	socket string
	store  string
	stop   func()
	// quick leaves out the junk, and keeps shards in their buffers.
	quick bool

	mu       sync.Mutex
	onBegin  func(ctx context.Context, r Request) error
	wrap     func(*fakeCapture) Capture
	onRead   func() error // before a worker's read
	onProbe  func(ctx context.Context)
	verdict  error         // of a restore that went well on this rank
	cold     chan struct{} // if not nil, new buffers lack their pages, and count as allocated once it is closed
	hellos   []Hello
	publish  func(Status)
	free     []*fakeBuffer
	attempts map[[2]uint64]*fakeCapture // by rank and seq
	saved    map[uint32]*fakeCapture
	failures []error // of Restored
	closes   []bool
	prepared []int64
}

type fakeBuffer struct {
	id           uint64
	file         *os.File
	bytes, space []byte
	allocated    chan struct{} // nil if it is
}

func (b *fakeBuffer) ID() uint64    { return b.id }
func (b *fakeBuffer) Fd() int       { return int(b.file.Fd()) }
func (b *fakeBuffer) Bytes() []byte { return b.bytes }

func (b *fakeBuffer) Allocated(ctx context.Context) error {
	if b.allocated != nil {
		select {
		case <-b.allocated:
		case <-ctx.Done():
		}
	}
	return nil
}

var bufferIDs atomic.Uint64

func newHost(t testing.TB) *fakeHost      { return startHost(t, false) }
func newQuickHost(t testing.TB) *fakeHost { return startHost(t, true) }

func startHost(t testing.TB, quick bool) *fakeHost {
	h := &fakeHost{t: t, quick: quick, attempts: map[[2]uint64]*fakeCapture{}, saved: map[uint32]*fakeCapture{}}
	h.socket = filepath.Join(t.TempDir(), strings.Repeat("deep/", 30), "agent.sock")
	t.Cleanup(func() {
		h.stop()
		for _, c := range h.attempts {
			assert.True(t, isClosed(c.released), "attempt %d was never released", c.Seq)
		}
		assert.Len(t, h.closes, len(h.hellos))
		for _, b := range h.free {
			assert.NoError(t, unix.Munmap(b.space))
			b.file.Close()
		}
	})
	h.start()
	return h
}

func (h *fakeHost) start() {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() {
		done <- serve(ctx, Config{Store: h.store, Socket: h.socket, Log: slog.New(slog.DiscardHandler)}, h, h.read)
	}()
	h.stop = sync.OnceFunc(func() {
		cancel()
		assert.NoError(h.t, <-done)
	})
	require.Eventually(h.t, func() bool {
		conn, err := Dial(h.socket)
		return err == nil && conn.Close() == nil
	}, patience, time.Millisecond)
}

func (h *fakeHost) read(pid int, to []byte, from uintptr) error {
	var hook func() error
	if h.locked(func() { hook = h.onRead }); hook != nil {
		if err := hook(); err != nil {
			return err
		}
	}
	return readProcess(pid, to, from)
}

// holdWorkers freezes each worker between its claim of a chunk and its read,
// until thaw. held returns once one is frozen.
func (h *fakeHost) holdWorkers() (held, thaw func()) {
	arrived, gate := make(chan struct{}, 1), make(chan struct{})
	h.locked(func() {
		h.onRead = func() error {
			offer(arrived, struct{}{})
			<-gate
			return nil
		}
	})
	thaw = sync.OnceFunc(func() { close(gate) })
	h.t.Cleanup(thaw)
	return func() { <-arrived }, thaw
}

func (h *fakeHost) locked(do func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	do()
}

func (h *fakeHost) take(bytes int64) (b *fakeBuffer) {
	var cold chan struct{}
	h.locked(func() {
		cold = h.cold
		if i := slices.IndexFunc(h.free, func(b *fakeBuffer) bool { return int64(len(b.bytes)) >= bytes }); i >= 0 {
			b = h.free[i]
			h.free = slices.Delete(h.free, i, i+1)
		}
	})
	if b == nil {
		b = newFakeBuffer(h.t, max(1, chunksOf(bytes))*ChunkBytes)
		if b.allocated = cold; cold != nil {
			assert.NoError(h.t, unix.Fallocate(b.Fd(), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, int64(len(b.bytes))))
		}
	}
	if h.quick {
		return b
	}
	for junk := b.bytes[:copy(b.bytes, "junk")]; len(junk) < len(b.bytes); {
		junk = b.bytes[:len(junk)+copy(b.bytes[len(junk):], junk)]
	}
	return b
}

func (h *fakeHost) put(b *fakeBuffer) { h.locked(func() { h.free = append(h.free, b) }) }

// newFakeBuffer is on huge pages where it can be, as the agent's are.
func newFakeBuffer(t testing.TB, size int) *fakeBuffer {
	f, err := newMemfd("test-buffer")
	require.NoError(t, err)
	require.NoError(t, f.Truncate(int64(size)))
	space, err := unix.Mmap(-1, 0, size+ChunkBytes, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	bytes := space[-uintptr(unsafe.Pointer(&space[0]))%ChunkBytes:][:size]
	_, err = unix.MmapPtr(int(f.Fd()), 0, unsafe.Pointer(&bytes[0]), uintptr(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_FIXED)
	require.NoError(t, err)
	for i := 0; i < size; i += ChunkBytes {
		bytes[i] = 0
	}
	_ = unix.Madvise(bytes, unix.MADV_COLLAPSE) // only for speed
	return &fakeBuffer{bufferIDs.Add(1), f, bytes, space, nil}
}

// outcome waits for an attempt to be released, or skipped.
func (h *fakeHost) outcome(rank uint32, seq uint64) *fakeCapture {
	h.t.Helper()
	c := h.admitted(rank, seq)
	select {
	case <-c.released:
	case <-time.After(patience):
		require.FailNow(h.t, "the attempt never ended")
	}
	return c
}

func (h *fakeHost) admitted(rank uint32, seq uint64) (c *fakeCapture) {
	h.t.Helper()
	require.Eventually(h.t, func() bool {
		h.locked(func() { c = h.attempts[[2]uint64{uint64(rank), seq}] })
		return c != nil
	}, patience, time.Millisecond)
	return c
}

func (h *fakeHost) Open(hello Hello, publish func(Status)) (Rank, error) {
	h.locked(func() { h.hellos, h.publish = append(h.hellos, hello), publish })
	publish(Status{RunNumber: 7})
	return &fakeRank{h, hello.Rank}, nil
}

type fakeRank struct {
	*fakeHost
	rank uint32
}

func (r *fakeRank) AdmitList(_, _ int64) error { return nil }

func (r *fakeRank) Prepare(_ context.Context, bytes int64) ([]Buffer, func()) {
	defer r.locked(func() { r.prepared = append(r.prepared, bytes) })
	if !r.quick {
		return nil, func() {}
	}
	b := r.take(bytes)
	r.put(b)
	return []Buffer{b}, func() {}
}

func (r *fakeRank) newAttempt(request Request) *fakeCapture {
	c := &fakeCapture{rank: r, Request: request, decided: make(chan struct{}), released: make(chan struct{})}
	r.locked(func() { r.attempts[[2]uint64{uint64(r.rank), request.Seq}] = c })
	return c
}

func (r *fakeRank) Begin(ctx context.Context, request Request) (Capture, error) {
	var hook func(context.Context, Request) error
	r.locked(func() { hook = r.onBegin })
	if hook != nil {
		if err := hook(ctx, request); err != nil {
			return nil, err
		}
	}
	var buffer *fakeBuffer
	if request.Taken != nil {
		buffer = request.Taken.(*fakeOffer).fakeBuffer
	} else {
		buffer = r.take(request.Bytes)
	}
	c := r.newAttempt(request)
	c.buffer, c.ready = buffer, make([]atomic.Bool, chunksOf(request.Bytes))
	if !r.quick {
		c.shard = make([]byte, request.Bytes)
	}
	var wrap func(*fakeCapture) Capture
	if r.locked(func() { wrap = r.wrap }); wrap != nil {
		return wrap(c), nil
	}
	return c, nil
}

func (r *fakeRank) Skip(seq uint64, step int64, why *Skipped) {
	c := r.newAttempt(Request{Seq: seq, Step: step})
	c.Void(why)
	close(c.released)
}

func (r *fakeRank) PinRecorded() bool { return true }

func (r *fakeRank) Wait(ctx context.Context, seq uint64, durable bool) (Info, error) {
	if durable {
		<-ctx.Done()
		return Info{}, ctx.Err()
	}
	c := r.admitted(r.rank, seq)
	select {
	case <-c.released:
	case <-ctx.Done():
		return Info{}, ctx.Err()
	}
	if c.void != nil {
		return Info{}, c.void
	}
	return Info{ID: 100 + seq, Step: c.Step}, nil
}

func (r *fakeRank) latest() (c *fakeCapture) {
	r.locked(func() { c = r.saved[r.rank] })
	return c
}

func (r *fakeRank) Untold(bool) {}

func (r *fakeRank) Probe(ctx context.Context) (Info, []Region, error) {
	var hook func(context.Context)
	if r.locked(func() { hook = r.onProbe }); hook != nil {
		hook(ctx)
	}
	if c := r.latest(); c != nil {
		return Info{ID: 100 + c.Seq, Step: c.Step}, c.Regions, nil
	}
	return Info{}, nil, nil
}

// Prefetch gives no more than the rank wants, so a rank that copied further would get zeros.
func (r *fakeRank) Prefetch(_ context.Context, want int64) (Buffer, int64, func(), error) {
	c := r.latest()
	if r.quick {
		return c.buffer, c.Bytes, func() {}, nil
	}
	b := r.take(c.Bytes)
	clear(b.bytes[copy(b.bytes, c.shard[:want]):])
	return b, want, func() { r.put(b) }, nil
}

func (*fakeRank) Slide(context.Context, int64) (*Stretch, error) { return nil, nil }

func (r *fakeRank) Restored(_ context.Context, _ bool, failure error) error {
	r.locked(func() { r.failures, failure = append(r.failures, failure), cmp.Or(failure, r.verdict) })
	return failure
}

func (r *fakeRank) Close(clean bool) { r.locked(func() { r.closes = append(r.closes, clean) }) }

type fakeCapture struct {
	Request
	rank              *fakeRank
	buffer            *fakeBuffer
	ready             []atomic.Bool
	shard             []byte // each chunk as it was when it was ready
	void              *Skipped
	pause, stall      time.Duration
	decided, released chan struct{}
}

func (c *fakeCapture) Buffer() Buffer { return c.buffer }

func (c *fakeCapture) Ready(chunk int) {
	assert.False(c.rank.t, c.ready[chunk].Swap(true), "chunk %d was ready twice", chunk)
	assert.False(c.rank.t, isClosed(c.decided))
	if at := chunk * ChunkBytes; c.shard != nil {
		copy(c.shard[at:], c.buffer.bytes[at:at+ChunkBytes])
	}
}

func (c *fakeCapture) Complete(pause, stall time.Duration) {
	for i := range c.ready {
		assert.True(c.rank.t, c.ready[i].Load(), "complete without chunk %d", i)
	}
	if c.rank.quick {
		c.shard = c.buffer.bytes[:c.Bytes]
	}
	assert.True(c.rank.t, c.rank.quick || bytes.Equal(c.shard, c.buffer.bytes[:c.Bytes]), "a chunk changed after it was ready")
	var end int64
	for _, r := range c.Regions {
		assert.Equal(c.rank.t, make([]byte, r.Offset-end), c.shard[end:r.Offset], "the gap before %s", r.Name)
		end = r.Offset + r.Bytes
	}
	c.pause, c.stall = pause, stall
	c.rank.locked(func() { c.rank.saved[c.rank.rank] = c })
	close(c.decided)
}

func (c *fakeCapture) Void(why *Skipped) {
	c.void = why
	close(c.decided)
}

func (c *fakeCapture) Release() {
	assert.True(c.rank.t, isClosed(c.decided))
	if c.Taken == nil {
		c.rank.put(c.buffer)
	}
	close(c.released)
}

// region returns a complete region's bytes.
func (c *fakeCapture) region(name string) []byte {
	c.rank.t.Helper()
	require.Nil(c.rank.t, c.void)
	i := slices.IndexFunc(c.Regions, func(r Region) bool { return r.Name == name })
	require.GreaterOrEqual(c.rank.t, i, 0, "no region %s", name)
	return c.shard[c.Regions[i].Offset:][:c.Regions[i].Bytes]
}

func (c *fakeCapture) HasFreeCore() bool { return true }
