package mtls

import (
	"net"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// Unpace moves a connection from BBR to Reno, which every user may choose. BBR sends each packet from a timer's
// interrupt, which costs more than the cipher and lands on the ranks' cores. A site's other choices stay.
func Unpace(conn net.Conn) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if name, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION); strings.HasPrefix(name, "bbr") {
				_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
			}
		})
	}
}
