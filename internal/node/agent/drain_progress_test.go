package agent

import (
	"context"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/s3server"
	"halyard.example/kedge/internal/launch/served"
)

// gate is a server's listener, which stops reading after so many bytes until it is opened.
type gate struct {
	net.Listener
	left atomic.Int64
	open <-chan struct{}
}

type gated struct {
	net.Conn
	gate *gate
}

func (g *gate) Accept() (net.Conn, error) {
	conn, err := g.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return gated{conn, g}, conn.(*net.TCPConn).SetReadBuffer(64 << 10)
}

func (c gated) Read(b []byte) (int, error) {
	if c.gate.left.Load() <= 0 {
		<-c.gate.open
	}
	n, err := c.Conn.Read(b[:min(len(b), 64<<10)])
	c.gate.left.Add(-int64(n))
	return n, err
}

// serveThrough serves the site's store as a bucket, and returns its URL.
func (s *site) serveThrough(g *gate) string {
	dir, keysFile := filepath.Join(s.dir, "store"), filepath.Join(s.dir, "keys")
	keys, err := s3server.EnsureKeys(s.t.Context(), keysFile)
	require.NoError(s.t, err)
	server, err := s3server.New(s.t.Context(), s3server.Config{Dir: dir, Keys: keys})
	require.NoError(s.t, err)
	g.Listener, err = net.Listen("tcp", "127.0.0.1:0")
	require.NoError(s.t, err)
	var serving sync.WaitGroup
	serving.Go(func() { assert.NoError(s.t, server.Serve(s.t.Context(), g)) })
	s.t.Cleanup(serving.Wait)
	return served.URL(g.Addr().String(), dir, keysFile)
}

// `kedge run` projects a last drain from this progress. Sockets hold megabytes of the parts under way, which must not count.
func TestADrainsProgressIsWhatTheBucketHasTaken(t *testing.T) {
	// Each of up to three parts has some slack, in the writer's buffer and in the server's.
	const size, taken, slack = 48 << 20, 8 << 20, 512 << 10
	halved := state(1, size)
	for at := 0; at < size; at += 16 << 10 {
		clear(halved[at : at+8<<10])
	}
	for name, c := range map[string]struct {
		state       []byte
		ratio, rate int64
	}{"noise": {state(1, size), 1, 0}, "compressed": {halved, 2, 0}, "under a rate": {halved, 2, 1 << 30}} {
		t.Run(name, func(t *testing.T) {
			opened, open := context.WithCancel(t.Context())
			defer open()
			s, g := newSite(t), &gate{open: opened.Done()}
			g.left.Store(taken)
			n := s.start("a", func(c *Config) { c.Store = s.serveThrough(g) })
			b := saveAndEnd(t, c.state, n)
			n.Obey(&pb.Orders{Tasks: []*pb.Task{{Id: 1, Kind: pb.Task_DRAIN, Source: &pb.Source{Bundle: b}, StoreKey: "d/bundle", BytesPerS: c.rate}}})
			n.until(t, "progress", func(r *pb.Report) bool { return r.Tasks[0].BytesDone > c.ratio*taken*7/8 })
			require.True(t, n.Report().Tasks[0].Opened)
			most := c.ratio * (taken + 3*slack)
			if c.rate > 0 { // half of the rest of a part then counts
				most += c.ratio * taken / 4
			}
			require.Never(t, func() bool { return n.Report().Tasks[0].BytesDone > most }, time.Second, 10*time.Millisecond)
			open()
			require.Empty(t, n.until(t, "the end", func(r *pb.Report) bool { return r.Tasks[0].Done }).Tasks[0].Error)
		})
	}
}

// The leader has a drain wait for its slot in this way.
func TestADrainAtOneByteASecondWaitsAndGoesOn(t *testing.T) {
	for _, kind := range []string{"directory", "bucket"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			s, g := newSite(t), &gate{}
			g.left.Store(1 << 40)
			n := s.start("a", func(c *Config) {
				if kind == "bucket" {
					c.Store = s.serveThrough(g)
				}
			})
			source := &pb.Source{Bundle: saveAndEnd(t, state(1, 48<<20), n)}
			drainAt := func(rate int64) {
				n.Obey(&pb.Orders{Tasks: []*pb.Task{{Id: 1, Kind: pb.Task_DRAIN, Source: source, StoreKey: "d/bundle", BytesPerS: rate}}})
			}
			drainAt(4 << 20)
			n.until(t, "progress", func(r *pb.Report) bool { return r.Tasks[0].StoredBytes > 0 })
			drainAt(1)
			require.Never(t, func() bool { return n.Report().Tasks[0].Done }, 2*time.Second, 10*time.Millisecond)
			drainAt(0)
			require.Empty(t, n.until(t, "the end", func(r *pb.Report) bool { return r.Tasks[0].Done }).Tasks[0].Error)
			require.Empty(t, n.do(t, &pb.Task{Kind: pb.Task_CHECK_STORE, Source: source, StoreKey: "d/bundle"}).Error)
		})
	}
}
