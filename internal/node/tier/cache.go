package tier

import (
	"errors"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/format/bundle"
)

// The cache is files that the node has been told to drop, and whose room nothing has needed yet. Like reusable files, they count as free
// room, so they can cause no refusal. Anyone may delete one at any time, and whoever reads one verifies each chunk. See journal/a-cache-of-the-durable-checkpoint.md.

const cachedSuffix = ".cached"

// Cache is Remove, except that the file can still be read until its room is needed. The node's own bundles go last.
func (s *Stored) Cache(own bool) error {
	if s.Damaged.Load() || len(s.twins) > 0 {
		return s.Remove()
	}
	return s.leave(cachedSuffix, func(path string) {
		d, at := s.disk, 0
		d.mu.Lock()
		defer d.mu.Unlock()
		if own {
			at = len(d.cache)
		}
		d.cache = slices.Insert(d.cache, at, &Stored{Layout: s.Layout, disk: d, path: path, bytes: s.bytes})
	})
}

// findCached takes up a file that an earlier agent has left in the cache.
func (d *Disk) findCached(path string) {
	layout, size, err := readLayout(path)
	if err != nil {
		_ = d.discard(path)
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.cache = append(d.cache, &Stored{Layout: layout, disk: d, path: path, bytes: size})
}

// Cached returns the files in the cache. They may only be read.
func (d *Disk) Cached() []*Stored {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.cache)
}

// Uncache makes reusable files of those in the cache that pass the test, and reports whether there were any.
func (d *Disk) Uncache(stale func(*bundle.Index) bool) bool {
	if !slices.ContainsFunc(d.Cached(), func(s *Stored) bool { return stale(s.Index) }) {
		return false
	}
	d.trimming.Lock()
	defer d.trimming.Unlock()
	for _, s := range d.Cached() {
		if stale(s.Index) {
			d.evict(s)
		}
	}
	return true
}

// yield makes reusable files of the cached ones whose room is needed. The caller holds d.trimming.
func (d *Disk) yield() {
	d.mu.Lock()
	room := min(d.limit, d.space.room) - d.used - d.cachedBytes()
	for _, r := range d.reusables {
		room -= r.bytes
	}
	d.mu.Unlock()
	for _, s := range d.Cached() {
		if room < 0 {
			d.evict(s)
			room += s.bytes
		}
	}
}

// yieldToOthers deletes cached files until the file system has as much free as they take, since the cap says nothing of what
// other programs write there. The caller holds d.trimming.
func (d *Disk) yieldToOthers() {
	for _, s := range d.Cached() {
		var stat unix.Statfs_t
		d.mu.Lock()
		taken := d.cachedBytes()
		d.mu.Unlock()
		if unix.Statfs(d.root, &stat) != nil || int64(stat.Bavail)*stat.Bsize >= taken {
			return
		}
		d.unlist(s)
		_ = d.discard(s.path)
	}
}

// despiteCache allocates room, and tries again with no cache if the file system or a quota has less than the cap has promised.
func (d *Disk) despiteCache(allocate func() error) error {
	err := allocate()
	if full := errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT); !full {
		return err
	}
	d.trimming.Lock()
	for _, s := range d.Cached() {
		d.unlist(s)
		_ = d.discard(s.path)
	}
	d.trimming.Unlock()
	return allocate()
}

// cachedBytes is called with d.mu held.
func (d *Disk) cachedBytes() (n int64) {
	for _, s := range d.cache {
		n += s.bytes
	}
	return n
}

func (d *Disk) unlist(s *Stored) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.cache = slices.DeleteFunc(d.cache, func(other *Stored) bool { return other == s })
}

// evict needs no sync: a file that a power cut brings back half overwritten fails its reader's checks.
func (d *Disk) evict(s *Stored) {
	if part := strings.TrimSuffix(s.path, cachedSuffix) + ".part"; vfs.Rename(s.path, part) == nil {
		d.keep(part, s.Index.Ranks())
	} else {
		_ = d.discard(s.path)
	}
	d.unlist(s)
}
