package rpc

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
)

// Kind is what a Link is for. The TLS handshake names it.
type Kind string

// protocol rises with each release that changes what agents or commands exchange, so that no cluster mixes two.
const protocol = "4"

// The messages that each kind carries from the end that opened it, and back.
const (
	Session  Kind = "kedge-session-" + protocol  // pb.Up; pb.Down
	Raft     Kind = "kedge-raft-" + protocol     // pb.RaftPacket; nothing
	News     Kind = "kedge-news-" + protocol     // an empty answer to each; pb.News
	Commands Kind = "kedge-commands-" + protocol // pb.Command; pb.News, up to one with the answer
	Renewal  Kind = "kedge-renewal-" + protocol  // pb.Renewal; pb.Renewal
	// Replaced passes between allocations, so it is the same in every release.
	Replaced Kind = "kedge-replaced-2" // pb.Replaced; nothing
)

// Release 0.4.0 opens these, and takes a failed handshake for a fault of the network. They are accepted only to refuse it in words.
const (
	OldSession  Kind = "kedge-session-2"
	OldCommands Kind = "kedge-commands-2"
)

// ErrOtherRelease is Open's error if the agent has this job's credentials, but another protocol.
var ErrOtherRelease = errcode.New(errcode.Invalid, "the job's running agents are of another release of Kedge; use that release, or drain the job with it and stop its agents first")

const (
	lengthSize = 4
	headerSize = lengthSize + timesSize
	// maxMessage fits a Raft snapshot with dozens of 10,000-bundle records.
	maxMessage = 512 << 20
	// keptBuffer holds a usual report. Larger ones are not kept, for a leader has thousands of links.
	keptBuffer = 4 << 10
)

// Link is a TLS connection that carries messages, each after its length and some times. It is for traffic
// that goes on beside a running job: it wakes no goroutine but its caller's.
// One goroutine may send while another receives.
type Link struct {
	Address string // that it was opened to

	raw     *hushed
	times   timekeeper
	secure  *tls.Conn
	in, out []byte
}

// Open connects to an agent's control port. ctx bounds only the opening.
func Open(ctx context.Context, address string, config *tls.Config, kind Kind) (*Link, error) {
	raw, err := dial(ctx, address)
	if err != nil {
		return nil, err
	}
	config = config.Clone()
	// An agent that lacks the first kind takes the second, and so proves that it is no stranger on a reused port.
	config.NextProtos = []string{string(kind), string(Replaced)}
	link, err := newLink(ctx, raw, config, tls.Client)
	if err != nil {
		return nil, err
	}
	switch Kind(link.secure.ConnectionState().NegotiatedProtocol) {
	case kind:
		link.Address = address
		return link, nil
	case Replaced:
		err = ErrOtherRelease
	default: // a data port has the job's credentials too
		err = errors.New(address + " is no longer a control port")
	}
	link.Close()
	return nil, err
}

// newLink shakes hands as the client or the server, and closes raw if that fails.
func newLink(ctx context.Context, raw net.Conn, config *tls.Config, side func(net.Conn, *tls.Config) *tls.Conn) (*Link, error) {
	conn, err := hush(raw)
	secure := side(conn, config)
	if err == nil {
		err = secure.HandshakeContext(ctx)
	}
	if err != nil {
		raw.Close()
		return nil, err
	}
	return &Link{raw: conn, secure: secure}, nil
}

// Frame returns a message as a link sends it, in buffer if that has room.
func Frame(buffer []byte, m proto.Message) ([]byte, error) {
	frame, err := proto.MarshalOptions{}.MarshalAppend(slices.Grow(buffer, headerSize)[:headerSize], m)
	if err == nil {
		binary.BigEndian.PutUint32(frame, uint32(len(frame)-headerSize))
		clear(frame[lengthSize:headerSize])
	}
	return frame, err
}

// Send returns once the kernel has the message. After one failure all fail, so the other end never sees a gap.
func (l *Link) Send(m proto.Message) error {
	frame, err := Frame(l.out, m)
	if err != nil {
		l.Close()
		return err
	}
	if cap(frame) <= keptBuffer {
		l.out = frame[:0]
	}
	l.times.write(frame[lengthSize:headerSize])
	if _, err = l.secure.Write(frame); err == nil {
		l.times.noteSent(l.raw.left)
	}
	return err
}

// Receive waits for the next message.
func (l *Link) Receive(m proto.Message) error {
	header, err := l.read(headerSize)
	if err != nil {
		return err
	}
	size, times := binary.BigEndian.Uint32(header), [timesSize]byte(header[lengthSize:])
	if size > maxMessage {
		return fmt.Errorf("a message of %d bytes is longer than any that Kedge sends", size)
	}
	body, err := l.read(int(size))
	if err != nil {
		return err
	}
	l.times.noteReceived(l.raw.arrived, times[:])
	return proto.Unmarshal(body, m)
}

func (l *Link) read(size int) ([]byte, error) {
	data := slices.Grow(l.in, size)[:size]
	if cap(data) <= keptBuffer {
		l.in = data[:0]
	}
	_, err := io.ReadFull(l.secure, data)
	return data, err
}

// Close frees a Send or Receive that waits. It sends no farewell, which a frozen peer could hold up.
func (l *Link) Close() { l.raw.Close() }

// CloseWith closes the link when ctx ends, or when the returned function is called.
func (l *Link) CloseWith(ctx context.Context) func() {
	stop := context.AfterFunc(ctx, l.Close)
	return func() {
		stop()
		l.Close()
	}
}
