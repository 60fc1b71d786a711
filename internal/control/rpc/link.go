package rpc

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"

	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/proto"
)

// Kind is what a Link is for. The TLS handshake names it, which lets links share a port with gRPC.
type Kind string

// The messages that each kind carries from the end that opened it, and back.
const (
	Session Kind = "kedge-session" // pb.Up; pb.Down
	Raft    Kind = "kedge-raft"    // pb.RaftPacket; nothing
	News    Kind = "kedge-news"    // nothing; pb.News
)

const (
	headerSize = 4
	// keptBuffer holds a usual report. Larger ones are not kept, for a leader has thousands of links.
	keptBuffer = 4 << 10
)

// Link is a TLS connection that carries messages, each after its length. It is for traffic
// that goes on beside a running job: unlike gRPC it wakes no goroutine but its caller's.
// One goroutine may send while another receives.
type Link struct {
	Address string // that it was opened to

	raw, secure net.Conn
	in, out     []byte
}

// Open connects to an agent's control port. ctx bounds only the opening.
func Open(ctx context.Context, address string, config *tls.Config, kind Kind) (*Link, error) {
	raw, err := dial(ctx, address)
	if err != nil {
		return nil, err
	}
	config = config.Clone()
	config.NextProtos = []string{string(kind)}
	conn, err := hush(raw)
	secure := tls.Client(conn, config)
	if err == nil {
		err = secure.HandshakeContext(ctx)
	}
	if err != nil {
		raw.Close()
		return nil, err
	}
	return &Link{Address: address, raw: raw, secure: secure}, nil
}

// Send returns once the kernel has the message.
func (l *Link) Send(m proto.Message) error {
	frame, err := proto.MarshalOptions{}.MarshalAppend(slices.Grow(l.out, headerSize)[:headerSize], m)
	if err != nil {
		return err
	}
	if cap(frame) <= keptBuffer {
		l.out = frame[:0]
	}
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-headerSize))
	_, err = l.secure.Write(frame)
	return err
}

// Receive waits for the next message.
func (l *Link) Receive(m proto.Message) error {
	header, err := l.read(headerSize)
	if err != nil {
		return err
	}
	size := binary.BigEndian.Uint32(header)
	if size > maxMessage {
		return fmt.Errorf("a message of %d bytes is longer than any that Kedge sends", size)
	}
	body, err := l.read(int(size))
	if err != nil {
		return err
	}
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

// switchboard takes links out of a gRPC server's hands once their handshake is done.
type switchboard struct {
	credentials.TransportCredentials
	serve func(Kind, *Link)
}

func newSwitchboard(config *tls.Config, serve func(Kind, *Link)) switchboard {
	config = config.Clone()
	config.NextProtos = []string{string(Session), string(Raft), string(News), grpcProtocol}
	return switchboard{credentials.NewTLS(config), serve}
}

const grpcProtocol = "h2"

func (s switchboard) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secure, info, err := s.TransportCredentials.ServerHandshake(raw)
	if err != nil {
		return nil, nil, err
	}
	if protocol := info.(credentials.TLSInfo).State.NegotiatedProtocol; protocol != grpcProtocol {
		go s.serve(Kind(protocol), &Link{raw: raw, secure: secure})
		return nil, nil, credentials.ErrConnDispatched
	}
	return secure, info, nil
}
