package transfer

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/sched"
)

func serveOn(t testing.TB, wire Wire, config *tls.Config, h Holder) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go wire.Serve(t.Context(), l, config, h, sched.New(), time.Minute)
	return l.Addr().String()
}

// tap relays connections, and shows look the bytes of each direction, which it may change.
func tap(t *testing.T, address string, look func(direction io.Reader, b []byte)) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { l.Close() })
	var mu sync.Mutex
	relay := func(to, from net.Conn) {
		defer to.Close()
		b := make([]byte, 64<<10)
		for n, err := from.Read(b); err == nil; n, err = from.Read(b) {
			mu.Lock()
			look(from, b[:n])
			mu.Unlock()
			_, _ = to.Write(b[:n])
		}
	}
	go func() {
		for in, err := l.Accept(); err == nil; in, err = l.Accept() {
			// A client's spare connection may come as the test ends, and the server with it.
			if out, err := net.Dial("tcp", address); t.Context().Err() == nil && assert.NoError(t, err) {
				go relay(out, in)
				go relay(in, out)
			}
		}
	}()
	return l.Addr().String()
}

func TestOnlyAPlainWireShowsChunksAndNoneShowsHashes(t *testing.T) {
	const shardBytes = bundle.ChunkBytes + 12345
	for _, wire := range []Wire{Encrypted, Plain} {
		config, near, far, back := credentials(t), newMemory(t, shardBytes), newMemory(t, shardBytes), newMemory(t, shardBytes)
		var mu sync.Mutex
		seen := map[io.Reader][]byte{}
		address := tap(t, serveOn(t, wire, config, far), func(direction io.Reader, b []byte) {
			mu.Lock()
			defer mu.Unlock()
			seen[direction] = append(seen[direction], b...)
		})
		c := NewClient(config, quiet)
		c.Wire = wire
		defer c.Close()
		require.NoError(t, near.push(t.Context(), c, address))
		require.NoError(t, back.fetch(t.Context(), c, address))
		require.True(t, bytes.Equal(near.shard, back.shard))
		_, err := c.Index(t.Context(), address, 1)
		require.NoError(t, err)

		count := func(b []byte) (n int) {
			mu.Lock()
			defer mu.Unlock()
			for _, stream := range seen {
				n += bytes.Count(stream, b)
			}
			return n
		}
		pushed := bundle.Sum(near.chunk(bundle.Ref{}))
		assert.Equal(t, map[Wire]int{Plain: 2}[wire], count(near.shard[:64]), wire)
		assert.Zero(t, count(pushed[:])+count(index.Shards[0].Hashes[0][:]), wire)
	}
}

func TestAChunkDamagedOnTheWireIsRefused(t *testing.T) {
	for _, wire := range []Wire{Encrypted, Plain} {
		config, near, far := credentials(t), newMemory(t, bundle.ChunkBytes), newMemory(t, bundle.ChunkBytes)
		passed := map[io.Reader]int{}
		address := tap(t, serveOn(t, wire, config, far), func(direction io.Reader, b []byte) {
			if at := bundle.ChunkBytes - 1000 - passed[direction]; at >= 0 && at < len(b) {
				b[at] ^= 1
			}
			passed[direction] += len(b)
		})
		c := NewClient(config, quiet)
		c.Wire = wire
		defer c.Close()
		assert.Error(t, near.push(t.Context(), c, address), wire)
	}
}

func TestMixedWiresAreRefusedByName(t *testing.T) {
	config, m := credentials(t), newMemory(t, 100)
	for mine, theirs := range map[Wire]Wire{Encrypted: Plain, Plain: Encrypted} {
		c, address := NewClient(config, quiet), serveOn(t, theirs, config, m)
		c.Wire = mine
		defer c.Close()
		assert.ErrorContains(t, m.push(t.Context(), c, address), "--wire plain")
		assert.ErrorContains(t, m.fetch(t.Context(), c, address), "--wire plain")
	}
}

func TestWireFlag(t *testing.T) {
	var w Wire
	require.NoError(t, w.Set(" Plain"))
	assert.Equal(t, Plain, w)
	assert.ErrorContains(t, w.Set("clear"), "encrypted or plain")
}
