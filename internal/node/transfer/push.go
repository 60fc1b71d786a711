package transfer

import (
	"context"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/format/bundle"
)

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
	sent    *atomic.Int64
	moved   atomic.Pointer[time.Time] // when sent last grew
}

// Push starts a push, which adds the bytes of its chunks to sent as they leave, each once.
func (c *Client) Push(ctx context.Context, address string, id uint64, sent *atomic.Int64) (*Push, error) {
	p := &Push{client: c, address: address, sent: sent}
	var err error
	p.conn, err = c.start(ctx, address, request{frame: frame{Kind: opPush, ID: id}, reply: func(_ *conn, f frame) error {
		p.id = f.ID
		return nil
	}})
	if err == nil {
		p.conn.socket.patience = pushPatience
	}
	return p, err
}

// Send returns once the peer has verified the chunk. It fails with tier.ErrFull if the peer has no room.
// A chunk whose connection stalls or breaks goes again on another.
func (p *Push) Send(ctx context.Context, c Chunk, data []byte) error {
	return p.SendSliced(ctx, c, data, func() {})
}

// SendSliced is Send, but calls between after each record, on the caller's goroutine.
func (p *Push) SendSliced(ctx context.Context, c Chunk, data []byte, between func()) error {
	r := request{frame: frame{Kind: opChunk, ID: p.id, Ref: c.Ref, ShardBytes: c.ShardBytes, Hash: c.Hash}, body: data}
	counted := 0
	r.wrote = func(bytes int) {
		if bytes > counted {
			p.sent.Add(int64(bytes - counted))
			counted = bytes
			p.moved.Store(new(time.Now()))
		}
		between()
	}
	p.moved.Store(new(time.Now()))
	for {
		tried := time.Now()
		err := p.client.do(ctx, p.address, r)
		// A failure that comes at once is no stall: the peer has gone.
		if err == nil || Answered(err) || ctx.Err() != nil || time.Since(tried) < beatInterval || time.Since(*p.moved.Load()) > pushPatience {
			return err
		}
	}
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
