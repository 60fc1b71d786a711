package transfer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/mtls"
	"halyard.example/kedge/internal/node/sched"
)

const (
	batchBytes = mtls.RecordBytes
	// unsentBytes may wait in a socket that wakes its writer.
	unsentBytes = 1 << 20
)

// timed is a socket that fails a read or write which makes no progress.
//
// While it has a worker that shares a core with a rank, the socket wakes nobody. The worker fills or empties it, and sleeps
// until the next beat. The kernel's marks for waking are then set out of reach, or Go's poller would wake for nothing.
type timed struct {
	*net.TCPConn
	raw      syscall.RawConn
	aside    aside
	patience time.Duration // for reads; 0 is for ever
	owed     int           // at least so many bytes are on their way
	owing    int           // and at least so many are about to be written
	batch    int           // the bytes that wake a reader
	unsent   int           // the most that a writer may leave waiting

	worker    *sched.Worker
	pace      sched.Pace
	sinceBeat int           // the bytes read
	room      int           // for them
	drained   float64       // the share of what was queued that left during the last sleep
	written   atomic.Int64  // ever
	delivered int64         // of those written, at the last look
	moved     time.Time     // when that last grew
	heard     *atomic.Int64 // also counts the bytes read, if it is not nil
}

func newTimed(conn *net.TCPConn) (*timed, error) {
	raw, err := conn.SyscallConn()
	return &timed{TCPConn: conn, raw: raw, patience: stallTimeout, batch: 1}, err
}

// attend gives the socket a worker, or with nil takes it away.
func (t *timed) attend(w *sched.Worker) { t.worker, t.pace = w, sched.Pace{Longest: LongestBeat} }

func (t *timed) onBeat() bool { return t.worker != nil && t.worker.Follow() }

// set changes an option, unless it has that value. A closed socket fails by itself.
func (t *timed) set(level, option int, now *int, value int) {
	if *now != value {
		*now = value
		_ = t.control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), level, option, value) })
	}
}

func (t *timed) wakeAt(bytes int) { t.set(unix.SOL_SOCKET, unix.SO_RCVLOWAT, &t.batch, bytes) }

func (t *timed) leaveUnsent(bytes int) {
	t.set(unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, &t.unsent, bytes)
}

func (t *timed) Read(b []byte) (n int, err error) {
	defer func() {
		if t.owed -= n; t.heard != nil {
			t.heard.Add(int64(n))
		}
	}()
	for t.onBeat() {
		t.setAside()
		t.worker.KeepStep()
		if n, err = t.readNow(b); !errors.Is(err, unix.EAGAIN) {
			return n, err
		}
		t.worker.Sleep(context.Background(), t.pace.Next(float64(t.sinceBeat)/float64(t.room)))
		t.sinceBeat = 0
	}
	if err := t.takeBack(); err != nil {
		return 0, err
	}
	// It sleeps until a batch of what is owed has come. Otherwise every packet would wake a thread.
	if t.wakeAt(max(1, min(t.owed, batchBytes))); t.batch > 1 {
		_ = t.SetReadDeadline(time.Now().Add(batchWait))
		if n, err = t.TCPConn.Read(b); !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
		t.owed = 0
		t.wakeAt(1)
	}
	if t.patience == 0 {
		_ = t.SetReadDeadline(time.Time{})
		return t.TCPConn.Read(b)
	}
	// It counts beats, since a time in which this machine stood still says nothing of the peer.
	for left := t.patience; ; left -= beatInterval {
		_ = t.SetReadDeadline(time.Now().Add(min(left, beatInterval)))
		if n, err = t.TCPConn.Read(b); left <= beatInterval || !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
	}
}

func (t *timed) readNow(b []byte) (n int, err error) {
	fresh := t.batch != sched.StreamBytes
	t.wakeAt(sched.StreamBytes) // which also makes the buffer that large, with no privilege
	closed := t.control(func(fd uintptr) {
		if fresh {
			t.room, _ = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT)
		}
		n, err = unix.Read(int(fd), b)
	})
	if err = cmp.Or(closed, err); err != nil {
		return 0, err
	} else if n == 0 {
		return 0, io.EOF
	}
	t.sinceBeat += n
	return n, nil
}

func (t *timed) Write(b []byte) (int, error) {
	flags := unix.MSG_NOSIGNAL | t.ifMore(len(b), unix.MSG_MORE)
	if err := t.transmit(len(b), func(fd, done int) (int, error) { return unix.SendmsgN(fd, b[done:], nil, nil, flags) }); err != nil {
		return 0, err
	}
	return len(b), nil
}

// ifMore returns the flag if a write of so many bytes is not the last of its message. Its end then waits to fill a packet.
func (t *timed) ifMore(bytes, flag int) int {
	if t.owing = max(0, t.owing-bytes); t.owing > 0 {
		return flag
	}
	return 0
}

// transmit calls write, with the bytes that are done, until that has put all in the socket.
func (t *timed) transmit(bytes int, write func(fd, done int) (int, error)) error {
	t.moved = time.Now()
	for done := 0; done < bytes; {
		var n int
		var err, failed error
		onBeat := t.onBeat()
		if onBeat {
			t.setAside()
			t.worker.KeepStep()
			t.leaveUnsent(math.MaxInt32)
			err = t.control(func(fd uintptr) { n, failed = write(int(fd), done) })
		} else if err = t.takeBack(); err == nil {
			t.leaveUnsent(unsentBytes)
			_ = t.SetWriteDeadline(time.Now().Add(beatInterval))
			err = t.raw.Write(func(fd uintptr) bool {
				n, failed = write(int(fd), done)
				return !errors.Is(failed, unix.EAGAIN)
			})
		}
		switch {
		case err != nil && !errors.Is(err, os.ErrDeadlineExceeded):
			return err
		case err == nil && failed == nil:
			done += n
			t.written.Add(int64(n))
		case err == nil && !errors.Is(failed, unix.EAGAIN):
			return os.NewSyscallError("send", failed)
		case t.stalled():
			return os.ErrDeadlineExceeded
		case onBeat:
			t.leaveUnsent(1)
			before := t.queued()
			t.worker.Sleep(context.Background(), t.pace.Next(t.drained))
			t.drained = 1 - float64(t.queued())/float64(max(1, before))
		}
	}
	return nil
}

// queued returns the bytes that the peer's kernel has yet to take.
func (t *timed) queued() (n int) {
	_ = t.control(func(fd uintptr) { n, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
	return n
}

// stalled reports whether the peer has taken nothing for too long. Only the writer calls it.
func (t *timed) stalled() bool {
	if now := t.written.Load() - int64(t.queued()); now > t.delivered {
		t.delivered, t.moved = now, time.Now()
	}
	return time.Since(t.moved) > writePatience
}
