package holdings

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/transfer"
)

// ErrAbsent means that a tier here lacks one chunk, and may have others.
var ErrAbsent = errors.New("not in this tier")

// ReadMemory reads and verifies a chunk. If dst is the chunk's own place, nothing is copied.
func (set *Set) ReadMemory(x *bundle.Index, ref bundle.Ref, dst []byte) error {
	found, whole := set.Pool.Read(KeyOf(x, ref.Rank), dst, int64(ref.Chunk)*bundle.ChunkBytes)
	if !found {
		return ErrAbsent
	}
	err := x.Verify(ref, dst)
	switch {
	case err == nil:
		return nil
	case !whole || set.Get(x.ID) == nil:
		return ErrAbsent
	}
	return fmt.Errorf("in memory: %w", err)
}

// ReadDisk reads and verifies a chunk.
func (set *Set) ReadDisk(x *bundle.Index, ref bundle.Ref, dst []byte) error {
	for {
		h := set.Get(x.ID)
		if h == nil || h.File == nil {
			return ErrAbsent
		}
		err := h.File.Read(ref, dst)
		if err == nil {
			err = x.Verify(ref, dst)
		}
		// A file that was dropped or mended meanwhile is not damaged.
		if err == nil || set.Get(x.ID) == h {
			return DiskError(err)
		}
	}
}

// DiskError counts a file that is gone or unreadable as corrupt, since asking again will not help.
func DiskError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, syscall.EIO):
		return fmt.Errorf("on disk: %w: %w", bundle.ErrCorrupt, err)
	}
	return fmt.Errorf("on disk: %w", err)
}

// Index implements transfer.Holder.
func (set *Set) Index(id uint64) (*bundle.Index, error) {
	if h := set.Get(id); h != nil {
		return h.Index, nil
	}
	return nil, transfer.ErrMissing
}

// Read implements transfer.Holder.
func (set *Set) Read(ctx context.Context, id uint64, ref bundle.Ref) ([]byte, func(), error) {
	x, err := set.Index(id)
	if err != nil || !x.Has(ref) {
		return nil, nil, transfer.ErrMissing
	}
	if err := set.serving.Acquire(ctx, 1); err != nil {
		return nil, nil, err
	}
	room, free, err := set.Sched.Scratch.Take()
	if err != nil {
		set.serving.Release(1)
		return nil, nil, err
	}
	data, release := room[:x.Len(ref)], func() {
		free()
		set.serving.Release(1)
	}
	failure := transfer.ErrMissing
	for _, read := range []func(*bundle.Index, bundle.Ref, []byte) error{set.ReadMemory, set.ReadDisk} {
		err := set.Sched.Do(len(data), func() error { return read(x, ref, data) })
		if err == nil {
			return data, release, nil
		}
		if errors.Is(err, bundle.ErrCorrupt) {
			set.ReportDamage(id, set.Name, err)
		}
		if !errors.Is(err, ErrAbsent) {
			failure = err
		}
	}
	release()
	return nil, nil, failure
}
