package transfer

import (
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// aside keeps a socket from Go's poller while a stream moves on the beat. Whenever the disk is slower than the link, the receiver's socket
// fills beyond any mark that the kernel allows, and each further packet would wake the poller on a rank's core. So would a sender's
// that runs dry. Go lets go of a socket only as it closes it, so the worker keeps a second descriptor, and makes a new connection of that afterwards.
//
// Only the worker uses the socket meanwhile, but anyone may close it.
type aside struct {
	mu     sync.RWMutex
	on     bool
	fd     int
	closed bool
}

// setAside does nothing if the process has no descriptor to spare.
func (t *timed) setAside() {
	a := &t.aside
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.on || a.closed {
		return
	}
	_ = t.raw.Control(func(fd uintptr) {
		second, err := unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0)
		a.fd, a.on = second, err == nil
	})
	if a.on {
		t.TCPConn.Close()
	}
}

// takeBack comes before anything that waits for the socket.
func (t *timed) takeBack() error {
	a := &t.aside
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.on {
		return nil
	}
	file := os.NewFile(uintptr(a.fd), "socket")
	defer file.Close()
	a.on = false
	conn, err := net.FileConn(file)
	if err != nil {
		return err
	}
	t.TCPConn = conn.(*net.TCPConn)
	t.raw, err = t.SyscallConn()
	return err
}

// control is RawConn.Control, wherever the socket is. use does not wait.
func (t *timed) control(use func(fd uintptr)) error {
	a := &t.aside
	a.mu.RLock()
	defer a.mu.RUnlock()
	if !a.on {
		return t.raw.Control(use)
	}
	use(uintptr(a.fd))
	return nil
}

func (t *timed) Close() error {
	a := &t.aside
	a.mu.Lock()
	a.closed = true
	conn, wasAside := t.TCPConn, a.on
	a.on = false
	a.mu.Unlock()
	if wasAside {
		return unix.Close(a.fd)
	}
	return conn.Close()
}
