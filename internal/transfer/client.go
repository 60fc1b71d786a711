package transfer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"sync"
	"time"

	"halyard.example/kedge/internal/bundle"
)

// Streams returns the number of requests to keep in flight to one peer. Each
// keeps one core busy, and two hide the round trip.
func Streams() int { return min(max(2, runtime.GOMAXPROCS(0)), 8) }

// maxIdle bounds the connections kept for reuse, over all peers.
const maxIdle = 32

// Client calls other agents.
type Client struct {
	config *tls.Config

	mu   sync.Mutex
	idle []idleConn // oldest first
}

type idleConn struct {
	address string
	*conn
}

// NewClient returns a client with no connections.
func NewClient(config *tls.Config) *Client { return &Client{config: fullRecords(config)} }

// Close closes the idle connections.
func (c *Client) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, i := range c.idle {
		i.close()
	}
	c.idle = nil
}

func (c *Client) reuse(address string) *conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	for n := len(c.idle) - 1; n >= 0; n-- {
		if i := c.idle[n]; i.address == address {
			c.idle = append(c.idle[:n], c.idle[n+1:]...)
			return i.conn
		}
	}
	return nil
}

func (c *Client) keep(address string, conn *conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.idle = append(c.idle, idleConn{address, conn}); len(c.idle) > maxIdle {
		c.idle[0].close()
		c.idle = c.idle[1:]
	}
}

func (c *Client) dial(ctx context.Context, address string) (*conn, error) {
	raw, err := (&net.Dialer{Timeout: stallTimeout, KeepAlive: 15 * time.Second}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return handshake(ctx, raw, tls.Client, c.config)
}

// request is a message, and what to do with the body of a good reply.
type request struct {
	frame
	body  []byte
	reply func(*conn, frame) error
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
	for {
		f, err := c.receive()
		switch {
		case err != nil:
			return err
		case f.Kind == replyBeat && f.Length == 0:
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
func (c *Client) start(ctx context.Context, address string, r request) (*conn, error) {
	for {
		conn := c.reuse(address)
		fresh := conn == nil
		if fresh {
			var err error
			if conn, err = c.dial(ctx, address); err != nil {
				return nil, err
			}
		}
		switch err := conn.call(ctx, r); {
		case err == nil:
			return conn, nil
		case Answered(err):
			c.keep(address, conn)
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
		c.keep(address, conn)
	}
	return err
}

// Index fetches a bundle's index. The caller checks its root.
func (c *Client) Index(ctx context.Context, address string, id uint64) (*bundle.Index, error) {
	var encoded []byte
	err := c.do(ctx, address, request{frame: frame{Kind: opIndex, ID: id}, reply: func(c *conn, f frame) (err error) {
		encoded, err = c.body(f, bundle.MaxIndexBytes)
		return err
	}})
	if err != nil {
		return nil, err
	}
	return bundle.DecodeIndex(encoded)
}

// Read fetches a chunk into dst, which has its size. The caller verifies it.
func (c *Client) Read(ctx context.Context, address string, id uint64, ref bundle.Ref, dst []byte) error {
	return c.do(ctx, address, request{frame: frame{Kind: opRead, ID: id, Ref: ref}, reply: func(c *conn, f frame) error {
		if int(f.Length) != len(dst) {
			return fmt.Errorf("the peer sent %d bytes for %v, which has %d", f.Length, ref, len(dst))
		}
		_, err := io.ReadFull(c.tls, dst)
		return err
	}})
}

// Chunk is what a receiver is told of a chunk before its bytes.
type Chunk struct {
	Ref        bundle.Ref
	ShardBytes int64
	Hash       bundle.Hash
}

// Push is a bundle on its way to a peer. Send may be called from several
// goroutines; Seal, Synced and Watch follow in that order.
type Push struct {
	client  *Client
	address string
	id      uint64
	conn    *conn
}

// Offer starts a push.
func (c *Client) Offer(ctx context.Context, address string, id uint64) (*Push, error) {
	p := &Push{client: c, address: address}
	var err error
	p.conn, err = c.start(ctx, address, request{frame: frame{Kind: opOffer, ID: id}, reply: func(_ *conn, f frame) error {
		p.id = f.ID
		return nil
	}})
	return p, err
}

// Send returns once the peer has verified the chunk. It fails with tier.ErrFull if the peer has no room.
func (p *Push) Send(ctx context.Context, c Chunk, data []byte) error {
	return p.client.do(ctx, p.address, request{frame: frame{Kind: opChunk, ID: p.id, Ref: c.Ref, ShardBytes: c.ShardBytes, Hash: c.Hash}, body: data})
}

// Seal returns once the peer lists a whole copy.
func (p *Push) Seal(ctx context.Context, index *bundle.Index) error {
	return p.conn.call(ctx, request{frame: frame{Kind: opSeal}, body: index.Encode()})
}

// Synced returns once the peer's copy is on its disk. After an error that is
// Answered, the copy stays in the peer's memory.
func (p *Push) Synced(ctx context.Context) error {
	return p.conn.call(ctx, request{frame: frame{Kind: opSync}})
}

// Watch returns when the peer dies or freezes, or ctx ends.
func (p *Push) Watch(ctx context.Context) error {
	return p.conn.call(ctx, request{frame: frame{Kind: opWatch}})
}

// Close ends the push. The peer discards a copy that was not sealed.
func (p *Push) Close() { p.conn.close() }
