package tier

import (
	"os"
	"slices"
	"syscall"
	"time"
)

// maxReusables is two checkpoints of three copies: the end of a drain frees two at once.
const maxReusables = 6

// reusable is a file whose contents nobody needs. Overwriting it takes the disk about
// half as long as deleting it and writing a new one. Its name ends in .part, and
// that name is synced, so no power cut can bring it back as a bundle.
type reusable struct {
	path  string
	bytes int64
	ranks []uint32 // that it held; their next bundle is likely to be as large
}

// keep makes a reusable file of a .part file, or deletes it. Its room must still be reserved.
func (d *Disk) keep(path string, ranks []uint32) {
	info, err := os.Lstat(path)
	// Another name for the file is somebody's copy of the bundle.
	usable := err == nil && info.Mode().IsRegular() && info.Sys().(*syscall.Stat_t).Nlink == 1
	d.mu.Lock()
	if usable = usable && len(d.reusables) < maxReusables; usable {
		d.reusables = append(d.reusables, reusable{path, info.Size(), ranks})
		d.watchReusables()
	}
	d.mu.Unlock()
	if !usable {
		_ = d.discard(path)
	}
}

// reuse takes the best reusable file for a file that has reserved bytes for rank, if
// there is one, and raises the reservation to the reusable file's size.
func (d *Disk) reuse(rank uint32, reserved *int64) (s reusable, ok bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.reusables) == 0 {
		return s, false
	}
	i := max(0, slices.IndexFunc(d.reusables, func(s reusable) bool { return slices.Contains(s.ranks, rank) }))
	s = d.reusables[i]
	more := max(0, s.bytes-*reserved)
	if more > d.limit-d.used {
		return s, false
	}
	d.reusables = slices.Delete(d.reusables, i, i+1)
	d.used += more
	*reserved += more
	return s, true
}

// trim deletes reusable files until they fit in what the cap has left, or all of them. It then
// makes sure that the file system has the room that the cap promised.
func (d *Disk) trim(all bool) {
	// Held throughout, so that nobody grows a file into room that is not free yet.
	d.trimming.Lock()
	defer d.trimming.Unlock()
	d.sweep()
	d.yield()
	d.mu.Lock()
	var doomed []string
	room := d.limit - d.used - d.cachedBytes()
	d.reusables = slices.DeleteFunc(d.reusables, func(s reusable) bool {
		if all || s.bytes > room {
			doomed = append(doomed, s.path)
			return true
		}
		room -= s.bytes
		return false
	})
	d.mu.Unlock()
	for _, path := range doomed {
		_ = d.discard(path)
	}
	if !all {
		d.reclaim()
	}
}

// Expect says whether the node has ranks, and so will write more bundles.
func (d *Disk) Expect(ranks bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.expecting = ranks
	d.watchReusables()
}

// Shed deletes the reusable files at once, unless the node has ranks.
func (d *Disk) Shed() {
	d.mu.Lock()
	expecting := d.expecting
	d.mu.Unlock()
	d.trim(!expecting)
}

func (d *Disk) watchReusables() {
	if d.expiry != nil {
		d.expiry.Stop()
	}
	if !d.expecting && len(d.reusables) > 0 {
		d.expiry = time.AfterFunc(reusableLife, func() { d.trim(true) })
	}
}
