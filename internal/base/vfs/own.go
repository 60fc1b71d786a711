package vfs

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"halyard.example/kedge/internal/base/errcode"
)

// Privacy is how far other users must be kept from a file or directory.
type Privacy int

const (
	// Shared is for a place that the user names. It may be the administrator's, and others may read it. They may
	// add their own names to a directory too, so whatever Kedge keeps in there has to be checked in its turn.
	Shared Privacy = iota
	// Private is for a secret, or a directory that Kedge names. It is the user's, no link, and closed to all others.
	Private
)

// maxLinks is the kernel's limit for one path.
const maxLinks = 40

// CheckOwn is called for everything that Kedge takes over by its name, since another user may have made that name
// first. It fails with errcode.Denied if one could have, or could change the contents. A directory of the user's in
// which others can write gets the sticky bit. Aliases are IDs that the file system gives this user's files.
func CheckOwn(path string, privacy Privacy, aliases ...int) error {
	path, err := Abs(path)
	if err != nil {
		return err
	}
	own := append([]int{os.Geteuid()}, aliases...)
	trusted := append([]int{0}, own...)
	if proc, err := os.Stat("/proc"); err == nil {
		trusted = append(trusted, Owner(proc)) // the administrator, as a user namespace shows them; a container's / may be the user's
	}
	if err := checkWay(path, trusted, maxLinks); err != nil {
		return err
	}
	stat, owners := os.Stat, trusted
	if privacy == Private {
		stat, owners = os.Lstat, own
	}
	info, err := stat(path)
	if err != nil {
		return err
	}
	mode := info.Mode()
	switch {
	case !slices.Contains(owners, Owner(info)):
		return foreign(path, info)
	case mode.Type() == fs.ModeSymlink:
		return errcode.New(errcode.Denied, "%s is a symbolic link, where Kedge keeps a directory of its own: remove it", path)
	case privacy == Private && mode&0o077 != 0 && info.IsDir():
		return errcode.New(errcode.Denied, "other users can get at %s: remove whatever in it is not yours, and run `chmod 700 %[1]s`", path)
	case privacy == Private && mode&0o077 != 0 && reachable(filepath.Dir(path)):
		return errcode.New(errcode.Denied, "other users can read %s, which lets them read and control this job: run `chmod 600 %[1]s`", path)
	case privacy == Private, mode&0o022 == 0, mode&fs.ModeSticky != 0, !reachable(filepath.Dir(path)):
	case info.IsDir() && os.Chmod(path, mode|fs.ModeSticky) == nil:
	case mode&0o002 != 0:
		return errcode.New(errcode.Denied, "any user can change %s, and so control this job: have its owner run `chmod o-w %[1]s`, or choose another place", path)
	}
	return nil
}

// checkWay refuses a path that leads through a name which a stranger has taken in a directory that is open to all.
// Other directories of other users, such as a project's, were given to them, and the user has chosen to work there.
func checkWay(path string, trusted []int, links int) error {
	// Paths are not cleaned here, since a ".." after a link is the kernel's to resolve.
	path = strings.TrimRight(path, "/")
	parent, name := filepath.Split(path)
	if path == "" {
		return nil
	} else if links == 0 {
		return &fs.PathError{Op: "check", Path: path, Err: syscall.ELOOP}
	}
	if err := checkWay(parent, trusted, links); err != nil || name == "." || name == ".." {
		return err
	}
	above, err := os.Stat(parent)
	if err != nil {
		return err
	}
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	if above.Mode()&0o002 != 0 && !slices.Contains(trusted, Owner(info)) {
		return foreign(path, info)
	} else if info.Mode().Type() != fs.ModeSymlink {
		return nil
	}
	target, err := os.Readlink(path)
	if err != nil {
		return err
	} else if !filepath.IsAbs(target) {
		target = parent + target
	}
	return checkWay(target, trusted, links-1)
}

func foreign(path string, info fs.FileInfo) error {
	return errcode.New(errcode.Denied, "%s belongs to user %d, who could read and control this job: run as that user, work on a copy (cp -r), or choose another place", path, Owner(info))
}

// reachable reports whether other users may be able to enter dir.
func reachable(dir string) bool {
	if real, err := filepath.EvalSymlinks(dir); err == nil {
		dir = real
	}
	if info, err := os.Stat(dir); err == nil && info.Mode()&0o011 == 0 {
		return false
	}
	return dir == filepath.Dir(dir) || reachable(filepath.Dir(dir))
}

// Owner returns the ID of the user whose file it is.
func Owner(info fs.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Uid) }

// MakeOwnDir is MakeDir for a directory that only the user may enter, and then CheckOwn.
func MakeOwnDir(dir string, privacy Privacy) error {
	if err := MakeDir(dir, 0o700); err != nil {
		return err
	}
	return CheckOwn(dir, privacy)
}
