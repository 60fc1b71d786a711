package transfer

import (
	"context"
	"crypto/rand"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/tier"
)

// memory holds one shard, and verifies it as an agent does.
type memory struct {
	holder
	shard    []byte
	verified *atomic.Int64
}

func newMemory(t testing.TB, bytes int) memory {
	shard, free, err := tier.Scratch(bytes)
	require.NoError(t, err)
	t.Cleanup(free)
	_, _ = rand.Read(shard)
	return memory{shard: shard, verified: new(atomic.Int64)}
}

func (m memory) chunk(ref bundle.Ref) []byte {
	offset, length := bundle.Extent(int64(len(m.shard)), ref.Chunk)
	return m.shard[offset:][:length]
}

func (m memory) Receive(context.Context, Offer) (Receiver, error) { return m, nil }

func (m memory) Put(_ context.Context, c Chunk, read func([]byte) error) error {
	err := read(m.chunk(c.Ref))
	if err == nil && bundle.Sum(m.chunk(c.Ref)) != c.Hash {
		return bundle.ErrCorrupt
	} else if err == nil {
		m.verified.Add(1)
	}
	return err
}

func (m memory) Read(_ context.Context, _ uint64, ref bundle.Ref, _ bool) (bundle.Sealed, func(), error) {
	return bundle.Seal(m.chunk(ref)), func() {}, nil
}

// each calls move for every chunk, on all cores.
func (m memory) each(move func(bundle.Ref) error) error {
	var group errgroup.Group
	var next atomic.Uint32
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() (err error) {
			for i := next.Add(1); err == nil && int(i) <= bundle.Chunks(int64(len(m.shard))); i = next.Add(1) {
				err = move(bundle.Ref{Chunk: i - 1})
			}
			return err
		})
	}
	return group.Wait()
}

func (m memory) push(ctx context.Context, c *Client, address string) error {
	push, err := c.Push(ctx, address, Offer{Bundle: 1})
	if err != nil {
		return err
	}
	defer push.Close()
	var streams errgroup.Group
	var next atomic.Uint32
	for range runtime.GOMAXPROCS(0) {
		streams.Go(func() error {
			return push.Stream(nil, func() (Outgoing, bool) {
				if i := next.Add(1); int(i) <= bundle.Chunks(int64(len(m.shard))) {
					return m.outgoing(i - 1), true
				}
				return Outgoing{}, false
			})
		})
	}
	return streams.Wait()
}

func (m memory) outgoing(chunk uint32) Outgoing {
	o := whole(0, m.chunk(bundle.Ref{Chunk: chunk}))
	o.Ref.Chunk, o.ShardBytes = chunk, int64(len(m.shard))
	return o
}

func (m memory) fetch(ctx context.Context, c *Client, address string) error {
	return m.each(func(ref bundle.Ref) error {
		_, err := c.Read(ctx, address, 1, ref, m.chunk(ref))
		return err
	})
}

func processorTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// BenchmarkWire gives the processor time of both ends together. A push is hashed at each, and a fetch at the holder.
func BenchmarkWire(b *testing.B) {
	config, near, far := credentials(b), newMemory(b, 1<<30), newMemory(b, 1<<30)
	for _, wire := range []Wire{Encrypted, Plain} {
		c, address := NewClient(config, quiet), serveOn(b, wire, config, far)
		c.Wire = wire
		measure := func(name string, move func(context.Context, *Client, string) error) {
			b.Run(wire.String()+"/"+name, func(b *testing.B) {
				b.SetBytes(1 << 30)
				before := processorTime()
				for b.Loop() {
					require.NoError(b, move(b.Context(), c, address))
				}
				b.ReportMetric(float64((processorTime()-before).Milliseconds())/float64(b.N), "cpu-ms/GiB")
			})
		}
		measure("push", near.push)
		measure("fetch", near.fetch)
		c.Close()
	}
}
