package rpc

import (
	"context"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// lowDelay is the type of service that Linux's default queue sends first.
const lowDelay = 0x10

// expedite helps a control connection across a link that copies have filled: its packets
// go first, and one that is lost is sent again without TCP's doubling wait. The kernel notes
// when each arrives. A kernel that lacks an option only makes the connection as slow as any other.
func expedite(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_TOS, lowDelay)
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
	})
}

// Dial opens a connection for control traffic.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	return (&net.Dialer{Control: expedite}).DialContext(ctx, "tcp", address)
}

// Expedite sets up a TCP listener for control connections, which inherit its options.
func Expedite(listener net.Listener) error {
	tcp, ok := listener.(*net.TCPListener)
	if !ok {
		return nil
	}
	conn, err := tcp.SyscallConn()
	if err != nil {
		return err
	}
	return expedite("", "", conn)
}

// Bound has the kernel end the link when bytes that were sent on it go unacknowledged for that long.
// A new connection is then free of this one's back-off.
func (l *Link) Bound(limit time.Duration) error {
	return l.raw.raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds())) // as in expedite
	})
}

// Unacknowledged reports whether bytes are on their way, and the other end's kernel has sent no acknowledgment at all for that long.
func (l *Link) Unacknowledged(d time.Duration) (is bool) {
	_ = l.raw.raw.Control(func(fd uintptr) { // a link that has ended owes nothing
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		is = err == nil && info.State == unix.BPF_TCP_ESTABLISHED && info.Unacked > 0 && int64(info.Last_ack_recv) >= d.Milliseconds()
	})
	return is
}

// Doze is for a link that will long be silent. The kernel's usual probes, every 15 s, would interrupt each node off the beat.
func (l *Link) Doze() {
	_ = l.raw.raw.Control(func(fd uintptr) {
		const seconds = 600
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, seconds) // as in expedite
	})
}
