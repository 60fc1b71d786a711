package tier

import (
	"path/filepath"

	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/node/whereabouts"
)

// whereaboutsName is the file in a home that says where its store is.
const whereaboutsName = "store"

// NoteStore records where the store is, after Mount.
func (d *Disk) NoteStore(store whereabouts.Store) error {
	return store.Note(filepath.Join(d.home, whereaboutsName))
}

// CheckNewStore fails if this node has known a store in the same place, through a file system that is not mounted now.
func (d *Disk) CheckNewStore(store whereabouts.Store) error {
	for _, home := range d.otherHomes() {
		if mount := store.Unmounted(filepath.Join(home, whereaboutsName)); mount != "" && vfs.CheckOwn(home, vfs.Private) == nil {
			return store.Refusal(mount, "this node's copies of the old one in "+home)
		}
	}
	return nil
}
