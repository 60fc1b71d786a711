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

// whereaboutsName is a file in a home. It has its store's location, the path that the user gave
// for it, and each mount point that this path led through, with a NUL between them.
const whereaboutsName = "store"

// NoteStore records where the store is, after Mount. The path is absolute.
func (d *Disk) NoteStore(location, path string) error {
	fields := []string{location, path, medium.MountPoint(location)}
	for dir := path; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if real, err := filepath.EvalSymlinks(dir); err == nil {
			fields = append(fields, medium.MountPoint(real))
		}
	}
	file, note := filepath.Join(d.home, whereaboutsName), []byte(strings.Join(fields, "\x00"))
	if old, _ := os.ReadFile(file); bytes.Equal(old, note) {
		return nil
	}
	if err := os.WriteFile(file, note, 0o600); err != nil {
		return err
	}
	return vfs.SyncName(file, d.home)
}

// CheckNewStore fails if this node has known a store at location or by path, through a file system that is not
// mounted now. A store that was deleted leaves its file system in place, so the user can start afresh that way.
func (d *Disk) CheckNewStore(location, path string) error {
	for _, home := range d.otherHomes() {
		note, _ := os.ReadFile(filepath.Join(home, whereaboutsName))
		fields := strings.Split(string(note), "\x00")
		if len(fields) < 3 || fields[0] != location && fields[1] != path || vfs.CheckOwn(home, vfs.Private) != nil {
			continue
		}
		for _, mount := range fields[2:] {
			if medium.MountPoint(mount) != mount {
				return errcode.New(errcode.Invalid, "the store %s is empty, and the file system that it was on is not mounted at %s: "+
					"mount it; or, to start a new job there, delete this node's copies of the old one in %s", path, mount, home)
			}
		}
	}
	return nil
}
