package store

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"halyard.example/kedge/internal/base/fault"
	"halyard.example/kedge/internal/base/units"
)

// capacity is a served directory's quota. A limit of 0 means none.
type capacity struct {
	limit int64
	used  atomic.Int64
	names sync.Mutex // held from measuring a file until it is replaced or removed
}

// measure counts the files under root, and removes the writes that an earlier server left unfinished.
func (c *capacity) measure(root string) error {
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if isUnfinished(entry.Name()) {
				return os.Remove(path)
			}
			c.used.Add(sizeOf(path))
		}
		return err
	})
}

// replace runs change, which does away with the file at path, and frees that file's bytes.
func (c *capacity) replace(path string, change func() error) error {
	if c.limit == 0 {
		return change()
	}
	c.names.Lock()
	defer c.names.Unlock()
	size := sizeOf(path)
	err := change()
	if err == nil {
		c.used.Add(-size)
	}
	return err
}

func sizeOf(path string) int64 {
	info, err := os.Lstat(path)
	if err != nil || !info.Mode().IsRegular() {
		return 0
	}
	return info.Size()
}

// claim is a reader that takes room for what passes through it.
type claim struct {
	capacity *capacity
	from     io.Reader
	taken    int64
}

func (r *claim) Read(p []byte) (int, error) {
	n, err := r.from.Read(p)
	r.taken += int64(n)
	used, limit := r.capacity.used.Add(int64(n)), r.capacity.limit
	// Small files always fit, or a full store could not log the deletions that free it.
	if limit > 0 && used > limit && r.taken > turnBytes {
		return 0, fault.New(fault.NoRoom, "the store is full at %s: raise the server's --capacity, unpin checkpoints, or lower --keep-durable", units.Size(limit))
	}
	return n, err
}
