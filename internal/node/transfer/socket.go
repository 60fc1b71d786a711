package transfer

import (
	"errors"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/mtls"
)

const batchBytes = mtls.RecordBytes

// timed is a socket that fails a read or write which makes no progress.
type timed struct {
	*net.TCPConn
	patience time.Duration // for reads; 0 is for ever
	owed     int           // at least so many bytes are on their way
	batch    int           // the bytes that wake a reader
}

// Read sleeps until a batch of what is owed has come. Otherwise every packet would wake a thread, on a rank's core.
func (t *timed) Read(b []byte) (n int, err error) {
	defer func() { t.owed -= n }()
	if t.wakeAt(max(1, min(t.owed, batchBytes))); t.batch > 1 {
		_ = t.SetReadDeadline(time.Now().Add(batchWait))
		if n, err = t.TCPConn.Read(b); !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
		t.owed = 0
		t.wakeAt(1)
	}
	var deadline time.Time
	if t.patience > 0 {
		deadline = time.Now().Add(t.patience)
	}
	_ = t.SetReadDeadline(deadline)
	return t.TCPConn.Read(b)
}

func (t *timed) wakeAt(bytes int) {
	if bytes == t.batch {
		return
	}
	t.batch = bytes
	// A closed socket fails by itself.
	if raw, err := t.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, bytes) })
	}
}

func (t *timed) Write(b []byte) (int, error) {
	t.expectWrite()
	return t.TCPConn.Write(b)
}

// expectWrite is patient, since a receiver that waits for its disk reads nothing meanwhile.
func (t *timed) expectWrite() { _ = t.SetWriteDeadline(time.Now().Add(3 * stallTimeout)) }
