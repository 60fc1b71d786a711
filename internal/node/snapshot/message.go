package snapshot

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rlimit"
)

// client/c/protocol.h defines the protocol and documents it. protocol_defs.go gives its parts their names here.
//go:generate sh generate.sh protocol.go

type kind uint32

const maxFiles = 2

// Both sides cut a shard into the same chunks, or this does not compile.
var _ [rankChunkBytes]struct{} = [ChunkBytes]struct{}{}

type message struct {
	kind  kind
	id    uint64
	code  int64
	arg   [4]uint64
	text  [3]string
	files []*os.File // received with it; close lets go of those not taken
	lacks bool       // the kernel had no descriptor left for one of them
}

var errVersion = errcode.New(errcode.Invalid, "this program's libkedge and the agent speak different protocols; link the program with the library of the agent's release")

func (m *message) encode() []byte {
	f := []frame{{Protocol: protocol, Kind: uint32(m.kind), Id: m.id, Code: m.code, Arg: m.arg}}
	setText(f[0].Text[:], m.text[0]+"\x00"+m.text[1])
	return bytesOf(f)
}

func (m *message) decode(b *[messageBytes]byte) error {
	var f [1]frame
	copy(bytesOf(f[:]), b[:])
	m.kind, m.id, m.code = kind(f[0].Kind), f[0].Id, f[0].Code
	if f[0].Protocol != protocol {
		return errVersion
	}
	m.arg, m.text = f[0].Arg, texts(f[0].Text[:])
	return nil
}

// setText leaves room for a NUL in a zeroed field.
func setText(field []byte, text string) { copy(field[:len(field)-1], text) }

// texts splits "first NUL second NUL third NUL". The rank may have cut a character in two.
func texts(b []byte) (parts [3]string) {
	for i := range parts {
		var text []byte
		text, b, _ = bytes.Cut(b, []byte{0})
		parts[i] = strings.ToValidUTF8(string(text), "?")
	}
	return parts
}

func noDescriptor() error {
	return rlimit.Name(fmt.Errorf("the agent cannot take a rank's descriptors: %w", unix.EMFILE))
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
	var b [messageBytes]byte
	control := make([]byte, unix.CmsgSpace(4*maxFiles))
	n, controlBytes, flags, _, err := conn.ReadMsgUnix(b[:], control)
	m := &message{lacks: flags&unix.MSG_CTRUNC != 0}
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
	if _, err = io.ReadFull(conn, b[n:]); err == nil {
		err = m.decode(&b)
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

// FailedChoice is the failure of a probe. Unless its ID is 0, other ranks may have begun to load that checkpoint.
type FailedChoice struct {
	Info
	Err error
}

func (f *FailedChoice) Error() string { return f.Err.Error() }
func (f *FailedChoice) Unwrap() error { return f.Err }

// failure is the reply that carries err.
func failure(id uint64, err error) message {
	m := message{kind: kindReply, id: id, code: int64(errcode.CodeOf(err)), text: [3]string{rlimit.Name(err).Error()}}
	if chosen, ok := errors.AsType[*FailedChoice](err); ok {
		m.arg[0], m.arg[1] = chosen.ID, uint64(chosen.Step)
	}
	if skipped, ok := errors.AsType[*Skipped](err); ok {
		m.code = codeSkipped
		// No later call can do better, so kedge_wait is an error, as it is for the ranks that called in time.
		if skipped.Cause == "unrestored" {
			m.arg[0] = 1
		}
	}
	return m
}
