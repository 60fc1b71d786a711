package tier

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/medium"
	"halyard.example/kedge/internal/base/vfs"
)

// whereaboutsName is a file in a home with its store's location, a NUL, and the mount point that the store was under.
const whereaboutsName = "store"

// NoteStore records where the store is, after Mount.
func (d *Disk) NoteStore(location string) error {
	path, note := filepath.Join(d.home, whereaboutsName), []byte(location+"\x00"+medium.MountPoint(location))
	if old, _ := os.ReadFile(path); bytes.Equal(old, note) {
		return nil
	}
	if err := os.WriteFile(path, note, 0o600); err != nil {
		return err
	}
	return vfs.SyncName(path, d.home)
}

// CheckNewStore fails if location is on a file system where this node has known a store, and which is not mounted now. The locations
// may differ, since links went with the mount. A store that was deleted leaves its file system in place, so the user can start afresh that way.
func (d *Disk) CheckNewStore(location string) error {
	now := medium.MountPoint(location)
	for _, home := range d.otherHomes() {
		note, _ := os.ReadFile(filepath.Join(home, whereaboutsName))
		_, mount, _ := strings.Cut(string(note), "\x00")
		if len(mount) > len(now) && strings.HasPrefix(location+"/", mount+"/") && vfs.CheckOwn(home, vfs.Private) == nil {
			return errcode.New(errcode.Invalid, "the store %s is empty, and the file system that it was on is not mounted at %s: "+
				"mount it; or, to start a new job there, delete this node's copies of the old one in %s", location, mount, home)
		}
	}
	return nil
}
