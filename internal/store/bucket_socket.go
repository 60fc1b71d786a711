package store

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"net/http/httptrace"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/mtls"
)

const (
	// unsentBytes may wait in a socket that nobody tends. So bytes that a writer has sent are nearly bytes that the store has taken.
	unsentBytes = 128 << 10
	// writeBytes makes for few system calls, and stays in a core's cache.
	writeBytes = 256 << 10
	// beyondAnyAnswer is more than a server says about a part.
	beyondAnyAnswer = 32 << 10
)

// socket is a connection to a bucket. While it carries a part whose writer works on the job's beat, it wakes nobody
// unless it runs dry or breaks. The kernel's marks for waking are set out of reach, and tend lowers them at each beat.
type socket struct {
	net.Conn
	raw syscall.RawConn

	mu     sync.Mutex
	body   *body // of a part
	unsent int   // the most that a writer may leave waiting
	full   bool  // a writer sleeps
}

func dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: 30 * time.Second}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	tcp := conn.(*net.TCPConn)
	raw, err := tcp.SyscallConn()
	// With no lingering, a cancelled write stops taking the store's bandwidth.
	if err = errors.Join(err, tcp.SetLinger(0)); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	mtls.Unpace(conn)
	s := &socket{Conn: conn, raw: raw}
	s.control(func(fd int) { s.leaveUnsent(fd, unsentBytes) })
	return s, nil
}

// control leaves a closed socket to fail by itself.
func (s *socket) control(use func(fd int)) {
	_ = s.raw.Control(func(fd uintptr) {
		s.mu.Lock()
		defer s.mu.Unlock()
		use(int(fd))
	})
}

// A mark that cannot be set costs only wake-ups.
func (s *socket) leaveUnsent(fd, bytes int) {
	if s.unsent != bytes {
		s.unsent, _ = bytes, unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes)
	}
}

func wakeReaderAt(fd, bytes int) {
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, bytes)
}

func (s *socket) Write(data []byte) (int, error) {
	return s.transmit(len(data), func(fd, done int) (int, error) { return unix.SendmsgN(fd, data[done:], nil, nil, unix.MSG_NOSIGNAL) })
}

// transmit calls write, with the bytes that are done, until that has put all in the socket.
func (s *socket) transmit(bytes int, write func(fd, done int) (int, error)) (done int, failed error) {
	err := s.raw.Write(func(fd uintptr) bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.full = false; s.body != nil {
			s.leaveUnsent(int(fd), math.MaxInt32)
		}
		for done < bytes && failed == nil && !s.full {
			n, err := write(int(fd), done)
			if done, s.full = done+n, errors.Is(err, unix.EAGAIN); !s.full && !errors.Is(err, unix.EINTR) {
				failed = os.NewSyscallError("write", err)
			}
		}
		if s.full && s.body != nil {
			s.leaveUnsent(int(fd), 1)
		}
		return !s.full
	})
	return done, errors.Join(err, failed)
}

var writeBuffers = sync.Pool{New: func() any { return new([writeBytes]byte) }}

// ReadFrom is how net/http sends a body where there is no TLS. Until a part's has been read whole, no other request has its connection.
// So from is that body, which the libraries have wrapped but not changed.
func (s *socket) ReadFrom(from io.Reader) (lent int64, err error) {
	s.mu.Lock()
	b := s.body
	s.mu.Unlock()
	if limited, ok := from.(*io.LimitedReader); ok && b != nil && b.checked && limited.N == b.left() {
		if lent = s.lend(b); b.left() == 0 {
			return lent, nil
		}
	}
	buf := writeBuffers.Get().(*[writeBytes]byte)
	defer writeBuffers.Put(buf)
	copied, err := io.CopyBuffer(struct{ io.Writer }{s}, from, buf[:])
	return lent + copied, err
}

func (s *socket) carries(p *part) bool { return s.body != nil && s.body.part == p }

// tend wakes whoever can go on with p. It returns the bytes that the server has yet to take, and whether it has answered.
func (s *socket) tend(p *part) (queued int, answered bool) {
	s.control(func(fd int) {
		if !s.carries(p) {
			return
		}
		if queued, answered = queues(fd); answered {
			wakeReaderAt(fd, 1)
		}
		if s.full {
			s.leaveUnsent(fd, math.MaxInt32)
			if ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0); ready == 0 {
				s.leaveUnsent(fd, 1)
			}
		}
	})
	return queued, answered
}

// room is what the kernel lets the socket hold, which grows with the connection's speed.
func (s *socket) room() (bytes int) {
	s.control(func(fd int) { bytes, _ = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF) })
	return bytes
}

// try makes one request that sends p.
func (p *part) try(ctx context.Context, checked bool, request func(context.Context, io.Reader) error) error {
	b := p.body()
	if b.checked = checked; !p.sink.tended {
		return request(ctx, b)
	}
	defer p.carryOn(nil)
	return request(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if secured, ok := got.Conn.(*tls.Conn); ok {
			got.Conn = secured.NetConn()
		}
		s, _ := got.Conn.(*socket)
		p.carryOn(s)
	}}), b)
}

// carryOn moves p to a socket, or to none. Its last may be another part's by now.
func (p *part) carryOn(next *socket) {
	if s := p.socket.Swap(next); s != nil {
		s.control(func(fd int) {
			if s.carries(p) {
				s.body = nil
				s.leaveUnsent(fd, unsentBytes)
				wakeReaderAt(fd, 1)
			}
		})
	}
	if next != nil {
		next.control(func(fd int) {
			next.body = p.latest.Load()
			widen(fd)
			wakeReaderAt(fd, beyondAnyAnswer)
		})
	}
}
