package tier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/format/bundle"
)

// openDirect bypasses the page cache, which would take the ranks' memory and
// cores, on the file systems that can do so for single Blocks.
func openDirect(path string, flags int) (*vfs.File, error) {
	f, err := vfs.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	// A kernel or file system that does not tell its alignment leaves it at 0.
	var stat unix.Statx_t
	_ = unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &stat)
	f.SetDirect(max(stat.Dio_offset_align, stat.Dio_mem_align) <= Block)
	return f, nil
}

// File is a bundle on its way to the disk. Chunks lie in it as they came, each on a Block. They are written in the
// background, and nobody waits for a single one. Commit or Abort comes last, when no Put or Add is running.
type File struct {
	disk    *Disk
	id      uint64
	written atomic.Int64
	// Yields keeps the file to the time that other files leave the disk.
	Yields atomic.Bool
	// Urgent is set before the first chunk of a file that is for no save, and so does not wait for a march.
	Urgent bool

	mu       sync.Mutex
	places   map[bundle.Ref]bundle.Place
	began    time.Time // with the first chunk
	end      int64     // of the last
	first    uint32    // the rank of the first shard
	needed   int64     // by the shards, should nothing compress
	reserved int64     // more than needed if the file was a larger reusable file
	err      error     // the file is fit neither for this bundle nor for another

	// The lock of the disk's traffic guards these. Each file has its own turns, so a sender that freezes holds up no other.
	admitted int // writes that are under way, or whose bytes are still coming
	writing  int

	growing   sync.Mutex // never taken by Reserve, which must not wait for the disk
	file      *vfs.File
	stem      string
	allocated int64
}

// Create starts a file, and does no I/O. Its first chunk waits until the disk is mounted.
func (d *Disk) Create(id uint64) *File {
	return &File{disk: d, id: id, places: map[bundle.Ref]bundle.Place{}, end: Block}
}

// Footprint is the most room that a shard takes in a file, with its share of the header and tail.
func Footprint(shardBytes int64) int64 {
	return Round(shardBytes) + Round(int64(bundle.Chunks(shardBytes))*32) + 2*Block
}

