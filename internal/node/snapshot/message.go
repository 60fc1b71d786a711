package snapshot

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/errcode"
)

// client/c/protocol.h defines the protocol, and documents each kind.
const protocol = 0x4b440003

type kind uint32

const (
	kindHello kind = iota + 1
	kindBegin
	kindSkip
	kindWait
	kindProbe
	kindFetch
	kindRestored
	kindCancel
	kindBye
	kindReply
	kindBusy
	kindPrepare
	kindBuffer
	kindAllocated
	kindPrepared
	kindMapped
	kindCopied
	kindEnded
)

// Results that are not errors, and flags, from kedge.h and protocol.h.
const (
	codeNone       = 1
	codeSkipped    = 2
	flagPin        = 2
	flagRequired   = 4
	flagTookTicket = 1 << 16
)

const (
	textAt       = 56
	messageBytes = textAt + 1024
	maxFiles     = 2
)

var native = binary.NativeEndian

type message struct {
	kind  kind
	id    uint64
	code  int64
	arg   [4]uint64
	text  [2]string
	files []*os.File // received with it; close lets go of those not taken
}

var errVersion = errcode.New(errcode.Invalid, "this program's libkedge and the agent speak different protocols; use one version of Kedge for both")

func (m *message) encode() []byte {
	b := native.AppendUint32(make([]byte, 0, messageBytes), protocol)
	b = native.AppendUint32(b, uint32(m.kind))
	b = native.AppendUint64(b, m.id)
	b = native.AppendUint64(b, uint64(m.code))
	for _, arg := range m.arg {
		b = native.AppendUint64(b, arg)
	}
	b = b[:messageBytes]
	copy(b[textAt:messageBytes-1], m.text[0]+"\x00"+m.text[1])
	return b
}

func (m *message) decode(b *[messageBytes]byte) error {
	m.kind, m.id, m.code = kind(native.Uint32(b[4:])), native.Uint64(b[8:]), int64(native.Uint64(b[16:]))
	if native.Uint32(b[:]) != protocol {
		return errVersion
	}
	for i := range m.arg {
		m.arg[i] = native.Uint64(b[24+8*i:])
	}
	m.text = textPair(b[textAt:])
	return nil
}

// textPair splits "first NUL second NUL". The rank may have cut a character in two.
func textPair(b []byte) (pair [2]string) {
	for i := range pair {
		var text []byte
		text, b, _ = bytes.Cut(b, []byte{0})
		pair[i] = strings.ToValidUTF8(string(text), "?")
	}
	return pair
}

// take returns the next received file, or nil.
func (m *message) take() (f *os.File) {
	if len(m.files) > 0 {
		f, m.files = m.files[0], m.files[1:]
	}
	return f
}

func (m *message) close() {
	for len(m.files) > 0 {
		m.take().Close()
	}
}

// receive returns the message's ID even with errVersion, so that it can be answered.
func receive(conn *net.UnixConn) (*message, error) {
	var frame [messageBytes]byte
	control := make([]byte, unix.CmsgSpace(4*maxFiles))
	n, controlBytes, _, _, err := conn.ReadMsgUnix(frame[:], control)
	m := new(message)
	if err != nil {
		return m, err
	}
	parts, _ := unix.ParseSocketControlMessage(control[:controlBytes])
	for _, part := range parts {
		fds, _ := unix.ParseUnixRights(&part)
		for _, fd := range fds {
			m.files = append(m.files, os.NewFile(uintptr(fd), "a rank's descriptor"))
		}
	}
	if _, err = io.ReadFull(conn, frame[n:]); err == nil {
		err = m.decode(&frame)
	}
	if err != nil {
		m.close()
	}
	return m, err
}

// send ignores failure: a rank that has gone is noticed by its connection's reader.
func send(conn *net.UnixConn, m message, fds ...int) {
	var control []byte
	if len(fds) > 0 {
		control = unix.UnixRights(fds...)
	}
	if _, _, err := conn.WriteMsgUnix(m.encode(), control, nil); err != nil && !errors.Is(err, unix.EPIPE) {
		conn.Close() // or the rank would wait for a message that never comes
	}
}

// sendBuffer names a buffer to the rank, which maps it unless it has already.
func sendBuffer(conn *net.UnixConn, m message, b Buffer) {
	m.arg[0], m.arg[1] = b.ID(), uint64(len(b.Bytes()))
	if len(b.Bytes()) == 0 {
		send(conn, m)
		return
	}
	send(conn, m, b.Fd())
}

// failure is the reply that carries err.
func failure(id uint64, err error) message {
	m := message{kind: kindReply, id: id, code: int64(errcode.CodeOf(err)), text: [2]string{err.Error()}}
	if skipped, ok := errors.AsType[*Skipped](err); ok {
		m.code = codeSkipped
		// No later call can do better, so kedge_wait is an error, as it is for the ranks that called in time.
		if skipped.Cause == "unrestored" {
			m.arg[0] = 1
		}
	}
	return m
}
