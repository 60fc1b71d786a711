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

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/part"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/store"
	"halyard.example/kedge/internal/store/creds"
)

// holder has bundle 1, whose chunk 0 is good. It takes pushes of rank 0, and syncs slowly.
type holder struct{ closed chan struct{} }

var (
	chunk = []byte("the only chunk")
	index = &bundle.Index{ID: 1, Shards: []bundle.Shard{{Bytes: int64(len(chunk)), Hashes: []bundle.Hash{bundle.Sum(chunk)}}}}
)

func (h holder) Receive(uint64) Receiver                   { return h }
func (h holder) Index(uint64) (*bundle.Index, error)       { return index, nil }
func (h holder) Seal(context.Context, *bundle.Index) error { return nil }

func (h holder) Close() {
	select {
	case h.closed <- struct{}{}:
	default:
	}
}

func (h holder) Read(_ context.Context, id uint64, ref bundle.Ref) ([]byte, func(), error) {
	switch {
	case id != 1:
		return nil, nil, ErrMissing
	case ref.Chunk != 0:
		return nil, nil, fmt.Errorf("on disk: %w", bundle.ErrCorrupt)
	}
	return chunk, func() {}, nil
}

func (h holder) Put(_ context.Context, c Chunk, read func([]byte) error) error {
	if c.Ref.Rank != 0 {
		return tier.ErrFull
	}
	_, length := bundle.Extent(c.ShardBytes, c.Ref.Chunk)
	return read(make([]byte, length))
}

func (h holder) Synced(ctx context.Context) error {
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
	go Encrypted.Serve(t.Context(), l, config, h, time.Minute)
	return l.Addr().String(), h
}

func TestErrorsKeepTheirMeaning(t *testing.T) {
	config, ctx := credentials(t), t.Context()
	address, _ := serve(t, config)
	c, dst := NewClient(config, quiet), make([]byte, len(chunk))
	defer c.Close()
	assert.ErrorIs(t, c.Read(ctx, address, 2, bundle.Ref{}, dst), ErrMissing)
	assert.ErrorIs(t, c.Read(ctx, address, 1, bundle.Ref{Chunk: 1}, dst), bundle.ErrCorrupt)
	push, err := c.Push(ctx, address, 5, new(atomic.Int64))
	require.NoError(t, err)
	defer push.Close()
	assert.ErrorIs(t, push.Send(ctx, Chunk{Ref: bundle.Ref{Rank: 1}, ShardBytes: int64(len(chunk))}, chunk), tier.ErrFull)

	// The connection that carried the refused chunk is still in step.
	require.Len(t, c.idle, 1)
	used := c.idle[0]
	require.NoError(t, c.Read(ctx, address, 1, bundle.Ref{}, dst))
	assert.Equal(t, chunk, dst)
	assert.Same(t, used, c.idle[0])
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
	config := credentials(t)
	address, h := serve(t, config)
	push, err := NewClient(config, quiet).Push(t.Context(), address, 1, new(atomic.Int64))
	require.NoError(t, err)
	require.NoError(t, push.Seal(t.Context(), index))
	assert.NoError(t, push.Synced(t.Context()))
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

func TestAChunkWhoseConnectionStallsGoesAgain(t *testing.T) {
	config := credentials(t)
	address, _ := serve(t, config)
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer proxy.Close()
	var stalled atomic.Bool
	go func() {
		for in, err := proxy.Accept(); err == nil; in, err = proxy.Accept() {
			out, err := net.Dial("tcp", address)
			if assert.NoError(t, err) {
				go func() { _, _ = io.Copy(out, &stalling{in, bundle.ChunkBytes / 2, &stalled, t.Context().Done()}) }()
				go func() { _, _ = io.Copy(in, out) }()
			}
		}
	}()
	var sent atomic.Int64
	push, err := NewClient(config, quiet).Push(t.Context(), proxy.Addr().String(), 1, &sent)
	require.NoError(t, err)
	defer push.Close()
	require.NoError(t, push.Send(t.Context(), Chunk{ShardBytes: bundle.ChunkBytes}, make([]byte, bundle.ChunkBytes)))
	assert.True(t, stalled.Load())
	assert.EqualValues(t, bundle.ChunkBytes, sent.Load())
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
	for _, fr := range []frame{{Kind: opPush}, {Kind: opRead, ID: 1}, {Kind: opChunk, Length: 1, ShardBytes: 1}, {Kind: opSeal, Length: 1 << 31}} {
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
	push, err := NewClient(config, quiet).Push(t.Context(), address, 1, new(atomic.Int64))
	require.NoError(t, err)
	defer push.Close()
	require.NoError(t, push.conn.send(frame{Kind: opWatch}, nil))
	// Beats still get through, so only a read can tell the holder.
	require.NoError(t, push.conn.socket.CloseWrite())
	select {
	case <-h.closed:
	case <-time.After(time.Minute):
		t.Fatal("the holder kept the push")
	}
}
