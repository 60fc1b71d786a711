package store

import (
	"os"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
)

// A site may give a store's bulk a file system of its own. The log then says nothing of whether that is mounted, so two
// empty files do: one beside the mount point, and one within it. A copy of the store has both, wherever it lies.
const (
	bulkDir   = "checkpoints"
	outerMark = "checkpoints-apart"
	innerMark = bulkDir + "/.kedge-mounted"
)

func inBulk(key string) bool { return strings.HasPrefix(key+"/", bulkDir+"/") }

// bulkIsApart reports whether the bulk is on another mount than the root.
func (d *directory) bulkIsApart() bool {
	root, rootErr := vfs.MountOf(d.root)
	bulk, bulkErr := vfs.MountOf(d.path(bulkDir))
	return rootErr == nil && bulkErr == nil && root != bulk
}

// checkMount fails if key would be in a bare mount point.
func (d *directory) checkMount(key string) error {
	if !inBulk(key) {
		return nil
	}
	if mark, err := os.Lstat(d.path(outerMark)); err != nil {
		return ignoreMissing(err)
	} else if log, err := os.Stat(d.path("log")); err == nil && vfs.Owner(log) != vfs.Owner(mark) {
		return nil // the store may be open to a group
	}
	if _, err := os.Stat(d.path(innerMark)); !os.IsNotExist(err) || d.bulkIsApart() { // a purge may have taken it
		return ignoreMissing(err)
	}
	return errcode.New(errcode.Unreachable, "%s was a file system of its own, which is not mounted: mount it, or delete %s if it is gone for good", d.path(bulkDir), d.path(outerMark))
}

// noteMount comes before key's directory is made. Whatever fails is tried again for the next.
func (d *directory) noteMount(key string) {
	if !inBulk(key) || !d.bulkIsApart() {
		return
	}
	for _, mark := range []string{d.path(innerMark), d.path(outerMark)} {
		if _, err := os.Stat(mark); err != nil && (os.WriteFile(mark, nil, 0o600) != nil || vfs.SyncName(mark, d.root) != nil) {
			return
		}
	}
}
