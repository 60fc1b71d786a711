package transfer

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/part"
	"halyard.example/kedge/internal/node/sched"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/store"
)

// holder has bundle 1, whose chunk 0 is good. It takes pushes of rank 0, and syncs slowly.
type holder struct{ closed chan struct{} }

var (
	chunk = []byte("the only chunk")
	index = &bundle.Index{ID: 1, Shards: []bundle.Shard{{Bytes: int64(len(chunk)), Hashes: []bundle.Hash{bundle.Sum(chunk)}}}}
)

func (h holder) Receive(context.Context, Offer) (Receiver, error) { return h, nil }
func (h holder) Index(uint64) (*bundle.Index, error)              { return index, nil }
func (h holder) Delivered() int64                                 { return 0 }
func (h holder) Unsynced() error                                  { return nil }
func (h holder) Failure() error                                   { return nil }

func (h holder) Close() {
	select {
	case h.closed <- struct{}{}:
	default:
	}
}

func (h holder) Read(_ context.Context, id uint64, ref bundle.Ref, _ bool) (bundle.Sealed, func(), error) {
	switch {
	case id != 1:
		return bundle.Sealed{}, nil, ErrMissing
	case ref.Chunk != 0:
		return bundle.Sealed{}, nil, fmt.Errorf("on disk: %w", bundle.ErrCorrupt)
	}
	return bundle.Seal(chunk), func() {}, nil
}

func (h holder) Put(_ context.Context, c Chunk, read func([]byte) error) error {
	if c.Ref.Rank != 0 {
		return tier.ErrFull
	}
	return read(make([]byte, c.Length))
}

func (h holder) Seal(ctx context.Context, _ *bundle.Index) error {
	select {
	case <-time.After(stallTimeout + beatInterval):
	case <-ctx.Done():
	}
	return ctx.Err()
}

func credentials(t testing.TB) *tls.Config {
	s, err := store.Open(t.TempDir())
	require.NoError(t, err)
	config, err := creds.Ensure(t.Context(), s)
	require.NoError(t, err)
	return config
}

func serve(t testing.TB, config *tls.Config) (address string, h holder) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	h = holder{make(chan struct{}, 1)}
	go Encrypted.Serve(t.Context(), l, config, h, sched.New(), time.Minute)
	return l.Addr().String(), h
}

func TestErrorsKeepTheirMeaning(t *testing.T) {
	config, ctx := credentials(t), t.Context()
	address, _ := serve(t, config)
	c, dst := NewClient(config, quiet), make([]byte, len(chunk))
	defer c.Close()
	_, err := c.Read(ctx, address, 2, bundle.Ref{}, dst)
	assert.ErrorIs(t, err, ErrMissing)
	_, err = c.Read(ctx, address, 1, bundle.Ref{Chunk: 1}, dst)
	assert.ErrorIs(t, err, bundle.ErrCorrupt)

	// The connection that carried the refusals is still in step.
	require.Len(t, c.idle, 1)
	used := c.idle[0]
	p, err := c.Read(ctx, address, 1, bundle.Ref{}, dst)
	require.NoError(t, err)
	assert.Equal(t, bundle.Raw(chunk), p)
	assert.Same(t, used, c.idle[0])

	push, err := c.Push(ctx, address, Offer{Bundle: 5})
	require.NoError(t, err)
	defer push.Close()
	assert.ErrorIs(t, send(push, whole(1, chunk)), tier.ErrFull)
}

// whole is a shard of one chunk.
func whole(rank uint32, data []byte) Outgoing {
	return Outgoing{bundle.Ref{Rank: rank}, int64(len(data)), bundle.Seal(data)}
}

func send(push *Push, chunks ...Outgoing) error {
	return push.Stream(nil, func() (o Outgoing, more bool) {
		if more = len(chunks) > 0; more {
			o, chunks = chunks[0], chunks[1:]
		}
		return o, more
	})
}

func TestAPartOfAChunkComesWithItsHash(t *testing.T) {
	config := credentials(t)
	address, _ := serve(t, config)
	c := NewClient(config, quiet)
	defer c.Close()
	question, bytes := part.Ask([]*part.Move{{From: 4, Run: 4}}, 0, int64(len(chunk)))
	answer, hash := make([]byte, bytes), bundle.Sum(chunk[4:8])
	assert.ErrorIs(t, c.ReadPart(t.Context(), address, 2, bundle.Ref{}, question, answer), ErrMissing)
	assert.True(t, Answered(c.ReadPart(t.Context(), address, 1, bundle.Ref{}, question[:1], answer)))
	require.NoError(t, c.ReadPart(t.Context(), address, 1, bundle.Ref{}, question, answer))
	assert.Equal(t, append([]byte("only"), hash[:]...), answer)
}

