package store

import (
	"context"
	"crypto/rand"
	"os"
	"path/filepath"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
)

func (d *directory) CheckWriter(ctx context.Context, key string) error {
	return d.do(ctx, func() error {
		info, err := os.Stat(d.path(key))
		if err != nil {
			return ignoreMissing(err)
		}
		if owner := vfs.Owner(info); owner != os.Geteuid() && owner != d.writer() {
			return errcode.New(errcode.Denied, "the store %s belongs to user %d, whom this would lock out: run the command as that user", d.root, owner)
		}
		return nil
	})
}

// writer returns the user who gets this process's new files, or -1. NFS may give root's to another.
func (d *directory) writer() int {
	probe, err := d.createFile(filepath.Join(d.root, unfinishedPrefix+rand.Text()))
	if err != nil {
		return -1
	}
	defer discard(probe)
	info, err := os.Stat(probe.Name())
	if err != nil {
		return -1
	}
	return vfs.Owner(info)
}
