package s3server

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/store"
)

// capacity is a served directory's quota. As a real one does, it refuses the
// smallest file, and counts a file's replacement beside it until that is whole.
type capacity struct {
	limit int64        // 0 for none
	used  atomic.Int64 // by the files, and by the writes under way

	mu    sync.Mutex
	sizes map[string]int64 // as counted in used, by path
}

// newCapacity counts the files under root, and removes the writes that an earlier server left unfinished.
func newCapacity(root string, limit int64) (*capacity, error) {
	c := &capacity{limit: limit, sizes: map[string]int64{}}
	if limit == 0 {
		return c, nil
	}
	return c, fs.WalkDir(os.DirFS(root), ".", func(key string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if store.IsUnfinished(entry.Name()) {
				return os.Remove(filepath.Join(root, key))
			}
			c.settle(filepath.Join(root, key), 0)
		}
		return err
	})
}

// settle counts a file as it is now, and frees the room that its write had claimed.
func (c *capacity) settle(path string, claimed int64) {
	if c.limit == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	change := -claimed - c.sizes[path]
	delete(c.sizes, path)
	if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() {
		c.sizes[path] = info.Size()
	}
	c.used.Add(change + c.sizes[path])
}

// free gives back the room of a write that has failed.
func (c *capacity) free(claimed int64) { c.used.Add(-claimed) }

// claim is a reader that takes room for what passes through it.
type claim struct {
	capacity *capacity
	from     io.Reader
	taken    int64
}

func (r *claim) Read(p []byte) (int, error) {
	n, err := r.from.Read(p)
	if limit := r.capacity.limit; limit > 0 && n > 0 {
		r.taken += int64(n)
		if r.capacity.used.Add(int64(n)) > limit {
			return 0, errcode.New(errcode.NoRoom, "the server's --capacity is %s", units.Size(limit))
		}
	}
	return n, err
}
