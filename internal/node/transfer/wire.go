package transfer

import (
	"errors"
	"os"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// Wire is how the bytes of chunks travel between agents. It is the value of a flag.
type Wire uint8

const (
	// Encrypted is the default.
	Encrypted Wire = iota
	// Plain sends the bytes of chunks in clear, which takes a third less processor time. Peers, requests, indexes
	// and hashes stay authenticated, so damage is found. But whoever can read the network reads the state, and the
	// hash is no defence against one who can write to it. So it is off, except where MPI sends the same bytes in
	// clear. See journal/wire.md.
	Plain
)

// Type implements pflag.Value.
func (Wire) Type() string { return "encrypted|plain" }

func (w Wire) String() string {
	if w == Plain {
		return "plain"
	}
	return "encrypted"
}

// Set implements pflag.Value.
func (w *Wire) Set(text string) error {
	for _, known := range []Wire{Encrypted, Plain} {
		if strings.EqualFold(strings.TrimSpace(text), known.String()) {
			*w = known
			return nil
		}
	}
	return errors.New("give encrypted or plain")
}

// lender writes to a socket with no copy: it passes the pages themselves through a pipe.
// The peer gets what they hold when it reads them, which is after Write has returned.
type lender struct {
	socket *timed
	pipe   [2]int
}

// mayLend is false in a container that forbids the calls for that. Its filter refuses them before the kernel looks at their descriptors.
var mayLend = sync.OnceValue(func() bool {
	_, in := unix.Vmsplice(-1, []unix.Iovec{{Base: new(byte), Len: 1}}, 0)
	_, out := unix.Splice(-1, nil, -1, nil, 1, 0)
	return errors.Is(in, unix.EBADF) && errors.Is(out, unix.EBADF)
})

func newLender(socket *timed, pipeBytes int) (*lender, error) {
	l := &lender{socket: socket}
	if err := unix.Pipe2(l.pipe[:], unix.O_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("pipe", err)
	}
	// A user's pipes have a quota, and a smaller one only takes more calls.
	_, _ = unix.FcntlInt(uintptr(l.pipe[0]), unix.F_SETPIPE_SZ, pipeBytes)
	return l, nil
}

func (l *lender) close() {
	unix.Close(l.pipe[0])
	unix.Close(l.pipe[1])
}

func (l *lender) Write(b []byte) (written int, err error) {
	l.socket.owing = len(b)
	for written < len(b) && err == nil {
		pages := unix.Iovec{Base: &b[written]}
		pages.SetLen(len(b) - written)
		n, failed := unix.Vmsplice(l.pipe[1], []unix.Iovec{pages}, unix.SPLICE_F_NONBLOCK)
		if failed != nil {
			return written, os.NewSyscallError("vmsplice", failed)
		}
		written, err = written+n, l.empty(n)
	}
	return written, err
}

// empty moves the bytes in the pipe to the socket.
func (l *lender) empty(bytes int) error {
	flags := unix.SPLICE_F_NONBLOCK | l.socket.ifMore(bytes, unix.SPLICE_F_MORE)
	return l.socket.transmit(bytes, func(fd, done int) (int, error) {
		n, err := unix.Splice(l.pipe[0], nil, fd, nil, bytes-done, flags)
		return int(n), err
	})
}
