package vfs

import "golang.org/x/sys/unix"

// SetDirect switches direct I/O, which bypasses the page cache and needs aligned
// buffers, offsets and lengths. A file system that refuses goes on using its cache.
func (f *File) SetDirect(on bool) {
	flags := 0
	if on {
		flags = unix.O_DIRECT
	}
	if conn, err := f.SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) {
			if old, err := unix.FcntlInt(fd, unix.F_GETFL, 0); err == nil {
				_, _ = unix.FcntlInt(fd, unix.F_SETFL, old&NoAccessTime|flags)
			}
		})
	}
}

// NoAccessTime is a flag for OpenFile.
const NoAccessTime = unix.O_NOATIME

// TryLock is a command of fcntl. Its lock belongs to the open file.
const TryLock = unix.F_OFD_SETLK
