// Package transfer moves chunks between agents over mutual TLS.
//
// A connection carries one request and its reply at a time, and a caller gets
// speed from several connections. Both start with a frame of fixed size, which
// gives the length of the body that follows.
package transfer

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/tier"
)

const (
	version = 1
	// stallTimeout ends a request in which no byte moves.
	stallTimeout = 3 * time.Second
	// pushPatience ends a push in which nothing moves. On a congested network one connection
	// often stalls while TCP backs off, and to start again would add to the congestion.
	pushPatience = 5 * stallTimeout
	// beatInterval is how often a peer that is working on a reply says so.
	beatInterval = stallTimeout / 4
	// batchBytes is how much goes through one system call. A TLS record alone is 16 KiB.
	batchBytes   = 256 << 10
	maxTextBytes = 4 << 10
)

// ErrMissing means that the peer answered, and does not hold the bundle.
var ErrMissing = errors.New("no such bundle")

type kind uint16

// Requests.
const (
	opOffer kind = iota + 1 // starts a push, which lasts as long as this connection
	opChunk                 // on any connection
	opSeal                  // the index; answered when the copy is whole
	opSync                  // answered when the copy is synced
	opWatch                 // never answered, but for beats
	opIndex
	opRead
)

// Replies.
const (
	replyOK kind = iota + 100
	replyBeat
	replyFailed
	replyMissing
	replyCorrupt
	replyFull
)

// replyErrors are the errors that keep their meaning across a connection.
var replyErrors = map[kind]error{replyMissing: ErrMissing, replyCorrupt: bundle.ErrCorrupt, replyFull: tier.ErrFull}

type remoteError struct {
	text string
	is   error
}

func (e *remoteError) Error() string { return e.text }
func (e *remoteError) Unwrap() error { return e.is }

type frame struct {
	Version    uint16
	Kind       kind
	Length     uint32
	ID         uint64 // of a bundle, or for opChunk of a push
	Ref        bundle.Ref
	ShardBytes int64
	Hash       bundle.Hash
}

// wire lies under TLS. It gathers records into large reads and writes, and
// fails one that makes no progress.
type wire struct {
	net.Conn
	patience time.Duration // for reads; 0 is for ever
	in       *bufio.Reader
	out      *bufio.Writer // only while a message is being sent
}

var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, batchBytes) }}

// timed is the socket with deadlines.
type timed struct{ *wire }

func (t timed) Read(b []byte) (int, error) {
	var deadline time.Time
	if t.patience > 0 {
		deadline = time.Now().Add(t.patience)
	}
	_ = t.SetReadDeadline(deadline)
	return t.Conn.Read(b)
}

func (t timed) Write(b []byte) (int, error) {
	// A receiver that waits for its disk reads nothing meanwhile.
	_ = t.SetWriteDeadline(time.Now().Add(3 * stallTimeout))
	return t.Conn.Write(b)
}

func (w *wire) Read(b []byte) (int, error) { return w.in.Read(b) }

func (w *wire) Write(b []byte) (int, error) {
	if w.out != nil {
		return w.out.Write(b)
	}
	return timed{w}.Write(b)
}

type conn struct {
	wire *wire
	tls  *tls.Conn
	to   destination // of a client's
}

func handshake(ctx context.Context, raw net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) (*conn, error) {
	w := &wire{Conn: raw, patience: stallTimeout}
	w.in = bufio.NewReaderSize(timed{w}, batchBytes/2)
	c := &conn{wire: w, tls: side(w, config)}
	if err := c.tls.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, err
	}
	return c, nil
}

// fullRecords returns config with TLS's small first records turned off.
func fullRecords(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.DynamicRecordSizingDisabled = true
	config.SessionTicketsDisabled = true
	return config
}

// close skips TLS's goodbye, which could block, and which frames make needless.
func (c *conn) close() { c.wire.Close() }

func (c *conn) send(f frame, body []byte) error { return c.sendCounted(f, body, nil) }

func (c *conn) sendCounted(f frame, body []byte, wrote func(bytes int)) error {
	out := writers.Get().(*bufio.Writer)
	out.Reset(timed{c.wire})
	c.wire.out = out
	defer func() {
		c.wire.out = nil
		writers.Put(out)
	}()
	f.Version, f.Length = version, uint32(len(body))
	if err := binary.Write(c.tls, binary.LittleEndian, f); err != nil {
		return err
	}
	for done := 0; done < len(body); {
		n, err := c.tls.Write(body[done:min(done+batchBytes, len(body))])
		if err != nil {
			return err
		}
		if done += n; wrote != nil {
			wrote(done)
		}
	}
	return out.Flush()
}

func (c *conn) receive() (frame, error) {
	var f frame
	if err := binary.Read(c.tls, binary.LittleEndian, &f); err != nil {
		return f, err
	}
	if f.Version != version {
		return f, fmt.Errorf("the peer speaks version %d of the chunk protocol, not %d; run one version of kedge on all nodes", f.Version, version)
	}
	return f, nil
}

func (c *conn) body(f frame, limit int) ([]byte, error) {
	if int(f.Length) > limit {
		return nil, fmt.Errorf("a message of %d bytes is over the limit of %d", f.Length, limit)
	}
	b := make([]byte, f.Length)
	_, err := io.ReadFull(c.tls, b)
	return b, err
}

// beat may overlap a read, which can itself write an alert, so it leaves wire.out alone.
func (c *conn) beat() error {
	return binary.Write(c.tls, binary.LittleEndian, frame{Version: version, Kind: replyBeat})
}
