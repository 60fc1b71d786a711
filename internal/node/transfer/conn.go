// Package transfer moves chunks between agents, over the connections of package mtls.
//
// A connection carries one request and its reply at a time, and a caller gets
// speed from several connections. Only a push's chunks get no replies. Both start with a frame of fixed size, which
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
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/mtls"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/codec"
	"halyard.example/kedge/internal/node/tier"
)

const (
	version      = 6
	maxTextBytes = 4 << 10
)

// ErrMissing means that the peer answered, and does not hold the bundle.
var ErrMissing = errors.New("no such bundle")

type kind uint16

// Requests.
const (
	// opPush has an Offer, and starts a push that lasts as long as this connection. The holder sends beats from then on. After it has accepted, its next two replies
	// say that the copy is whole, which follows opSeal, and that it is synced. The first may come at any time as a failure.
	opPush kind = iota + 1
	opSeal      // the index
	// opStream starts the push's stream with the number in Ref.Chunk, in place of any that had it. The
	// reply has the number of chunks that those delivered. opChunk then follows, any number of times, and opEnd.
	opStream
	opChunk // if its ID is not 0, a beat echoes that once the bytes have been read
	opEnd
	opIndex
	opRead
	opReadPart // the body is a question of package part
	opReadMemo // the body is a pb.MemoKey
)

// Replies.
const (
	replyOK   kind = iota + 100
	replyBeat      // during a read, ID has the bytes that the holder's disk has delivered since that began
	replyFailed
	replyMissing
	replyCorrupt
	replyFull
	replyNoSlack
)

// replyErrors are the errors that keep their meaning across a connection.
var replyErrors = map[kind]error{replyMissing: ErrMissing, replyCorrupt: bundle.ErrCorrupt, replyFull: tier.ErrFull, replyNoSlack: ErrNoSlack}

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
	ID         uint64 // of a bundle, or for opStream of a push
	Ref        bundle.Ref
	ShardBytes int64
	Hash       bundle.Hash
	Codec      codec.ID
	Proof      bundle.Hash
	Beat       time.Duration // with a chunk, see sched.Worker.Allows
}

func (f frame) form() bundle.Form {
	return bundle.Form{Length: f.Length, Codec: f.Codec, Proof: f.Proof}
}

type conn struct {
	socket  *timed
	records *mtls.Conn
	wire    Wire
	to      destination // of a client's
	calls   int         // and chunks, that a client has sent
}

func handshake(ctx context.Context, raw net.Conn, side func(net.Conn, *tls.Config) *mtls.Conn, config *tls.Config, wire Wire) (*conn, error) {
	mtls.Unpace(raw)
	socket, err := newTimed(raw.(*net.TCPConn))
	if err != nil {
		return nil, err
	}
	c := &conn{socket: socket, records: side(socket, config), wire: wire}
	if err := c.records.Handshake(ctx); err != nil {
		return nil, err
	}
	return c, nil
}

func (c *conn) close() { c.socket.Close() }

// abort also discards what is yet to be sent, which the kernel would go on pushing into a slow link.
func (c *conn) abort() {
	// It may be closed already.
	_ = c.socket.control(func(fd uintptr) {
		_ = unix.SetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	})
	c.close()
}

// chunks is the way that the bytes of chunks take. All else is encrypted on any wire.
func (c *conn) chunks() io.ReadWriter {
	if c.wire == Plain {
		return c.socket
	}
	return c.records
}

func (c *conn) send(f frame, body []byte) error { return c.sendBy(c.records, f, body) }

// sendBy writes the body to way.
func (c *conn) sendBy(way io.Writer, f frame, body []byte) error {
	c.socket.owing = c.records.SealedBytes(frameBytes) + len(body)
	if err := c.sendFrame(f, int64(len(body))); err != nil || len(body) == 0 {
		return err
	}
	_, err := way.Write(body)
	return err
}

var frameBytes = binary.Size(frame{})

func (c *conn) encode(f frame, bodyBytes int64) []byte {
	f.Version, f.Wire, f.Length = version, c.wire, uint32(bodyBytes)
	encoded, _ := binary.Append(nil, binary.LittleEndian, f) // its fields have fixed sizes
	return encoded
}

func (c *conn) sendFrame(f frame, bodyBytes int64) error {
	_, err := c.records.Write(c.encode(f, bodyBytes))
	return err
}

func (c *conn) sendIndex(k kind, x *bundle.Index) error {
	if err := c.sendFrame(frame{Kind: k}, x.EncodedBytes()); err != nil {
		return err
	}
	return x.Write(c.records)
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

func (f frame) within(limit int) error {
	if int(f.Length) > limit {
		return fmt.Errorf("a message of %d bytes is over the limit of %d", f.Length, limit)
	}
	return nil
}

func (c *conn) index(f frame) (*bundle.Index, error) {
	if err := f.within(bundle.MaxIndexBytes); err != nil {
		return nil, err
	}
	return bundle.ReadIndex(c.records, int(f.Length))
}

func (c *conn) body(f frame, limit int) ([]byte, error) {
	if err := f.within(limit); err != nil {
		return nil, err
	}
	b := make([]byte, f.Length)
	_, err := io.ReadFull(c.records, b)
	return b, err
}
