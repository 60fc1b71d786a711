package vfs

import (
	"os"

	"golang.org/x/sys/unix"
)

// RenameNew is Rename, except that it fails if the new name is taken. A file system that cannot do that gives EINVAL.
func RenameNew(from, to string) error {
	if err := unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, to, unix.RENAME_NOREPLACE); err != nil {
		return &os.LinkError{Op: "rename", Old: from, New: to, Err: err}
	}
	return report(Op{Verb: Renamed, Path: to}, nil)
}
