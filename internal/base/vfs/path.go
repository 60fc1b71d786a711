package vfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// Abs returns a clean, absolute path to the place that the kernel takes path for. It starts from the kernel's working
// directory, not $PWD, and follows any link before a "..", where filepath.Abs would drop both. Other links keep their
// names, so a path with no ".." takes no call to its file system. The place need not exist.
func Abs(path string) (string, error) { return walk(path, false, new(int)) }

// Real is Abs with every link followed, even one whose target does not exist.
func Real(path string) (string, error) { return walk(path, true, new(int)) }

func walk(path string, everyLink bool, followed *int) (at string, err error) {
	if at = "/"; !filepath.IsAbs(path) {
		if at, err = syscall.Getwd(); err != nil {
			return "", os.NewSyscallError("getwd", err)
		}
	}
	for name := range strings.SplitSeq(path, "/") {
		if name == ".." {
			at, err = follow(at, false, followed)
		}
		if at = filepath.Join(at, name); err == nil && everyLink {
			at, err = follow(at, true, followed)
		}
		if err != nil {
			return "", err
		}
	}
	return at, nil
}

// follow replaces the last name of a clean, absolute path for as long as that is a link.
func follow(path string, everyLink bool, followed *int) (string, error) {
	for {
		target, err := os.Readlink(path)
		if errors.Is(err, syscall.EINVAL) || errors.Is(err, fs.ErrNotExist) {
			return path, nil
		} else if err != nil {
			return "", err
		}
		if *followed++; *followed > maxLinks {
			return "", &fs.PathError{Op: "follow", Path: path, Err: syscall.ELOOP}
		}
		if !filepath.IsAbs(target) {
			target = filepath.Dir(path) + "/" + target
		}
		if path, err = walk(target, everyLink, followed); err != nil {
			return "", err
		}
	}
}
