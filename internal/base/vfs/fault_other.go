//go:build !linux

package vfs

import "syscall"

var mediumErrors = []error{syscall.EIO, syscall.EBADMSG}
