package store

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"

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

// topDirs are those that Kedge keeps in a store.
var topDirs = []string{"log", "lease", "reserve", "checkpoints"}

// topSigns are the other names there that change what Kedge does, and that a store may lack.
var topSigns = []string{"identity.pem", "legs", "unheard-pins", ".kedge-input", ".kedge-stopped"}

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
	for _, name := range slices.Concat(topDirs, topSigns) {
		if err := ignoreMissing(vfs.CheckOwn(d.path(name), vfs.Shared, aliases...)); err != nil {
			return err
		}
	}
	return nil
}
