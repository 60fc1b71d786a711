//go:build !linux

package vfs

import "golang.org/x/sys/unix"

// SetDirect does nothing here, where only the reader runs.
func (f *File) SetDirect(bool) {}

func (*Request) submit() bool { return false }

func reap() {}

// NoAccessTime is a flag for OpenFile.
const NoAccessTime = 0

// TryLock is a command of fcntl. Its lock belongs to the process.
const TryLock = unix.F_SETLK
