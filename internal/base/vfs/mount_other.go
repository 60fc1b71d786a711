//go:build !linux

package vfs

import "golang.org/x/sys/unix"

// MountOf tells mounts apart by their devices.
func MountOf(path string) (uint64, error) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	return uint64(stat.Dev), err
}