func TestADeadIdleConnectionIsReplaced(t *testing.T) {
	config := credentials(t)
	address, _ := serve(t, config)
	c := NewClient(config, quiet)
	defer c.Close()
	for range 2 {
		x, err := c.Index(t.Context(), address, 1)
		require.NoError(t, err)
		assert.Equal(t, index, x)
		c.idle[0].close()
	}
}

func TestASlowSyncIsNotAStall(t *testing.T) {
	t.Parallel()
	config := credentials(t)
	address, h := serve(t, config)
	push, err := NewClient(config, quiet).Push(t.Context(), address, Offer{Bundle: 1})
	require.NoError(t, err)
	require.NoError(t, push.Seal(index))
	assert.NoError(t, push.Synced())
	push.Close()
	<-h.closed
}

// stalling reads nothing more from a connection once it has read over limit bytes from it, the first time only.
type stalling struct {
	net.Conn
	limit   int
	stalled *atomic.Bool
	until   <-chan struct{}
}

func (s *stalling) Read(b []byte) (int, error) {
	n, err := s.Conn.Read(b)
	if s.limit -= n; s.limit < 0 && !s.stalled.Swap(true) {
		<-s.until
	}
	return n, err
}

func TestAStreamWhoseConnectionStallsGoesOnFromTheChunkThatWasCut(t *testing.T) {
	t.Parallel()
	config, near, far := credentials(t), newMemory(t, 3*bundle.ChunkBytes), newMemory(t, 3*bundle.ChunkBytes)
	address := stallOnce(t, serveOn(t, Encrypted, config, far), 3*bundle.ChunkBytes/2)
	push, err := NewClient(config, quiet).Push(t.Context(), address, Offer{Bundle: 1})
	require.NoError(t, err)
	defer push.Close()
	require.NoError(t, send(push, near.outgoing(0), near.outgoing(1), near.outgoing(2)))
	assert.True(t, bytes.Equal(near.shard, far.shard))
	assert.EqualValues(t, 3, far.verified.Load())
	assert.EqualValues(t, 3*bundle.ChunkBytes, push.Sent())
}

func TestAnotherClustersClientIsRefused(t *testing.T) {
	address, _ := serve(t, credentials(t))
	_, err := NewClient(credentials(t), quiet).Index(t.Context(), address, 1)
	require.Error(t, err)
	assert.False(t, Answered(err))
}

// Whatever one connection is sent, the server goes on serving.
func FuzzServer(f *testing.F) {
	var seed bytes.Buffer
	for _, fr := range []frame{{Kind: opRead, ID: 1}, {Kind: opStream}, {Kind: opPush}, {Kind: opChunk, Length: 1, ShardBytes: 1}, {Kind: opSeal, Length: 1 << 31}} {
		fr.Version = version
		require.NoError(f, binary.Write(&seed, binary.LittleEndian, fr))
		seed.Write(make([]byte, fr.Length%2))
		f.Add(bytes.Clone(seed.Bytes()))
	}
	config := credentials(f)
	address, _ := serve(f, config)
	c := NewClient(config, quiet)
	f.Fuzz(func(t *testing.T, b []byte) {
		conn, err := c.dial(t.Context(), destination{address, address})
		require.NoError(t, err)
		defer conn.close()
		_, _ = conn.records.Write(b)
		_ = conn.socket.CloseWrite()
		defer time.AfterFunc(beatInterval, conn.close).Stop()
		_, _ = io.Copy(io.Discard, conn.records)
		_, err = c.Index(t.Context(), address, 1)
		require.NoError(t, err)
	})
}

// With a session that lingers until a beat fails, a holder's descriptors grow with the rate of checkpoints.
func TestAWatchEndsWithItsConnection(t *testing.T) {
	config := credentials(t)
	address, h := serve(t, config)
	push, err := NewClient(config, quiet).Push(t.Context(), address, Offer{Bundle: 1})
	require.NoError(t, err)
	defer push.Close()
	// Beats still get through, so only a read can tell the holder.
	require.NoError(t, push.conn.socket.CloseWrite())
	select {
	case <-h.closed:
	case <-time.After(time.Minute):
		t.Fatal("the holder kept the push")
	}
}

// The holder's patience is with silence, and not with a copy that takes long.
func TestAPushLastsAsLongAsItsBytesMove(t *testing.T) {
	t.Parallel()
	config, h := credentials(t), holder{make(chan struct{}, 1)}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go Encrypted.Serve(t.Context(), l, config, h, sched.New(), 2*beatInterval)
	push, err := NewClient(config, quiet).Push(t.Context(), l.Addr().String(), Offer{Bundle: 1})
	require.NoError(t, err)
	defer push.Close()
	for range 20 {
		require.NoError(t, send(push, whole(0, chunk)))
		time.Sleep(beatInterval / 4)
	}
	assert.ErrorContains(t, push.Watch(), "no byte of the copy has come")
}
