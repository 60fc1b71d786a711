package mtls

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// sinceSent returns how long ago this end last sent, or else the connection was made, which includes its time in the kernel's queue.
func sinceSent(conn net.Conn) (d time.Duration, unread bool) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return 0, false
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			bytes, _ := unix.IoctlGetInt(int(fd), unix.SIOCINQ)
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				d, unread = time.Duration(info.Last_data_sent)*time.Millisecond, bytes > 0
			}
		})
	}
	return d, unread
}
