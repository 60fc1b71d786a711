// Package rights makes a file or directory beside the user's, open to nobody whom its source was closed to.
// It is private and exclusive at first, and then gets its source's group, mode and ACL. Rights that cannot be carried over are dropped.
package rights

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// The modes of what is not yet whole, and of a directory whose source is unknown.
const (
	PrivateFile = 0o600
	PrivateDir  = 0o700
)

const accessACL, defaultACL = "system.posix_acl_access", "system.posix_acl_default"

// Holders says whom a file's mode speaks of. It is stored in checkpoints. A nil one is unknown.
type Holders struct {
	Reader  int    `json:"reader"` // the user who noted this. The numbers may mean other people to another, as after an import.
	Group   int    `json:"group"`
	ACL     []byte `json:"acl,omitempty"`
	Default []byte `json:"default_acl,omitempty"`
}

// Of returns the holders of the file or directory that info describes.
func Of(path string, info fs.FileInfo) (h *Holders, err error) {
	h = &Holders{Reader: os.Geteuid(), Group: int(info.Sys().(*syscall.Stat_t).Gid)}
	if h.ACL, err = readACL(path, accessACL); err == nil && info.IsDir() {
		h.Default, err = readACL(path, defaultACL)
	}
	return h, err
}

// Like returns the holders of the user's own file at path, if that has the given mode. They stand in for those that a checkpoint lacks.
func Like(path string, mode fs.FileMode) *Holders {
	if info, err := os.Lstat(path); err == nil && info.Mode() == mode && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid() {
		if h, err := Of(path, info); err == nil {
			return h
		}
	}
	return nil
}

func hasNone(err error) bool { return errors.Is(err, unix.ENODATA) || errors.Is(err, unix.ENOTSUP) }

func readACL(path, name string) (acl []byte, err error) {
	size, err := unix.Getxattr(path, name, nil)
	if err == nil && size > 0 {
		acl = make([]byte, size)
		size, err = unix.Getxattr(path, name, acl)
	}
	if hasNone(err) {
		return nil, nil
	} else if err != nil {
		return nil, &fs.PathError{Op: "read the ACL of", Path: path, Err: err}
	}
	return acl[:size], nil
}

// Create makes a private file that did not exist, and private directories on the way to it.
func Create(root *os.Root, name string) (*os.File, error) {
	if err := root.MkdirAll(filepath.Dir(name), PrivateDir); err != nil {
		return nil, err
	}
	return root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, PrivateFile)
}

// Grant gives a private file or directory its source's rights. A program does not get its setuid bit back.
func Grant(root *os.Root, name string, mode fs.FileMode, h *Holders) error {
	f, err := root.Open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	// What it has inherited would come into force with the mode.
	fd := int(f.Fd())
	for _, inherited := range []string{accessACL, defaultACL} {
		if size, _ := unix.Fgetxattr(fd, inherited, nil); size > 0 && unix.Fremovexattr(fd, inherited) != nil {
			return f.Chmod(mode & PrivateDir)
		}
	}
	mode &= fs.ModePerm | fs.ModeSetgid | fs.ModeSticky
	dropped := fs.ModeSetgid
	if info, err := f.Stat(); err == nil {
		dropped &^= info.Mode() // a directory that has inherited it keeps later files in its parent's group
	}
	carried := h != nil && h.Reader == os.Geteuid() && f.Chown(-1, h.Group) == nil
	if carried && h.Default != nil {
		_ = unix.Fsetxattr(fd, defaultACL, h.Default, 0) // without it, the umask decides
	}
	if h != nil && h.ACL != nil && (!carried || unix.Fsetxattr(fd, accessACL, h.ACL, 0) != nil) {
		mode &^= dropped | 0o077 // an ACL can shut anybody out
	} else if !carried {
		common := mode >> 3 & mode & 0o007 // members of the group may now be among the others, and the reverse
		mode = mode&^(dropped|0o077) | common<<3 | common
	}
	return f.Chmod(mode)
}
