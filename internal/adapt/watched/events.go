package watched

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// events is a queue of inotify's, or of fanotify's, which drain cannot read.
type events struct{ *os.File }

func newEvents() (events, error) {
	fd, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return events{}, fmt.Errorf("watch files: %w; see fs.inotify.max_user_instances", err)
	}
	return events{os.NewFile(uintptr(fd), "inotify")}, nil
}

// control does nothing once the queue is closed.
func (e events) control(do func(fd int)) {
	if conn, err := e.SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) { do(int(fd)) })
	}
}

// watch returns the number that the path's events have.
func (e events) watch(path string, mask uint32) (number int, err error) {
	e.control(func(fd int) { number, err = unix.InotifyAddWatch(fd, path, mask) })
	if err != nil {
		return 0, fmt.Errorf("watch %s: %w; see fs.inotify.max_user_watches", path, err)
	}
	return number, nil
}

// await returns true once there is an event, and false once the queue is closed.
func (e events) await() bool {
	conn, err := e.SyscallConn()
	return err == nil && conn.Read(func(fd uintptr) bool {
		queued, _ := unix.IoctlGetInt(int(fd), unix.TIOCINQ)
		return queued > 0
	}) == nil
}

// drain visits all events so far.
func (e events) drain(visit func(number int, mask uint32, name string)) {
	var buffer [4096]byte
	for n := 1; n > 0; {
		n = 0
		e.control(func(fd int) { n, _ = unix.Read(fd, buffer[:]) }) // it fails when the queue is empty
		for rest := buffer[:max(n, 0)]; len(rest) > 0; {
			mask, length := binary.NativeEndian.Uint32(rest[4:]), binary.NativeEndian.Uint32(rest[12:])
			visit(int(binary.NativeEndian.Uint32(rest)), mask, string(bytes.TrimRight(rest[unix.SizeofInotifyEvent:][:length], "\x00")))
			rest = rest[unix.SizeofInotifyEvent+length:]
		}
	}
}
