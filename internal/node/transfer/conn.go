// Package transfer moves chunks between agents, over the connections of package mtls.
//
// A connection carries one request and its reply at a time, and a caller gets
// speed from several connections. Both start with a frame of fixed size, which
// gives the length of the body that follows.
package transfer

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"

	"halyard.example/kedge/internal/base/mtls"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/tier"
)

const (
	version      = 2
	maxTextBytes = 4 << 10
)

// ErrMissing means that the peer answered, and does not hold the bundle.
var ErrMissing = errors.New("no such bundle")

type kind uint16

// Requests.
const (
	opPush  kind = iota + 1 // starts a push, which lasts as long as this connection
	opChunk                 // on any connection
	opSeal                  // the index; answered when the copy is whole
	opSync                  // answered when the copy is synced
	opWatch                 // never answered, but for beats
	opIndex
	opRead
	opReadPart // the body is a question of package part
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
	Wire       Wire // of the sender
	Kind       kind
	Length     uint32
	ID         uint64 // of a bundle, or for opChunk of a push
	Ref        bundle.Ref
	ShardBytes int64
	Hash       bundle.Hash
}

type conn struct {
	socket  *timed
	records *mtls.Conn
	wire    Wire
	to      destination // of a client's
	calls   int         // that a client has made
}

func handshake(ctx context.Context, raw net.Conn, side func(net.Conn, *tls.Config) *mtls.Conn, config *tls.Config, wire Wire) (*conn, error) {
	mtls.Unpace(raw)
	socket := &timed{TCPConn: raw.(*net.TCPConn), patience: stallTimeout, batch: 1}
	c := &conn{socket: socket, records: side(socket, config), wire: wire}
	if err := c.records.Handshake(ctx); err != nil {
		return nil, err
	}
	return c, nil
}

func (c *conn) close() { c.socket.Close() }

// chunks is the way that the bytes of chunks take. All else is encrypted on any wire.
func (c *conn) chunks() io.ReadWriter {
	if c.wire == Plain {
		return c.socket
	}
	return c.records
}

func (c *conn) send(f frame, body []byte) error { return c.sendBy(c.records, f, body, nil) }

// sendBy writes the body to way, and tells wrote how much of it has left, if that is not nil.
func (c *conn) sendBy(way io.Writer, f frame, body []byte, wrote func(bytes int)) error {
	f.Version, f.Wire, f.Length = version, c.wire, uint32(len(body))
	if err := binary.Write(c.records, binary.LittleEndian, f); err != nil {
		return err
	}
	for done := 0; done < len(body); {
		n, err := way.Write(body[done:min(done+mtls.RecordBytes, len(body))])
		if err != nil {
			return err
		}
		if done += n; wrote != nil {
			wrote(done)
		}
	}
	return nil
}

func (c *conn) receive() (frame, error) {
	var f frame
	if err := binary.Read(c.records, binary.LittleEndian, &f); err != nil {
		return f, err
	}
	c.socket.owed = int(f.Length)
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
	_, err := io.ReadFull(c.records, b)
	return b, err
}
