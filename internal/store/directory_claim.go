package store

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/medium"
	"halyard.example/kedge/internal/base/vfs"
)

// claim gives a file a name that none has. Of two nodes that try at once, one fails with fs.ErrExist.
func claim(_ context.Context, from, to string) error {
	unlinked := link(from, to)
	if !isUnsupported(unlinked) || !renamesExclusively(filepath.Dir(to)) {
		return unlinked
	}
	err := vfs.RenameNew(from, to)
	switch {
	case errors.Is(err, syscall.EINVAL), errors.Is(err, errors.ErrUnsupported):
		return unlinked
	case errors.Is(err, fs.ErrExist):
		return &fs.PathError{Op: "create", Path: to, Err: fs.ErrExist}
	}
	return err
}

// renamesExclusively reports whether a file system's success with RENAME_NOREPLACE can be believed. The kernel's own refuse the flag
// if their servers cannot honour it. One in user space may ignore it, and no trial on one node would show that, since the kernel
// there refuses a name that it knows to be taken. So only those count whose source has been read. See journal/stores-without-links.md.
func renamesExclusively(dir string) bool {
	real, _ := filepath.EvalSymlinks(dir) // without it, the rename fails anyway
	kind := medium.Type(real)
	inKernel := kind != "" && !strings.HasPrefix(kind, "fuse") && kind != "virtiofs"
	return inKernel || kind == medium.DAOS
}

// link is an exclusive rename, which few shared file systems offer in any other form.
func link(from, to string) error {
	err := vfs.Link(from, to)
	if errors.Is(err, fs.ErrExist) {
		// NFS reports this of our own link if it had to send the request twice.
		a, errA := os.Stat(from)
		b, errB := os.Stat(to)
		if errA != nil || errB != nil || !os.SameFile(a, b) {
			return &fs.PathError{Op: "create", Path: to, Err: fs.ErrExist}
		}
		return nil
	}
	// A BeeGFS client can be set to do this, and the link would lead nowhere once the temporary name is gone.
	if _, notSymbolic := os.Readlink(to); err == nil && notSymbolic == nil {
		return errors.Join(errcode.New(errcode.Invalid, "asked for a hard link, the file system made a symbolic link at %s: "+
			"on BeeGFS, have sysCreateHardlinksAsSymlinks turned off; otherwise %s", to, useAnother), vfs.Remove(to))
	}
	return err
}
