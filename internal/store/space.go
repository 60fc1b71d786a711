package store

import (
	"context"
	"syscall"
)

func (d *directory) Free(ctx context.Context) (bytes int64, known bool) {
	var stat syscall.Statfs_t
	if d.do(ctx, func() error { return syscall.Statfs(d.root, &stat) }) != nil || stat.Blocks == 0 {
		return 0, false
	}
	return int64(stat.Bavail) * int64(stat.Bsize), true //nolint:unconvert // its type differs between systems
}
