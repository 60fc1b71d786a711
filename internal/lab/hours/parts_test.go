//go:build faketime

package hours

import (
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// pipe is a link or a store that all its users share.
type pipe struct {
	rate  atomic.Int64  // full-size bytes a second
	scale int64         // full-size bytes for each real one
	grain time.Duration // so much time's worth moves at once
	mu    sync.Mutex
	until time.Time
}

func newPipe(rate, scale int64, grain time.Duration) *pipe {
	p := &pipe{scale: scale, grain: grain}
	p.rate.Store(rate)
	return p
}

func (p *pipe) piece() int { return max(256, int(float64(p.rate.Load()/p.scale)*p.grain.Seconds())) }

func (p *pipe) pass(bytes int) {
	p.mu.Lock()
	p.until = time.Now().Add(max(0, time.Until(p.until)) + time.Duration(float64(int64(bytes)*p.scale)/float64(p.rate.Load())*float64(time.Second)))
	wait := time.Until(p.until)
	p.mu.Unlock()
	time.Sleep(wait)
}

type slowReader struct {
	io.Reader
	pipe *pipe
}

func (r slowReader) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b[:min(len(b), r.pipe.piece())])
	if n > 0 {
		r.pipe.pass(n)
	}
	return n, err
}

// slowStore paces the bundles of a real directory.
type slowStore struct {
	store.Store
	pipe    *pipe
	shard   int64 // a shorter read is of an index, which is no smaller for the scale
	reading *sync.Mutex
}

func (s slowStore) Put(ctx context.Context, key string, body io.Reader) error {
	if strings.HasSuffix(key, ".bundle") {
		body = slowReader{body, s.pipe}
	}
	return s.Store.Put(ctx, key, body)
}

func (s slowStore) Pour(ctx context.Context, key string, _ int64, fill func(store.Sink) error) error {
	return store.PourByPut(ctx, s, key, func(sink store.Sink) error { return fill(eagerSink{sink}) })
}

// eagerSink waits for no whole piece. At this scale that would be minutes' worth, which a drain counts as done.
type eagerSink struct{ store.Sink }

func (s eagerSink) Progress() (store.Progress, error) {
	p, err := s.Sink.Progress()
	p.Awaited = p.Sent + 1
	return p, err
}

func (s slowStore) Read(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	body, err := s.Store.Read(ctx, key, offset, length)
	if err != nil || length < s.shard {
		return body, err
	}
	return struct {
		io.Reader
		io.Closer
	}{oneAtATime{slowReader{body, s.pipe}, s.reading, ctx}, body}, nil
}

// oneAtATime gives a node that reads in several streams no more of the store than one that writes.
type oneAtATime struct {
	io.Reader
	turn *sync.Mutex
	ctx  context.Context // the directory has a whole small file in its buffer, and would not notice its end
}

func (r oneAtATime) Read(b []byte) (int, error) {
	r.turn.Lock()
	defer r.turn.Unlock()
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.Reader.Read(b)
}

// plugIn sends an agent's copies through its link. Control messages are no smaller for the scale, so they take no time.
func plugIn(ctx context.Context, hello *pb.Hello, in, out *pipe) error {
	_, port, _ := net.SplitHostPort(hello.ControlAddress)
	hello.ControlAddress = "127.0.0.1:" + port
	_, port, _ = net.SplitHostPort(hello.DataAddress)
	return relay(ctx, hello.DataAddress, "127.0.0.1:"+port, in, out)
}

// relay carries what comes to a node's public address through its link, to the agent's own.
func relay(ctx context.Context, public, own string, in, out *pipe) error {
	// A small buffer keeps the kernel from taking a minute's worth at once. Its window opens by segments.
	small := func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, 8<<10)
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, 1024)
		})
	}
	listener, err := (&net.ListenConfig{Control: small}).Listen(ctx, "tcp", public)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for {
			peer, err := listener.Accept()
			if err != nil {
				return
			}
			agent, err := net.Dial("tcp", own)
			if err != nil {
				peer.Close()
				continue
			}
			carry := func(to, from net.Conn, link *pipe) {
				_, _ = io.Copy(struct{ io.Writer }{to}, slowReader{from, link})
				to.Close()
				from.Close()
			}
			go carry(agent, peer, in)
			go carry(peer, agent, out)
		}
	}()
	return nil
}
