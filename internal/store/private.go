package store

import (
	"context"
	"os"
	"path/filepath"
	"syscall"

	"halyard.example/kedge/internal/base/fault"
)

// CheckPrivate fails if another user owns key or can get at it. A served store has its secret instead.
func CheckPrivate(ctx context.Context, s Store, key string) error {
	d, ok := s.(*directory)
	if !ok {
		return nil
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
		// NFS may give root's own files to another user.
		if owner, user := int(info.Sys().(*syscall.Stat_t).Uid), os.Geteuid(); owner != user && user != 0 {
			return fault.New(fault.Denied, "%s belongs to user %d, who could read and control this job: run as that user, or on a copy of the store (cp -r)", path, owner)
		}
		if info.Mode()&0o077 != 0 && reachable(filepath.Dir(path)) {
			return fault.New(fault.Denied, "other users can read %s, which lets them read and control this job: run `chmod 600 %[1]s`", path)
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