// Reserve makes room for a shard, or fails with ErrFull. It does no I/O.
func (f *File) Reserve(rank uint32, shardBytes int64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.needed == 0 {
		f.first = rank
	}
	return f.need(f.needed + Footprint(shardBytes))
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

// Written returns the bytes that the disk is known to have taken.
func (f *File) Written() int64 { return f.written.Load() }

// Err returns the first failure of the disk that the file has met.
func (f *File) Err() error { return f.fail(nil) }

func (f *File) fail(err error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.err = cmp.Or(f.err, err)
	return f.err
}

func (f *File) open() (err error) {
	if err := cmp.Or(f.disk.Mend(), f.disk.checkLitter()); err != nil {
		return err
	}
	f.stem = filepath.Join(f.disk.dir, fmt.Sprintf("%016x-%08x", f.id, rand.Uint32()))
	f.disk.trimming.Lock()
	f.disk.yield()
	f.disk.trimming.Unlock()
	f.mu.Lock()
	s, ok := f.disk.reuse(f.first, &f.reserved)
	f.mu.Unlock()
	if ok && vfs.Rename(s.path, f.stem+".part") == nil {
		f.allocated = s.bytes
	} else if ok {
		_ = f.disk.discard(s.path)
	}
	f.file, err = openDirect(f.stem+".part", os.O_CREATE|os.O_WRONLY)
	return err
}

// allocate extends the file past end, and then over all that is reserved, so that it seldom has to.
// Writes inside a file run in parallel and in the background, and writes past its end do not.
func (f *File) allocate(end int64) (*vfs.File, error) {
	f.growing.Lock()
	defer f.growing.Unlock()
	if f.file == nil {
		if err := f.open(); err != nil {
			return nil, err
		}
	}
	if end > f.allocated {
		f.mu.Lock()
		end = max(end, f.needed)
		f.mu.Unlock()
		f.disk.trim(false)
		err := f.disk.despiteCache(func() error { return unix.Fallocate(int(f.file.Fd()), 0, f.allocated, end-f.allocated) })
		if err != nil && !errors.Is(err, unix.EOPNOTSUPP) {
			return nil, &os.PathError{Op: "allocate", Path: f.file.Name(), Err: err}
		}
		f.allocated = end
	}
	return f.file, nil
}

// await is awaitDisk, once the disk is mounted. It fails if the file has.
func (f *File) await(ctx context.Context, done func() bool) error {
	select {
	case <-f.disk.mounted:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	f.mu.Lock()
	if f.began.IsZero() {
		f.began = time.Now()
	}
	f.mu.Unlock()
	return f.awaitDisk(ctx, done)
}

// Fill delivers a chunk into dst, which has its length, and seals it there.
type Fill func(dst []byte) (bundle.Sealed, error)

// Put takes a chunk of a reserved shard, whose bytes fill delivers once the disk can take another.
func (f *File) Put(ctx context.Context, ref bundle.Ref, length int, fill Fill) error {
	return f.write(ctx, ref, 1, func() (bundle.Sealed, func(), error) {
		room, release, err := f.disk.Rooms.Take()
		if err != nil {
			return bundle.Sealed{}, nil, err
		}
		chunk, err := fill(room[:length])
		if err != nil {
			release()
			return bundle.Sealed{}, nil, err
		}
		clear(room[length:Round(int64(length))])
		return chunk, release, nil
	})
}

// Add is Put for a chunk that starts on a Block, has capacity to the end of its last, and stays as it is until Commit.
func (f *File) Add(ctx context.Context, ref bundle.Ref, chunk bundle.Sealed) error {
	return f.write(ctx, ref, 0, func() (bundle.Sealed, func(), error) { return chunk, func() {}, nil })
}

// write takes the chunk that get gives, for which that fills so many rooms.
func (f *File) write(ctx context.Context, ref bundle.Ref, rooms int, get func() (chunk bundle.Sealed, release func(), err error)) error {
	t := &f.disk.traffic
	f.mu.Lock()
	most := max(leastWrites, min(leastWrites+int(f.needed/writeBytes), max(oneCoreWrites, writesPerStream*f.disk.Sched.Streams(f.needed))))
	f.mu.Unlock()
	err := f.await(ctx, func() bool {
		if f.admitted >= most || len(t.calls) >= diskFiles*most || f.Yields.Load() && t.behind(f) {
			return false
		}
		if beyond := t.filling - max(most, fillingRooms); rooms > 0 && (beyond >= firstRooms || beyond >= 0 && f.admitted > 0) {
			return false
		}
		f.admitted, t.filling = f.admitted+1, t.filling+rooms
		return true
	})
	if err != nil {
		return err
	}
	chunk, release, err := get()
	t.mu.Lock()
	t.filling -= rooms
	t.mu.Unlock()
	if err == nil {
		if err = f.start(ref, chunk, release); err != nil {
			release()
		}
	}
	if err != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		f.admitted--
	}
	return err
}

func (f *File) start(ref bundle.Ref, chunk bundle.Sealed, release func()) error {
	form := chunk.Form()
	t, bytes := &f.disk.traffic, Round(int64(form.Length))
	c, end := t.watch(f)
	defer end()
	f.mu.Lock()
	offset := f.end
	f.places[ref], f.end = bundle.Place{Offset: offset, Form: form}, offset+bytes
	f.mu.Unlock()
	file, err := f.allocate(offset + bytes)
	if err = f.fail(err); err != nil {
		return err
	}
	request := file.StartWrite(chunk.Bytes()[:bytes], offset)
	t.mu.Lock()
	defer t.mu.Unlock()
	f.writing++
	c.request, c.bytes, c.ended = request, bytes, func(err error) {
		release()
		f.admitted, f.writing = f.admitted-1, f.writing-1
		f.written.Add(int64(form.Length))
		_ = f.fail(err)
	}
	return nil
}

// Commit ends a file that has every chunk, and syncs it and its name. After a failure, call Abort.
func (f *File) Commit(ctx context.Context, index *bundle.Index) (*Stored, error) {
	// Once ctx has ended, the bytes that were added may have changed under their writes.
	if err := cmp.Or(f.await(ctx, func() bool { return f.writing == 0 }), context.Cause(ctx)); err != nil {
		return nil, err
	}
	_, end := f.disk.traffic.watch(f)
	defer end()
	layout := &bundle.Layout{Index: index, Places: f.places}
	size, err := int64(0), f.Err()
	if err == nil {
		size, err = f.commit(layout)
	}
	if err != nil {
		return nil, f.fail(err)
	}
	f.disk.noteResult(f.began, nil)
	f.disk.count(1)
	f.disk.free(f.reserved - size)
	return &Stored{Layout: layout, disk: f.disk, path: f.stem + ".bundle", bytes: size}, nil
}

func (f *File) commit(layout *bundle.Layout) (size int64, err error) {
	size = f.end + Round(layout.TailBytes())
	if err := f.need(size); err != nil {
		return 0, err
	}
	file, err := f.allocate(size)
	if err != nil {
		return 0, err
	}
	f.disk.trim(false)
	if f.allocated > size {
		if err := file.Truncate(size); err != nil {
			return 0, err
		}
	}
	if err := f.writeEnds(file, layout); err != nil {
		return 0, err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return 0, err
	}
	if err := vfs.Rename(f.stem+".part", f.stem+".bundle"); err != nil {
		return 0, err
	}
	return size, vfs.Sync(f.disk.dir)
}

// writeEnds writes the header, and the tail so that it ends on a Block.
func (f *File) writeEnds(file *vfs.File, layout *bundle.Layout) error {
	tail := layout.TailBytes()
	blocks, free, err := f.disk.Rooms.Scratch(int(min(tail, bundle.ChunkBytes)))
	if err != nil {
		return err
	}
	defer free()
	copy(blocks, bundle.Header(f.id))
	if _, err := file.WriteAt(blocks[:Block], 0); err != nil {
		return err
	}
	clear(blocks[:Block])
	w := &blockWriter{to: io.NewOffsetWriter(file, f.end), blocks: blocks, filled: int(Round(tail) - tail)}
	if err := layout.WriteTail(w); err != nil {
		return err
	}
	return w.flush()
}

// blockWriter is a bufio.Writer that writes only from its own aligned memory.
type blockWriter struct {
	to     io.Writer
	blocks []byte
	filled int
}

func (w *blockWriter) Write(b []byte) (written int, err error) {
	for written < len(b) && err == nil {
		if w.filled == len(w.blocks) {
			err = w.flush()
		}
		n := copy(w.blocks[w.filled:], b[written:])
		w.filled, written = w.filled+n, written+n
	}
	return written, err
}

func (w *blockWriter) flush() error {
	_, err := w.to.Write(w.blocks[:w.filled])
	w.filled = 0
	return err
}

// Abort gives the file up, and frees its room. It waits for the writes that are under way, since the file may be used again.
func (f *File) Abort() {
	_ = f.awaitDisk(context.Background(), func() bool { return f.writing == 0 })
	if f.file != nil {
		f.file.Close()
	}
	if err := f.Err(); err != nil {
		if f.disk.noteResult(f.began, err); f.stem != "" {
			_ = f.disk.discard(f.stem + ".part")
			_ = f.disk.discard(f.stem + ".bundle")
		}
	} else if f.file != nil {
		f.disk.keep(f.stem+".part", []uint32{f.first})
	}
	f.disk.free(f.reserved)
}
