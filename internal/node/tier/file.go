package tier

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/format/bundle"
)

// openDirect bypasses the page cache, which would take the ranks' memory and
// cores, on the file systems that can.
func openDirect(path string, flags int) (*vfs.File, error) {
	f, err := vfs.OpenFile(path, flags, 0o600)
	if err == nil {
		f.SetDirect(true)
	}
	return f, err
}

// File is a bundle on its way to the disk. Each shard has one extent in it.
// Commit or Abort comes last, when no Write is running.
type File struct {
	disk *Disk
	id   uint64

	mu       sync.Mutex
	extents  map[uint32]int64 // by rank
	end      int64            // of the last extent
	first    uint32           // the rank of the first extent
	needed   int64            // by the extents
	reserved int64            // more than needed if the file was a larger reusable file

	growing   sync.Mutex // never taken by Reserve, which must not wait for the disk
	file      *vfs.File
	stem      string
	allocated int64
	failed    atomic.Bool // the file is not fit to be a reusable file
}

// Create starts a file, and does no I/O. The disk must be mounted before the first Write.
func (d *Disk) Create(id uint64) *File {
	return &File{disk: d, id: id, extents: map[uint32]int64{}, end: Block}
}

// Footprint is the room that a shard takes in a file, with its share of the header and tail.
func Footprint(shardBytes int64) int64 {
	return Round(shardBytes) + Round(int64(bundle.Chunks(shardBytes))*32) + 2*Block
}

// Fits reports whether Reserve would succeed now.
func (f *File) Fits(shardBytes int64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	used, limit := f.disk.Usage()
	return f.needed+Footprint(shardBytes)-f.reserved <= max(0, limit-used)
}

// Reserve makes room for a shard, or fails with ErrFull. It does no I/O.
func (f *File) Reserve(rank uint32, shardBytes int64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.need(f.needed + Footprint(shardBytes)); err != nil {
		return err
	}
	if len(f.extents) == 0 {
		f.first = rank
	}
	f.extents[rank] = f.end
	f.end += Round(shardBytes)
	return nil
}

func (f *File) need(bytes int64) error {
	if bytes > f.reserved {
		if err := f.disk.reserve(bytes - f.reserved); err != nil {
			return err
		}
		f.reserved = bytes
	}
	f.needed = max(f.needed, bytes)
	return nil
}

func (f *File) open() (err error) {
	f.stem = filepath.Join(f.disk.dir, fmt.Sprintf("%016x-%08x", f.id, rand.Uint32()))
	f.mu.Lock()
	s, ok := f.disk.reuse(f.first, &f.reserved)
	f.mu.Unlock()
	if ok && vfs.Rename(s.path, f.stem+".part") == nil {
		f.allocated = s.bytes
	}
	f.file, err = openDirect(f.stem+".part", os.O_CREATE|os.O_WRONLY)
	return err
}

// allocate extends the file over every extent. Writes inside a file run in
// parallel, and writes past its end do not.
func (f *File) allocate() (*vfs.File, error) {
	f.growing.Lock()
	defer f.growing.Unlock()
	if f.file == nil {
		if err := f.open(); err != nil {
			return nil, err
		}
	}
	f.mu.Lock()
	end := f.end
	f.mu.Unlock()
	if end > f.allocated {
		f.disk.trim(false)
		err := unix.Fallocate(int(f.file.Fd()), 0, f.allocated, end-f.allocated)
		if err != nil && !errors.Is(err, unix.EOPNOTSUPP) {
			return nil, &os.PathError{Op: "allocate", Path: f.file.Name(), Err: err}
		}
		f.allocated = end
	}
	return f.file, nil
}

func (f *File) offset(ref bundle.Ref) int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.extents[ref.Rank] + int64(ref.Chunk)*bundle.ChunkBytes
}

// Write stores a chunk of a reserved shard. The data starts on a Block, and
// has capacity to the end of its last.
func (f *File) Write(ref bundle.Ref, data []byte) error {
	file, err := f.allocate()
	if err == nil {
		_, err = file.WriteAt(data[:Round(int64(len(data)))], f.offset(ref))
	}
	if err != nil {
		f.failed.Store(true)
	}
	return err
}

