//go:build linux

package medium

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/vfs"
)

// Site is where a file lies, in terms that another machine can use to find out whether it has the same file system.
type Site struct {
	Mount uint64 // tells this kernel's mount of the file system from every other
	Path  string // from the mount point
	Stay  uint64 // changes with a reboot, with a new mount, and if the directory is made anew

	mountPoint string
	device     uint64
}

// SiteOf returns the site of a file in dir, which must exist.
func SiteOf(dir, name string) (site Site, err error) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return site, err
	}
	if dir, err = vfs.Abs(dir); err != nil {
		return site, err
	}
	if dir, err = filepath.EvalSymlinks(dir); err != nil {
		return site, err
	}
	var stat unix.Stat_t
	if err := unix.Stat(dir, &stat); err != nil {
		return site, &os.PathError{Op: "stat", Path: dir, Err: err}
	}
	site = Site{Mount: xxh3.Hash(fmt.Append(boot, stat.Dev)), mountPoint: filepath.Join("/", unescape(mountAbove(dir).MountPoint)), device: stat.Dev}
	var made unix.Statx_t // what a kernel or a file system cannot tell stays 0
	_ = unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_BTIME|unix.STATX_MNT_ID|unix.STATX_MNT_ID_UNIQUE, &made)
	site.Stay = xxh3.Hash(fmt.Append(nil, site.Mount, made.Mnt_id, stat.Ino, made.Btime))
	site.Path, err = filepath.Rel(site.mountPoint, filepath.Join(dir, name))
	return site, err
}

// Shows reports whether the file system of s has another mount's file, known by contents that no other file has. That proves
// the two to be one file system, of whatever kind.
func (s Site) Shows(otherPath string, contents []byte) bool {
	path := filepath.Join(s.mountPoint, otherPath)
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil || stat.Dev != s.device {
		return false
	}
	found, err := os.ReadFile(path)
	return err == nil && bytes.Equal(found, contents)
}
