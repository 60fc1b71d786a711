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

	"halyard.example/kedge/internal/store"
)

// pipe is a link or a store that all its users share.
type pipe struct {
	rate  atomic.Int64 // full-size bytes a second
	mu    sync.Mutex
	until time.Time
}

// piece is what moves at once: a tenth of a second's worth.
func (p *pipe) piece() int { return max(256, int(p.rate.Load()/scale/10)) }

func (p *pipe) pass(bytes int) {
	p.mu.Lock()
	p.until = time.Now().Add(max(0, time.Until(p.until)) + time.Duration(float64(int64(bytes)*scale)/float64(p.rate.Load())*float64(time.Second)))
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
	pipe *pipe
}

func (s slowStore) Put(ctx context.Context, key string, body io.Reader) error {
	if strings.HasSuffix(key, ".bundle") {
		body = slowReader{body, s.pipe}
	}
	return s.Store.Put(ctx, key, body)
}

func (s slowStore) Pour(ctx context.Context, key string, _ int64, fill func(store.Sink) error) error {
	return store.PourByPut(ctx, s, key, fill)
}

func (s slowStore) Read(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	body, err := s.Store.Read(ctx, key, offset, length)
	if err != nil || length < rankBytes { // an index is no smaller for the scale
		return body, err
	}
	return struct {
		io.Reader
		io.Closer
	}{slowReader{body, s.pipe}, body}, nil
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
