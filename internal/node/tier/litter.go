package tier

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/vfs"
)

// mostLitter is how many files a disk may fail to delete before it is given no new ones.
const mostLitter = 64

// litter is a file that could not be deleted, as on a disk that is read-only for a while. It counts against the cap until it is gone.
type litter struct {
	path  string
	bytes int64
	err   error
}

// discard deletes a file, now or in a later sweep.
func (d *Disk) discard(path string) error {
	err := vfs.Remove(path)
	if err == nil {
		return nil
	}
	l := litter{path: path, err: err}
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

// checkLitter fails while the disk deletes nothing. A dead one cannot say whether a file was made, so each try would add to the litter.
func (d *Disk) checkLitter() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.litter) < mostLitter {
		return nil
	}
	return d.litter[len(d.litter)-1].err
}

func (d *Disk) watchRemoval(s *Stored) (end func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.removals[s] = time.Now()
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.removals, s)
	}
}

// stuck says why the disk gives back no room for what is deleted, if that is so. The caller holds d.mu.
func (d *Disk) stuck() error {
	for _, began := range d.removals {
		if time.Since(began) > DiskPatience {
			return errors.New("a deletion has had no answer")
		}
	}
	if i := slices.IndexFunc(d.litter, func(l litter) bool { return l.bytes > 0 }); i >= 0 {
		return d.litter[i].err
	}
	return nil
}

// sweep tries again to delete the litter, and reports whether some has gone. The caller holds d.trimming.
func (d *Disk) sweep() (freed bool) {
	d.mu.Lock()
	all := slices.Clone(d.litter)
	d.mu.Unlock()
	for _, l := range all {
		if err := vfs.Remove(l.path); err == nil || errors.Is(err, fs.ErrNotExist) {
			d.mu.Lock()
			i := slices.IndexFunc(d.litter, func(other litter) bool { return other.path == l.path })
			d.litter, d.used, freed = slices.Delete(d.litter, i, i+1), d.used-l.bytes, true
			d.mu.Unlock()
		}
	}
	return freed
}
