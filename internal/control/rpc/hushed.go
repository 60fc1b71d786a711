package rpc

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hushed is a connection whose reads and writes, which never block in the kernel, are hidden from Go's scheduler.
// Otherwise each heartbeat wakes its monitor thread, which costs a node as much again as the heartbeat.
type hushed struct {
	net.Conn
	raw syscall.RawConn
}

func hush(conn net.Conn) (net.Conn, error) {
	raw, err := conn.(*net.TCPConn).SyscallConn()
	return hushed{conn, raw}, err
}

// Rouse wakes the scheduler's monitor, without which no goroutine is preempted. Call it when a message on a link starts work.
func Rouse() { _, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0) }

func (h hushed) Read(p []byte) (int, error) {
	n, err := transfer(h.raw.Read, "read", unix.SYS_READ, p)
	if n == 0 && err == nil && len(p) > 0 {
		err = io.EOF
	}
	return n, err
}

func (h hushed) Write(p []byte) (done int, err error) {
	for done < len(p) && err == nil {
		var n int
		n, err = transfer(h.raw.Write, "write", unix.SYS_WRITE, p[done:])
		done += n
	}
	return done, err
}

// transfer makes one call that succeeds or fails, and waits in between as the connection would.
func transfer(wait func(func(fd uintptr) bool) error, name string, call uintptr, p []byte) (int, error) {
	var n uintptr
	var errno syscall.Errno
	err := wait(func(fd uintptr) bool {
		n, _, errno = unix.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
		return errno != unix.EAGAIN
	})
	if err != nil {
		return 0, err
	} else if errno != 0 {
		return 0, os.NewSyscallError(name, errno)
	}
	return int(n), nil
}
