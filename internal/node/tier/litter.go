package tier

import (
	"errors"
	"io/fs"
	"os"

	"halyard.example/kedge/internal/base/vfs"
)

// litter is a file that could not be deleted, as on a disk that is read-only for a while. It counts against the cap until it is gone.
type litter struct {
	path  string
	bytes int64
}

// discard deletes a file, now or in a later sweep.
func (d *Disk) discard(path string) error {
	err := vfs.Remove(path)
	if err == nil {
		return nil
	}
	l := litter{path: path}
	if info, statErr := os.Lstat(path); statErr == nil {
		l.bytes = info.Size()
	} else if errors.Is(statErr, fs.ErrNotExist) {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.litter, d.used = append(d.litter, l), d.used+l.bytes
	return err
}

// sweep tries again to delete the litter, and reports whether some has gone. The caller holds d.trimming.
func (d *Disk) sweep() (freed bool) {
	d.mu.Lock()
	all := d.litter
	d.litter = nil
	d.mu.Unlock()
	for _, l := range all {
		err := vfs.Remove(l.path)
		d.mu.Lock()
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			d.used, freed = d.used-l.bytes, true
		} else {
			d.litter = append(d.litter, l)
		}
		d.mu.Unlock()
	}
	return freed
}
