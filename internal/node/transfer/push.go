package transfer

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/base/mtls"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/sched"
)

// Chunk is what a receiver is told of a chunk before its bytes.
type Chunk struct {
	Ref        bundle.Ref
	ShardBytes int64
	Hash       bundle.Hash
	bundle.Form
}

// Outgoing is a chunk and its place in the bundle. It is in use until its stream has ended.
type Outgoing struct {
	Ref        bundle.Ref
	ShardBytes int64
	bundle.Sealed
}

// Push is a bundle on its way to a peer. Its streams come first; Seal, Synced and Watch follow in that order.
type Push struct {
	// Life ends when the push fails. Its cause is tier.ErrFull if the peer has no room.
	Life context.Context
	Fail context.CancelCauseFunc

	client  *Client
	address string
	id      uint64
	conn    *conn
	answers chan error

	mu      sync.Mutex
	streams []*stream
	sent    int64
}

// Push returns once the peer has accepted the offer. The push lasts until ctx ends or it is closed.
func (c *Client) Push(ctx context.Context, address string, offer Offer) (*Push, error) {
	p := &Push{client: c, address: address, answers: make(chan error, 2)}
	body, err := binary.Append(nil, binary.LittleEndian, offer)
	if err != nil {
		return nil, err
	}
	p.conn, err = c.start(ctx, address, request{frame: frame{Kind: opPush}, body: body, reply: func(_ *conn, f frame) error {
		p.id = f.ID
		return nil
	}})
	if err != nil {
		return nil, err
	}
	p.conn.socket.patience = pushPatience
	p.Life, p.Fail = context.WithCancelCause(ctx)
	context.AfterFunc(p.Life, p.Close)
	go func() { p.Fail(p.listen()) }()
	return p, nil
}

func (p *Push) listen() error {
	if err := p.conn.answer(request{}); err != nil {
		return err
	}
	p.answers <- nil
	err := p.conn.answer(request{})
	if err != nil && !Answered(err) {
		return err
	}
	p.answers <- err
	return errors.Join(p.conn.answer(request{}), io.ErrUnexpectedEOF)
}

func (p *Push) answer() error {
	select {
	case err := <-p.answers:
		return err
	case <-p.Life.Done():
		return context.Cause(p.Life)
	}
}

// Sent returns about how many bytes of chunks have reached the peer. It never falls.
func (p *Push) Sent() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	var sent int64
	for _, s := range p.streams {
		sent += s.sent()
	}
	p.sent = max(p.sent, sent)
	return p.sent
}

// stream is chunks that follow each other with no replies between. It outlives a connection that stalls or breaks.
type stream struct {
	push   *Push
	number uint32
	chunks []Outgoing // that it has taken

	socket        atomic.Pointer[timed] // while it has one
	start, before atomic.Int64          // what that had written when the stream got it, and what the peer had of the stream
	taken         atomic.Int64
}

func (s *stream) sent() int64 {
	sent := s.before.Load()
	if t := s.socket.Load(); t != nil {
		sent += max(0, t.written.Load()-int64(t.queued())-s.start.Load())
	}
	return min(sent, s.taken.Load())
}

// Stream sends the chunks that next gives, until it has none, and returns once the peer has verified them all.
// Several streams may run at once, each on the goroutine of its worker.
func (p *Push) Stream(w *sched.Worker, next func() (Outgoing, bool)) error {
	p.mu.Lock()
	s := &stream{push: p, number: uint32(len(p.streams))}
	p.streams = append(p.streams, s)
	p.mu.Unlock()
	for {
		tried := time.Now()
		err := s.try(w, next)
		if err == nil {
			return nil
		}
		// A failure that comes at once is no stall: the peer has gone, or has given the copy up and is about to say why.
		if Answered(err) || time.Since(tried) < beatInterval {
			select {
			case <-p.Life.Done():
			case <-time.After(beatInterval):
				return err
			}
		}
		if p.Life.Err() != nil {
			return context.Cause(p.Life)
		}
	}
}

func (s *stream) try(w *sched.Worker, next func() (Outgoing, bool)) error {
	p := s.push
	var delivered int
	c, err := p.client.start(p.Life, p.address, request{frame: frame{Kind: opStream, ID: p.id, Ref: bundle.Ref{Chunk: s.number}}, reply: func(_ *conn, f frame) error {
		delivered = int(min(f.ID, uint64(len(s.chunks))))
		return nil
	}})
	if err != nil {
		return err
	}
	var before int64
	for _, chunk := range s.chunks[:delivered] {
		before += int64(len(chunk.Bytes()))
	}
	s.before.Store(before)
	s.start.Store(c.socket.written.Load())
	s.socket.Store(c.socket)
	stop := context.AfterFunc(p.Life, c.abort)
	c.socket.attend(w)
	err = s.send(c, delivered, next)
	c.socket.attend(nil)
	if err == nil {
		err = c.awaitEnd()
	}
	s.socket.Store(nil)
	if !stop() || err != nil {
		c.abort()
		return errors.Join(err, p.Life.Err())
	}
	s.before.Store(s.taken.Load())
	p.client.keep(c)
	return nil
}

func (s *stream) send(c *conn, from int, next func() (Outgoing, bool)) error {
	way := io.Writer(c.records)
	if c.wire == Plain && !mayLend() {
		way = c.socket
	} else if c.wire == Plain {
		pipe, err := newLender(c.socket, mtls.RecordBytes)
		if err != nil {
			return err
		}
		defer pipe.close()
		way = pipe
	}
	var r *ring
	mayRing := c.wire == Encrypted && s.push.client.Need().HasRings()
	defer func() { s.push.client.rings.give(r) }()
	for i := from; ; i++ {
		if i == len(s.chunks) {
			chunk, more := next()
			if !more {
				return c.send(frame{Kind: opEnd}, nil)
			}
			s.chunks = append(s.chunks, chunk)
			s.taken.Add(int64(len(chunk.Bytes())))
		}
		if r == nil && mayRing && s.taken.Load() > ringAfter && !c.socket.onBeat() {
			r = s.push.client.rings.take(c)
		}
		o, form := s.chunks[i], s.chunks[i].Form()
		f := frame{Kind: opChunk, Ref: o.Ref, ShardBytes: o.ShardBytes, Hash: o.Hash(), Codec: form.Codec, Proof: form.Proof}
		if w := c.socket.worker; w != nil {
			f.Beat = w.Allows()
		}
		var err error
		if c.calls++; r != nil && !c.socket.onBeat() {
			err = r.send(f, o.Bytes())
		} else {
			err = c.sendBy(way, f, o.Bytes())
		}
		if err != nil {
			return err
		}
	}
}

// awaitEnd waits for the reply to opEnd, for as long as the bytes before that move.
func (c *conn) awaitEnd() error {
	c.socket.leaveUnsent(1)
	for {
		if err := c.answer(request{}); !errors.Is(err, os.ErrDeadlineExceeded) || c.socket.stalled() {
			return err
		}
	}
}

// Seal returns once the peer lists a whole copy.
func (p *Push) Seal(index *bundle.Index) error {
	if p.conn.sendIndex(opSeal, index) != nil {
		p.Close()
	}
	return p.answer()
}

// Synced says whether the peer's copy is on its disk. After an error that is Answered, the copy stays in the peer's memory.
func (p *Push) Synced() error { return p.answer() }

// Watch returns when the peer dies or freezes, or the push's context ends.
func (p *Push) Watch() error {
	<-p.Life.Done()
	return context.Cause(p.Life)
}

// Close ends the push. The peer discards a copy that was not sealed.
func (p *Push) Close() { p.conn.close() }