// Commit ends a file whose every chunk was written, and syncs it and its name.
// After a failure, call Abort.
func (f *File) Commit(index *bundle.Index) (*Stored, error) {
	f.failed.Store(true) // if Abort follows
	layout := &bundle.Layout{Index: index, Places: map[bundle.Ref]bundle.Place{}}
	for _, ref := range index.Refs() {
		layout.Places[ref] = bundle.Place{Offset: f.offset(ref), Length: uint32(index.Len(ref))}
	}
	tail, err := layout.Tail()
	if err != nil {
		return nil, err
	}
	blocks, free, err := Scratch(Block + len(tail))
	if err != nil {
		return nil, err
	}
	defer free()
	copy(blocks, bundle.Header(f.id))
	copy(blocks[len(blocks)-len(tail):], tail)
	size := f.end + int64(len(blocks)) - Block
	if err := f.need(size); err != nil {
		return nil, err
	}
	file, err := f.allocate()
	if err != nil {
		return nil, err
	}
	f.disk.trim(false)
	if f.allocated > size {
		if err := file.Truncate(size); err != nil {
			return nil, err
		}
	}
	if _, err := file.WriteAt(blocks[:Block], 0); err != nil {
		return nil, err
	}
	if _, err := file.WriteAt(blocks[Block:], f.end); err != nil {
		return nil, err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return nil, err
	}
	if err := vfs.Rename(f.stem+".part", f.stem+".bundle"); err != nil {
		return nil, err
	}
	if err := vfs.Sync(f.disk.dir); err != nil {
		return nil, err
	}
	f.disk.free(f.reserved - f.needed)
	return &Stored{Layout: layout, disk: f.disk, path: f.stem + ".bundle", bytes: f.needed}, nil
}

// Abort gives the file up, and frees its room.
func (f *File) Abort() {
	if f.file != nil {
		f.file.Close()
	}
	if f.failed.Load() && f.stem != "" {
		_ = vfs.Remove(f.stem + ".part")
		_ = vfs.Remove(f.stem + ".bundle")
	} else if f.file != nil {
		f.disk.keep(f.stem+".part", []uint32{f.first})
	}
	f.disk.free(f.reserved)
}

// Stored is a whole, synced bundle file. It is opened by name for each read,
// so a file that was removed or replaced is seen as such.
type Stored struct {
	*bundle.Layout
	disk  *Disk
	path  string
	bytes int64
	// Damaged keeps the file's blocks from being used for another bundle.
	Damaged atomic.Bool
}

func readLayout(path string) (*bundle.Layout, int64, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, 0, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, 0, err
	}
	layout, err := bundle.Open(bundle.At(f, info.Size()))
	return layout, info.Size(), err
}

// CheckIndex reads the file's index again.
func (s *Stored) CheckIndex() error {
	layout, _, err := readLayout(s.path)
	if err == nil && !bytes.Equal(layout.Index.Root(), s.Index.Root()) {
		err = fmt.Errorf("%w: %s holds another bundle", bundle.ErrCorrupt, s.path)
	}
	return err
}

// Read reads a chunk, unverified. The alignment of dst is as for Write.
func (s *Stored) Read(ref bundle.Ref, dst []byte) error {
	place := s.Places[ref]
	f, err := openDirect(s.path, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = f.ReadAt(dst[:Round(int64(len(dst)))], place.Offset)
	// A direct read that starts off a block fails with EINVAL: the file ended
	// within one, or it was not laid out by Commit.
	if errors.Is(err, io.EOF) || errors.Is(err, unix.EINVAL) {
		return fmt.Errorf("%w: %s is too short", bundle.ErrCorrupt, s.path)
	}
	return err
}

// Remove makes a reusable file of the file, or deletes it, and frees its room.
func (s *Stored) Remove() error {
	part := strings.TrimSuffix(s.path, ".bundle") + ".part"
	if !s.Damaged.Load() && vfs.Rename(s.path, part) == nil && vfs.Sync(s.disk.dir) == nil {
		s.disk.keep(part, s.Index.Ranks())
	} else {
		_ = vfs.Remove(part)
		if err := vfs.Remove(s.path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	s.disk.free(s.bytes)
	return nil
}
