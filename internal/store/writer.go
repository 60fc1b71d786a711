package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"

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

func (d *directory) CheckOwn(ctx context.Context) error {
	const key = "log"
	if err := d.CheckWriter(ctx, key); err != nil {
		return err
	}
	return d.asOwner(ctx, key, func(_ string, aliases ...int) error {
		return ignoreMissing(cmp.Or(vfs.CheckOwn(d.root, vfs.Shared, aliases...), d.checkNames(aliases...)))
	})
}

func (d *directory) CheckOneOwner(ctx context.Context) error {
	return d.do(ctx, func() error {
		owner, first := 0, ""
		for _, name := range slices.Concat([]string{"."}, topDirs) { // checkAuthor sees to the files
			switch info, err := os.Stat(d.path(name)); {
			case ignoreMissing(err) != nil:
				return err
			case err != nil, vfs.Owner(info) == 0, vfs.Owner(info) == owner: // an administrator may have made the directory
			case first == "":
				owner, first = vfs.Owner(info), d.path(name)
			default:
				return errcode.New(errcode.Denied, "%s belongs to user %d, and %s to user %d, so one may have replaced the other's checkpoints: "+
					"if you trust both, work on a copy (cp -r)", first, owner, d.path(name), vfs.Owner(info))
			}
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
