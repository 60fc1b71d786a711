//go:build !linux

package vfs

// SetDirect does nothing here, where only the reader runs.
func (f *File) SetDirect(bool) {}

func (*Request) submit() bool { return false }

func reap() {}

// NoAccessTime is a flag for OpenFile.
const NoAccessTime = 0
