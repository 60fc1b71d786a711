package vfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Sync syncs a file's bytes, or the names in a directory. The latter is enough
// on a node's own disk. Where the file system may be shared, use SyncName.
func Sync(path string) error {
	f, err := Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// SyncName makes the name of a regular file durable, and those of its directories
// below top. Another writer may have made one of them and not yet synced it.
func SyncName(path, top string) error {
	// A file that has been deleted or replaced since has no name to keep. NFS calls it stale.
	if err := syncInode(path); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ESTALE) {
		return err
	}
	for top = filepath.Clean(top); path != top && path != filepath.Dir(path); {
		path = filepath.Dir(path)
		if err := Sync(path); err != nil {
			return err
		}
	}
	return nil
}

// syncInode is for Lustre. From 2.16 on, its client ignores a sync of a directory,
// and tells the metadata server only of a file's first sync, or the first after a
// change of its attributes. That server commits in order, so such a sync also
// commits every earlier change of a name. See journal/power-cuts.md.
func syncInode(path string) error {
	f, err := Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if err := f.Chmod(info.Mode()); err != nil {
		return err
	}
	return f.Sync()
}

// MakeDir makes dir and its missing parents, and syncs the name of each as Sync does.
func MakeDir(dir string, mode fs.FileMode) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(dir))
	if err := MakeDir(parent, mode); err != nil {
		return err
	}
	if err := report(Op{Verb: Created, Path: dir}, os.MkdirAll(dir, mode)); err != nil {
		return err
	}
	Restrict(dir, mode)
	return Sync(parent)
}

// Restrict closes a new file or directory to other users, if it was made with a mode that should have. An ACL
// that it inherits can grant what the mode does not. Where that cannot be undone and matters, CheckOwn says so.
func Restrict(path string, mode fs.FileMode) {
	const others = 0o077
	if info, err := os.Lstat(path); err == nil && mode&others == 0 && info.Mode()&others != 0 && info.Mode().Type() != fs.ModeSymlink {
		_ = os.Chmod(path, info.Mode()&^others)
	}
}
