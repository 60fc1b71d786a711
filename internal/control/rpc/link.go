package rpc

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
)

// Kind is what a Link is for. The TLS handshake names it.
type Kind string

// protocol rises with each release that changes what agents or commands exchange, so that no cluster mixes two.
const protocol = "7"

// The messages that each kind carries from the end that opened it, and back.
const (
	Session  Kind = "kedge-session-" + protocol  // pb.Up; pb.Down
	Raft     Kind = "kedge-raft-" + protocol     // pb.RaftPacket; nothing
	News     Kind = "kedge-news-" + protocol     // an empty answer to each; pb.News
	Commands Kind = "kedge-commands-" + protocol // pb.Command; pb.News, up to one with the answer
	Renewal  Kind = "kedge-renewal-" + protocol  // pb.Renewal; pb.Renewal
	Usher    Kind = "kedge-usher-" + protocol    // an empty pb.Sight; pb.Sight, up to one that is not pending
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
	// usualSize holds a usual report. A link keeps no buffer of its own, for a leader has thousands.
	usualSize = 4 << 10
)

// Link is a TLS connection that carries messages, each after its length and some times. It is for traffic
// that goes on beside a running job: it wakes no goroutine but its caller's.
// One goroutine may send while another receives.
type Link struct {
	Address string // that it was opened to

	raw    *hushed
	times  timekeeper
	secure *tls.Conn
	header [headerSize]byte // of the next message
	begun  int              // how much of that has been read
	next   func()           // see Then
}

var buffers = sync.Pool{New: func() any { return new([usualSize]byte) }}

// Open connects to an agent's control port. ctx bounds only the opening.
func Open(ctx context.Context, address string, config *tls.Config, kind Kind) (*Link, error) {
	raw, err := Dial(ctx, address)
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
	header := slices.Grow(buffer, headerSize)[:headerSize]
	frame, err := proto.MarshalOptions{}.MarshalAppend(header, m)
	if err != nil { // some text is not UTF-8, which is too rare to look for beforehand
		m = proto.Clone(m)
		pb.MendText(m)
		frame, err = proto.MarshalOptions{}.MarshalAppend(header, m)
	}
	if err == nil {
		binary.BigEndian.PutUint32(frame, uint32(len(frame)-headerSize))
		clear(frame[lengthSize:headerSize])
	}
	return frame, err
}

// Send returns once the kernel has the message. After one failure all fail, so the other end never sees a gap.
func (l *Link) Send(m proto.Message) error {
	l.Flush()
	return l.send(m)
}

// Offer is Send for a caller that serves many links, and so never waits. If it reports false, the kernel
// had no room for all of m, and Flush must follow. A failure shows in Receive.
func (l *Link) Offer(m proto.Message) bool {
	l.raw.spilling = true
	_ = l.send(m)
	l.raw.spilling = false
	return len(l.raw.spilled) == 0
}

// Flush returns once the kernel has all that was offered, or the link has ended.
func (l *Link) Flush() {
	if _, err := l.raw.Write(l.raw.spilled); err != nil {
		l.Close()
	}
	l.raw.spilled = nil
}

func (l *Link) send(m proto.Message) error {
	buffer := buffers.Get().(*[usualSize]byte)
	defer buffers.Put(buffer)
	frame, err := Frame(buffer[:0], m)
	if err != nil {
		l.Close()
		return err
	}
	l.times.write(frame[lengthSize:headerSize])
	if _, err = l.secure.Write(frame); err == nil {
		l.times.noteSent(l.raw.left)
	}
	return err
}

// Receive waits for the next message.
func (l *Link) Receive(m proto.Message) error {
	_, err := io.ReadFull(l.secure, l.header[l.begun:])
	if l.begun = 0; err != nil {
		return err
	}
	size := binary.BigEndian.Uint32(l.header[:])
	if size > maxMessage {
		return fmt.Errorf("a message of %d bytes is longer than any that Kedge sends", size)
	}
	buffer := buffers.Get().(*[usualSize]byte)
	defer buffers.Put(buffer)
	body := slices.Grow(buffer[:0], int(size))[:size]
	if _, err := io.ReadFull(l.secure, body); err != nil {
		return err
	}
	l.times.noteReceived(l.raw.arrived, l.header[lengthSize:])
	return proto.Unmarshal(body, m)
}

// Then is for a function that serves the link, as it returns. The link stays open, and next serves it once there is something to receive.
// The wait takes a new goroutine's 2 KiB of stack, where one that has shaken hands or decoded a message keeps 8 or 16.
func (l *Link) Then(next func()) { l.next = next }

// serve calls first, and what that leaves to follow, and at last done.
func (l *Link) serve(first, done func()) {
	l.next = nil
	if first(); l.next == nil {
		done()
		return
	}
	drained := l.drained()
	go func() {
		if drained {
			l.raw.await()
		}
		growStack(0)
		l.serve(l.next, done)
	}()
}

// growStack makes room for decoding a message while there are few frames to move.
//
//go:noinline
func growStack(i int) byte {
	var frame [5 << 10]byte
	return frame[i]
}

// drained reports whether the next message has yet to come from the kernel. TLS may have read it along with the last.
func (l *Link) drained() bool {
	l.raw.dry = true
	n, err := l.secure.Read(l.header[l.begun:])
	l.raw.dry, l.begun = false, l.begun+n
	return l.begun == 0 && errors.Is(err, os.ErrDeadlineExceeded)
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
