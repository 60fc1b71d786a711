package transfer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"runtime"
	"sync"
	"time"

	"halyard.example/kedge/internal/base/mtls"
	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/sched"
)

// maxIdle bounds the connections kept for reuse, over all peers: a march's for each core, to each of two partners.
var maxIdle = max(32, 2*sched.MarchStreams*runtime.NumCPU())

// maxCalls retires a connection long before its keys have encrypted as much as is safe.
const maxCalls = 1 << 15

// Client calls other agents.
type Client struct {
	// Wire and Need may be set before the first call.
	Wire Wire
	Need func() sizing.Job // the node's

	config *tls.Config
	log    *slog.Logger
	rings  rings

	mu     sync.Mutex
	idle   []*conn           // oldest first
	routes map[string]*route // by peer
	warned bool              // of a slower network
}

// NewClient returns a client with no connections.
func NewClient(config *tls.Config, log *slog.Logger) *Client {
	return &Client{Need: func() sizing.Job { return sizing.Job{} }, config: config, log: log, routes: map[string]*route{}}
}

// Close closes the idle connections.
func (c *Client) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, i := range c.idle {
		i.close()
	}
	c.idle = nil
}

func (c *Client) reuse(to destination) *conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	for n := len(c.idle) - 1; n >= 0; n-- {
		if i := c.idle[n]; i.to == to {
			c.idle = append(c.idle[:n], c.idle[n+1:]...)
			return i
		}
	}
	return nil
}

func (c *Client) keep(conn *conn) {
	if conn.calls++; conn.calls >= maxCalls {
		conn.close()
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.idle = append(c.idle, conn); len(c.idle) > maxIdle {
		c.idle[0].close()
		c.idle = c.idle[1:]
	}
}

// destination is one of a peer's addresses.
type destination struct{ peer, address string }

func (c *Client) dial(ctx context.Context, to destination) (*conn, error) {
	raw, err := (&net.Dialer{Timeout: stallTimeout, KeepAlive: pushPatience}).DialContext(ctx, "tcp", to.address)
	if err != nil {
		return nil, err
	}
	config := Named(c.config, to.peer)
	conn, err := handshake(ctx, raw, mtls.Client, config, c.Wire)
	if err != nil {
		return nil, err
	}
	if len(config.NextProtos) > 0 && conn.records.Protocol == "" {
		conn.close()
		return nil, fmt.Errorf("%s is another agent", to.address)
	}
	conn.to = to
	return conn, nil
}

// request is a message, and what to do with the body of a good reply.
type request struct {
	frame
	body  []byte
	reply func(*conn, frame) error
	hasty bool // a read that is given up if the holder's disk crawls
}

// call fails with a *remoteError if the connection is still good, and closes it otherwise.
func (c *conn) call(ctx context.Context, r request) error {
	stop := context.AfterFunc(ctx, c.close)
	err := c.exchange(r)
	if !stop() {
		return context.Cause(ctx)
	}
	if err != nil && !Answered(err) {
		c.close()
	}
	return err
}

// Answered reports whether err is the peer's own word, and not a failure to reach it.
func Answered(err error) bool {
	_, ok := errors.AsType[*remoteError](err)
	return ok
}

func (c *conn) exchange(r request) error {
	if err := c.send(r.frame, r.body); err != nil {
		return err
	}
	return c.answer(r)
}

// CrawlRate is the bytes a second under which a disk is left for another source.
const CrawlRate = 8e6

var errCrawls = fmt.Errorf("its disk reads under %d MB/s: %w", int(CrawlRate/1e6), os.ErrDeadlineExceeded)

// answer reads the next reply. If that is a good one, r.reply reads its body, unless it is nil.
func (c *conn) answer(r request) error {
	for began := time.Now(); ; {
		f, err := c.receive()
		switch {
		case err != nil:
			return err
		case f.Kind == replyBeat && f.Length == 0:
			if waited := time.Since(began); r.hasty && waited > stallTimeout && float64(f.ID) < CrawlRate*waited.Seconds() {
				return errCrawls
			}
			continue
		case f.Kind == replyOK && r.reply != nil:
			return r.reply(c, f)
		}
		text, err := c.body(f, maxTextBytes)
		if err != nil || f.Kind == replyOK {
			return err
		}
		return &remoteError{string(text), replyErrors[f.Kind]}
	}
}

// start makes a request that is safe to repeat, and returns its connection.
func (c *Client) start(ctx context.Context, peer string, r request) (*conn, error) {
	address, err := c.resolve(ctx, peer)
	if err != nil {
		return nil, err
	}
	to := destination{peer, address}
	for {
		conn := c.reuse(to)
		fresh := conn == nil
		if fresh {
			if conn, err = c.dial(ctx, to); err != nil {
				if ctx.Err() == nil {
					c.forget(peer)
				}
				return nil, err
			}
		}
		switch err := conn.call(ctx, r); {
		case err == nil:
			return conn, nil
		case Answered(err):
			c.keep(conn)
			return nil, err
		case fresh || ctx.Err() != nil || errors.Is(err, os.ErrDeadlineExceeded):
			return nil, err
		}
		// The idle connection was to a process that has gone.
	}
}

func (c *Client) do(ctx context.Context, address string, r request) error {
	conn, err := c.start(ctx, address, r)
	if err == nil {
		c.keep(conn)
	}
	return err
}

// Index fetches a bundle's index. The caller checks its root.
func (c *Client) Index(ctx context.Context, address string, id uint64) (x *bundle.Index, err error) {
	err = c.do(ctx, address, request{frame: frame{Kind: opIndex, ID: id}, reply: func(c *conn, f frame) (err error) {
		x, err = c.index(f)
		return err
	}})
	return x, err
}

// Read fetches a chunk into room, in the form in which the peer has it. The caller verifies it.
func (c *Client) Read(ctx context.Context, address string, id uint64, ref bundle.Ref, room []byte) (bundle.Packed, error) {
	return c.read(ctx, address, id, ref, room, false)
}

// ReadHastily is Read for a caller with another source, which is better than a disk under CrawlRate.
func (c *Client) ReadHastily(ctx context.Context, address string, id uint64, ref bundle.Ref, room []byte) (bundle.Packed, error) {
	return c.read(ctx, address, id, ref, room, true)
}

func (c *Client) read(ctx context.Context, address string, id uint64, ref bundle.Ref, room []byte, hasty bool) (p bundle.Packed, err error) {
	err = c.do(ctx, address, request{frame: frame{Kind: opRead, ID: id, Ref: ref}, hasty: hasty, reply: func(c *conn, f frame) error {
		p = bundle.Packed{Form: f.form(), Data: room[:min(len(room), int(f.Length))]}
		return readInto(p.Data, c.chunks(), f, ref)
	}})
	return p, err
}

// ReadPart fetches the answer to a question of package part into dst, which has its
// size. An answer holds its own hash, so it is encrypted on any wire.
func (c *Client) ReadPart(ctx context.Context, address string, id uint64, ref bundle.Ref, question, dst []byte) error {
	return c.do(ctx, address, request{frame: frame{Kind: opReadPart, ID: id, Ref: ref}, body: question, hasty: true, reply: func(c *conn, f frame) error {
		return readInto(dst, c.records, f, ref)
	}})
}

func readInto(dst []byte, way io.Reader, f frame, ref bundle.Ref) error {
	if int(f.Length) != len(dst) {
		return fmt.Errorf("the peer sent %d bytes of %v, not %d", f.Length, ref, len(dst))
	}
	_, err := io.ReadFull(way, dst)
	return err
}
