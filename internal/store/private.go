package store

import (
	"context"
	"net/http"
	"os"
	"path/filepath"

	"halyard.example/kedge/internal/base/errcode"
)

// CheckPrivate fails if another user owns key or can get at it. A served store's
// secret does not guard its directory, so there the server looks.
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
		path, err := filepath.EvalSymlinks(d.path(key))
		if err != nil {
			return err
		}
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		if owner := ownerOf(info); owner != os.Geteuid() && owner != d.writer() {
			return errcode.New(errcode.Denied, "%s belongs to user %d, who could read and control this job: run as that user, or on a copy of the store (cp -r)", path, owner)
		}
		if info.Mode()&0o077 != 0 && reachable(filepath.Dir(path)) {
			return errcode.New(errcode.Denied, "other users can read %s, which lets them read and control this job: run `chmod 600 %[1]s`", path)
		}
		return nil
	})
}

// reachable reports whether other users may be able to enter dir.
func reachable(dir string) bool {
	if info, err := os.Stat(dir); err == nil && info.Mode()&0o011 == 0 {
		return false
	}
	return dir == filepath.Dir(dir) || reachable(filepath.Dir(dir))
}
