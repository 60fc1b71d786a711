package mtls

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// awaited returns how long it has been the peer's turn: since this end last sent, or else since the connection was made,
// which includes its time in the kernel's queue. With bytes unread it is this end's turn, so a busy listener blames nobody.
func awaited(conn net.Conn) (d time.Duration) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			unread, _ := unix.IoctlGetInt(int(fd), unix.SIOCINQ)
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && unread == 0 {
				d = time.Duration(info.Last_data_sent) * time.Millisecond
			}
		})
	}
	return d
}
