package vfs

import (
	"cmp"
	"io/fs"

	"golang.org/x/sys/unix"
)

// MountOf tells mounts apart. Before Linux 5.8 it misses a bind mount from the same device.
func MountOf(path string) (uint64, error) {
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_MNT_ID, &stat); err != nil {
		return 0, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return cmp.Or(stat.Mnt_id, unix.Mkdev(stat.Dev_major, stat.Dev_minor)), nil
}
