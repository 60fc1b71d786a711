package store

import "golang.org/x/sys/unix"

// queues returns the bytes that the peer has yet to take, and whether there are any to read.
func queues(fd int) (unacknowledged int, readable bool) {
	unacknowledged, _ = unix.IoctlGetInt(fd, unix.SIOCOUTQ)
	waiting, err := unix.IoctlGetInt(fd, unix.SIOCINQ)
	return unacknowledged, waiting > 0 || err != nil
}
