package rpc

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Muffle keeps short messages from waking the receiver, until it is called with false. The end of the connection still wakes it.
func (l *Link) Muffle(on bool) {
	mark := int32(1)
	if on {
		mark = usualSize
	}
	// A closed link fails by itself. The call is raw, so that Go's monitor sleeps on.
	_ = l.raw.raw.Control(func(fd uintptr) {
		_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, uintptr(unsafe.Pointer(&mark)), unsafe.Sizeof(mark), 0)
	})
}

// Arrived returns when the kernel had the last message. Only the receiver may call it.
func (l *Link) Arrived() time.Time { return l.raw.arrived }
