package store

import (
	"sync"

	"golang.org/x/sys/unix"
)

// wideBytes is what a socket needs to hold a whole part, with the kernel's own share. Linux grants twice what it is asked for.
const wideBytes = 8 << 20

// mayWiden tries a socket of its own, since one that was granted less could no longer grow by itself. The limit is net.core.wmem_max.
var mayWiden = sync.OnceValue(func() bool {
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, wideBytes/2)
	granted, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF)
	return granted >= wideBytes
})

func widen(fd int) {
	if mayWiden() {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, wideBytes/2)
	}
}

// queues returns the bytes that the peer has yet to take, and whether there are any to read.
func queues(fd int) (unacknowledged int, readable bool) {
	unacknowledged, _ = unix.IoctlGetInt(fd, unix.SIOCOUTQ)
	waiting, err := unix.IoctlGetInt(fd, unix.SIOCINQ)
	return unacknowledged, waiting > 0 || err != nil
}
