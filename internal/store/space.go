package store

import (
	"context"
	"syscall"
)

// Free returns how many more bytes a directory's file system will take, if it says. A user's quota may end sooner.
func Free(ctx context.Context, s Store) (bytes int64, known bool) {
	d, ok := s.(*directory)
	var stat syscall.Statfs_t
	if !ok || d.do(ctx, func() error { return syscall.Statfs(d.root, &stat) }) != nil || stat.Blocks == 0 {
		return 0, false
	}
	return int64(stat.Bavail) * int64(stat.Bsize), true //nolint:unconvert // its type differs between systems
}
