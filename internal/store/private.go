package store

import (
	"cmp"
	"context"
	"net/http"
	"os"
	"path/filepath"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
)

// CheckPrivate fails if another user owns key or can get at it, or could change the rest of the
// store. A served store's secret does not guard its directory, so there the server looks.
func CheckPrivate(ctx context.Context, s Store, key string) error {
	checker, ok := s.(interface {
		checkPrivate(ctx context.Context, key string) error
	})
	if !ok {
		return errcode.New(errcode.Denied, "a store of type %T cannot show who may read %s", s, key)
	}
	return checker.checkPrivate(ctx, key)
}

func (c *client) checkPrivate(ctx context.Context, key string) error {
	_, err := c.fetch(ctx, http.MethodGet, "private", key, nil)
	return err
}

func (s *striped) checkPrivate(ctx context.Context, key string) error {
	c, err := s.holder(ctx, key)
	if err != nil {
		return err
	}
	return c.checkPrivate(ctx, key)
}

func (d *directory) checkPrivate(ctx context.Context, key string) error {
	if err := checkKey(key); err != nil {
		return err
	}
	return d.do(ctx, func() error {
		err := d.checkOwn(key)
		if errcode.CodeOf(err) == errcode.Denied {
			err = d.checkOwn(key, d.writer())
		}
		return err
	})
}

// topDirs are those that Kedge keeps in a store.
var topDirs = []string{"log", "lease", "reserve", "checkpoints"}

func (d *directory) checkOwn(key string, aliases ...int) error {
	path, err := filepath.EvalSymlinks(d.path(key))
	if err != nil {
		return err
	}
	if err := cmp.Or(vfs.CheckOwn(path, vfs.Private, aliases...), vfs.CheckOwn(d.root, vfs.Shared, aliases...)); err != nil {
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
		if err := ignoreMissing(vfs.CheckOwn(d.path(name), vfs.Shared, aliases...)); err != nil {
			return err
		}
	}
	return nil
}
