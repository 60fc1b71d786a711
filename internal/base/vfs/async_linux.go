package vfs

import (
	"io"
	"os"
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel's own asynchronous I/O, as in io_submit(2). Unlike io_uring, sites do not switch it off.
// A request that ends wakes no thread, so it takes no core from a rank until somebody asks after it.
type (
	iocb struct {
		data          uint64
		_             uint64
		opcode, _     uint16
		fd            uint32
		buffer, bytes uint64
		offset        int64
		_, _          uint64
	}
	ioEvent struct {
		data, _   uint64
		result, _ int64
	}
)

var kernel = struct {
	sync.Mutex
	last     uint64
	requests map[uint64]*Request
}{requests: map[uint64]*Request{}}

// queue is 0 if the system has none left to give. What a process asks for counts against a limit for
// the whole machine, and the kernel allots at least twice as much.
var queue = sync.OnceValue(func() (id uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_IO_SETUP, uintptr(16+2*runtime.NumCPU()), uintptr(unsafe.Pointer(&id)), 0)
	return id
})

// submit reports whether the kernel has taken the request.
func (r *Request) submit() bool {
	id := queue()
	kernel.Lock()
	kernel.last++
	block := &iocb{data: kernel.last, buffer: uint64(uintptr(unsafe.Pointer(&r.data[0]))), bytes: uint64(len(r.data)), offset: r.offset}
	kernel.requests[block.data] = r
	kernel.Unlock()
	if r.write {
		block.opcode = 1
	}
	errno := unix.EBADF
	if conn, err := r.file.SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) {
			block.fd = uint32(fd)
			_, _, errno = unix.Syscall(unix.SYS_IO_SUBMIT, id, 1, uintptr(unsafe.Pointer(&block)))
		})
	}
	if errno != 0 {
		kernel.Lock()
		defer kernel.Unlock()
		delete(kernel.requests, block.data)
	}
	return errno == 0
}

// reap notes the requests that have ended. With none under way it makes no system call, which would wake Go's monitor.
func reap() {
	kernel.Lock()
	idle := len(kernel.requests) == 0
	kernel.Unlock()
	if idle {
		return
	}
	var events [64]ioEvent
	for {
		n, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, queue(), 0, uintptr(len(events)),
			uintptr(unsafe.Pointer(&events)), uintptr(unsafe.Pointer(&unix.Timespec{})), 0)
		if errno != 0 {
			return
		}
		for _, e := range events[:n] {
			kernel.Lock()
			r := kernel.requests[e.data]
			delete(kernel.requests, e.data)
			kernel.Unlock()
			r.end(r.failure(e.result))
		}
		if int(n) < len(events) {
			return
		}
	}
}

func (r *Request) failure(result int64) error {
	op := "read"
	if r.write {
		op = "write"
	}
	switch {
	case result < 0:
		return &os.PathError{Op: op, Path: r.file.Name(), Err: unix.Errno(-result)}
	case int(result) == len(r.data):
		return nil
	case r.write: // as when the room ends within it
		return &os.PathError{Op: op, Path: r.file.Name(), Err: unix.ENOSPC}
	}
	return io.EOF
}
