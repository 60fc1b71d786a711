package store

import (
	"cmp"
	"context"
	"io/fs"
	"os"
	"path/filepath"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
)

func (d *directory) CheckClosed(ctx context.Context, key string) error {
	return d.asOwner(ctx, key, d.checkClosed)
}

func (d *directory) CheckPrivate(ctx context.Context, key string) error {
	return d.asOwner(ctx, key, d.checkOwn)
}

// asOwner runs a check, and if that fails, again for the user who gets this one's files.
func (d *directory) asOwner(ctx context.Context, key string, check func(key string, aliases ...int) error) error {
	if err := checkKey(key); err != nil {
		return err
	}
	return d.do(ctx, func() error {
		err := check(key)
		if errcode.CodeOf(err) == errcode.Denied {
			err = check(key, d.writer())
		}
		return err
	})
}

func (d *directory) checkClosed(key string, aliases ...int) error {
	path, err := filepath.EvalSymlinks(d.path(key))
	if err != nil {
		return err
	}
	return vfs.CheckOwn(path, vfs.Private, aliases...)
}

func (d *directory) checkOwn(key string, aliases ...int) error {
	if err := cmp.Or(d.checkClosed(key, aliases...), vfs.CheckOwn(d.root, vfs.Shared, aliases...)); err != nil {
		return err
	}
	root, err := os.Stat(d.root)
	if err != nil {
		return err
	}
	for _, name := range topDirs {
		if root.Mode()&0o022 != 0 {
			_ = os.Mkdir(d.path(name), 0o700) // before another user does; it exists, or nobody can write here
		}
	}
	return d.checkNames(aliases...)
}

// checkNames refuses whatever a stranger has under one of Kedge's names at the top.
func (d *directory) checkNames(aliases ...int) error {
	entries, err := os.ReadDir(d.root)
	for _, entry := range entries {
		if err == nil && IsOwn(entry.Name()) {
			err = ignoreMissing(vfs.CheckOwn(d.path(entry.Name()), vfs.Shared, aliases...))
		}
	}
	return err
}

// checkAuthor refuses an open file that a stranger has put under one of Kedge's names, as one can at any time if the top is open to a group.
// Whoever owns the log owns the store.
func (d *directory) checkAuthor(key string, file fs.FileInfo) error {
	author := vfs.Owner(file)
	if author == os.Geteuid() || author == 0 || !IsOwn(key) {
		return nil
	}
	log, err := os.Stat(d.path("log"))
	if err != nil || author == vfs.Owner(log) {
		return ignoreMissing(err)
	}
	return errcode.New(errcode.Denied, "%s belongs to user %d, and the store to user %d, so it is not believed: remove it, or give the whole store one owner", d.path(key), author, vfs.Owner(log))
}
