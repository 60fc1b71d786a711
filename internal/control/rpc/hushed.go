package rpc

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hushed is a connection whose reads and writes, which never block in the kernel, are hidden from Go's scheduler.
// Otherwise each heartbeat wakes its monitor thread, which costs a node as much again as the heartbeat.
type hushed struct {
	net.Conn
	raw syscall.RawConn
	// The last write began at left. The kernel had the bytes of the last read at arrived, however long the reader then waited for a core.
	left, arrived time.Time

	dry      bool   // reads time out at once, so that TLS gives only what it has already
	spilling bool   // writes do not wait for the kernel to have room
	spilled  []byte // what it had none for
}

func hush(conn net.Conn) (*hushed, error) {
	raw, err := conn.(*net.TCPConn).SyscallConn()
	return &hushed{Conn: conn, raw: raw}, err
}

// Rouse wakes the scheduler's monitor, without which no goroutine is preempted. Call it when a message on a link starts work.
func Rouse() { _, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0) }

func (h *hushed) Read(p []byte) (int, error) {
	if h.dry {
		return 0, os.ErrDeadlineExceeded
	}
	var control struct {
		unix.Cmsghdr
		stamp unix.Timespec
	}
	vector := unix.Iovec{Base: unsafe.SliceData(p), Len: uint64(len(p))}
	n, err := transfer(h.raw.Read, "recvmsg", func(fd uintptr) (n uintptr, errno syscall.Errno) {
		message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control)), Controllen: uint64(unsafe.Sizeof(control))}
		n, _, errno = unix.RawSyscall(unix.SYS_RECVMSG, fd, uintptr(unsafe.Pointer(&message)), 0)
		return n, errno
	})
	if h.arrived = time.Now(); control.Type == unix.SCM_TIMESTAMPNS {
		// The stamp is of the wall clock, and arrived must be of the monotonic one.
		h.arrived = h.arrived.Add(time.Duration(control.stamp.Nano() - h.arrived.UnixNano()))
	}
	if n == 0 && err == nil && len(p) > 0 {
		err = io.EOF
	}
	return n, err
}

// await returns once a read may find something, or would fail.
func (h *hushed) await() {
	woken := false
	_ = h.raw.Read(func(fd uintptr) bool { // the read has the same error
		if woken {
			return true
		}
		woken = true
		var first byte
		_, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(&first)), 1, unix.MSG_PEEK, 0, 0)
		return errno != unix.EAGAIN
	})
}

func (h *hushed) Write(p []byte) (done int, err error) {
	if !h.spilling {
		return h.write(p, h.raw.Write)
	}
	if len(h.spilled) == 0 {
		once := func(try func(uintptr) bool) error { return h.raw.Control(func(fd uintptr) { try(fd) }) }
		if done, err = h.write(p, once); !errors.Is(err, unix.EAGAIN) {
			return done, err
		}
	}
	h.spilled = append(h.spilled, p[done:]...)
	return len(p), nil
}

func (h *hushed) write(p []byte, wait func(func(fd uintptr) bool) error) (done int, err error) {
	for done < len(p) && err == nil {
		var n int
		n, err = transfer(wait, "write", func(fd uintptr) (n uintptr, errno syscall.Errno) {
			h.left = time.Now()
			n, _, errno = unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&p[done])), uintptr(len(p)-done))
			return n, errno
		})
		done += n
	}
	return done, err
}

// transfer makes one call that succeeds or fails, and waits in between as the connection would.
func transfer(wait func(func(fd uintptr) bool) error, name string, call func(fd uintptr) (uintptr, syscall.Errno)) (int, error) {
	var n uintptr
	var errno syscall.Errno
	err := wait(func(fd uintptr) bool {
		n, errno = call(fd)
		return errno != unix.EAGAIN
	})
	if err != nil || errno != 0 {
		return 0, cmp.Or(err, os.NewSyscallError(name, errno))
	}
	return int(n), nil
}
