package transfer

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/bundle"
)

// lagging reads each chunk late, so that its socket holds all that the sender lets it.
type lagging struct {
	memory
	client *Client
	ringed *atomic.Bool
}

func (l lagging) Receive(context.Context, Offer) (Receiver, error) { return l, nil }

func (l lagging) Put(ctx context.Context, c Chunk, read func([]byte) error) error {
	if l.client.rings.taken.Load() > 0 {
		l.ringed.Store(true)
		time.Sleep(10 * time.Millisecond)
	}
	return l.memory.Put(ctx, c, read)
}

// pushThroughARing sends a shard that goes round a ring three times, by way of the address that route gives.
func pushThroughARing(t *testing.T, route func(address string) string) {
	const size = ringAfter + 3*ringBytes + 12345
	config, near := credentials(t), newMemory(t, size)
	far := lagging{newMemory(t, size), NewClient(config, quiet), new(atomic.Bool)}
	push, err := far.client.Push(t.Context(), route(serveOn(t, Encrypted, config, far)), Offer{Bundle: 1})
	require.NoError(t, err)
	defer push.Close()
	var chunks []Outgoing
	for chunk := range bundle.Chunks(size) {
		chunks = append(chunks, near.outgoing(uint32(chunk)))
	}
	require.NoError(t, send(push, chunks...))
	assert.True(t, bytes.Equal(near.shard, far.shard))
	assert.EqualValues(t, len(chunks), far.verified.Load())
	assert.True(t, far.ringed.Load())
	assert.Zero(t, far.client.rings.taken.Load())
}

func TestARingKeepsItsPagesUntilThePeerHasReadThem(t *testing.T) {
	t.Parallel()
	pushThroughARing(t, func(address string) string { return address })
}

func TestARingThatHearsNoEchoGoesOnByAnotherConnection(t *testing.T) {
	t.Parallel()
	pushThroughARing(t, func(address string) string { return stallOnce(t, address, ringAfter+ringBytes) })
}

// stallOnce relays connections. The first that carries over limit bytes stalls for good, and one must.
func stallOnce(t *testing.T, address string, limit int) string {
	proxy, stalled := listener(t), new(atomic.Bool)
	t.Cleanup(func() { assert.True(t, stalled.Load()) })
	go func() {
		for in, err := proxy.Accept(); err == nil; in, err = proxy.Accept() {
			out, err := net.Dial("tcp", address)
			if assert.NoError(t, err) {
				go func() { _, _ = io.Copy(out, &stalling{in, limit, stalled, t.Context().Done()}) }()
				go func() { _, _ = io.Copy(in, out) }()
			}
		}
	}()
	return proxy.Addr().String()
}
