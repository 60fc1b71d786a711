package rehearse

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Which file a job's system call would change. The job could swap the file after this look, so it guards only against mistakes.

// change says which of a call's arguments name its file.
type change struct {
	dir, path int
	flags     int  // 0 if it has none
	ofLink    bool // it never follows one
}

const none = -1

// convention is one of the ways in which this machine's programs call the kernel.
type convention struct {
	arch    uint32
	changes map[uint32]change // the calls that set a file's mode, owner, times or attributes, by number
}

// call is a system call at which a thread has stopped.
type call struct {
	thread int
	how    change
	args   [6]uint64
}

// ownEntries begins the paths that mean something else in each process.
var ownEntries = regexp.MustCompile(`^/(?:proc/(?:thread-)?self/|dev/(fd/))`)

// open returns an O_PATH descriptor of the file.
func (c *call) open() (fd int, err error) {
	how, process := c.how, fmt.Sprintf("/proc/%d/", c.thread)
	dir, path, flags := process+"cwd", "", unix.O_PATH|unix.O_CLOEXEC
	if how.dir != none && int32(c.args[how.dir]) != unix.AT_FDCWD {
		dir = fmt.Sprint(process, "fd/", int32(c.args[how.dir]))
	}
	if how.path != none && c.args[how.path] != 0 {
		if path, err = c.text(c.args[how.path]); err != nil {
			return -1, err
		}
	}
	if path == "" {
		return unix.Open(dir, flags, 0)
	} else if how.ofLink || how.flags != 0 && c.args[how.flags]&unix.AT_SYMLINK_NOFOLLOW != 0 {
		flags |= unix.O_NOFOLLOW
	}
	if !filepath.IsAbs(path) {
		path = dir + "/" + path
	}
	return unix.Open(ownEntries.ReplaceAllString(path, process+"$1"), flags, 0)
}

// text reads a string of the caller's. The read ends early where its memory does.
func (c *call) text(address uint64) (string, error) {
	text := make([]byte, unix.PathMax)
	n, err := unix.ProcessVMReadv(c.thread, []unix.Iovec{{Base: unsafe.SliceData(text), Len: unix.PathMax}}, []unix.RemoteIovec{{Base: uintptr(address), Len: len(text)}}, 0)
	text, _, _ = bytes.Cut(text[:max(n, 0)], []byte{0})
	return string(text), err
}

// check fails as a read-only mount would, unless the file is in one of some directories, or in none at all.
func (c *call) check(writable []string) error {
	fd, err := c.open()
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	var stat unix.Stat_t
	path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", fd))
	if err = errors.Join(err, unix.Fstat(fd, &stat)); err != nil {
		return err
	}
	holds := func(dir string) bool { return strings.HasPrefix(path+"/", dir+"/") }
	if stat.Nlink > 0 && filepath.IsAbs(path) && !slices.ContainsFunc(writable, holds) {
		return unix.EROFS
	}
	return nil
}
