package tier

import (
	"fmt"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Block is the alignment of buffers, and of direct reads and writes.
const Block = 4096

// Round returns the room that bytes take in a buffer or a file.
func Round(bytes int64) int64 { return max(Block, (bytes+Block-1)/Block*Block) }

const hugePage = 2 << 20

// slab is one memfd. The pool's lock guards all fields.
type slab struct {
	fd int
	// moving is held to read data without a pin, and exclusively to change
	// data or key.
	moving sync.RWMutex
	// mapped is held to allocate pages, and exclusively to change data or touched.
	// It is not moving, since a label must not wait for the kernel.
	mapped  sync.RWMutex
	data    []byte
	unmap   func()
	id      uint64 // changes with the size, so that a rank maps it afresh
	touched *touching
	offer   atomic.Pointer[Ticket] // through which a rank may take it without asking

	rank  uint32 // the last to use it
	key   Key    // what it holds; the zero Key for nothing
	whole bool   // it held all of key when it was labelled
	pins  int    // while pinned it keeps its contents and address
	holds int    // while held it is neither shrunk nor closed
}

func newSlab() (*slab, error) {
	fd, err := unix.MemfdCreate("kedge", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a buffer: %w", err)
	}
	return &slab{fd: fd, unmap: func() {}}, nil
}

func (s *slab) size() int64 { return int64(len(s.data)) }

// allocated returns the bytes that have their pages.
func (s *slab) allocated() int64 {
	var stat unix.Stat_t
	if s.touched.ended() && s.touched.err == nil || unix.Fstat(s.fd, &stat) != nil {
		return s.size()
	}
	return stat.Blocks * 512
}

// resize keeps the contents. New pages are yet to be allocated.
func (s *slab) resize(size int64, id uint64) error {
	s.mapped.Lock()
	defer s.mapped.Unlock()
	s.moving.Lock()
	defer s.moving.Unlock()
	data, unmap, err := mapAligned(s.fd, size)
	if err != nil {
		return err
	}
	if err := unix.Ftruncate(s.fd, size); err != nil {
		unmap()
		return fmt.Errorf("size a buffer of %d bytes: %w", size, err)
	}
	s.unmap()
	s.data, s.unmap, s.id, s.touched = data, unmap, id, newTouching(s, size)
	return nil
}

// mapAligned maps a memfd at an address where huge pages can back it.
func mapAligned(fd int, size int64) (data []byte, unmap func(), err error) {
	span, err := unix.Mmap(-1, 0, int(size+hugePage), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return nil, nil, fmt.Errorf("map a buffer of %d bytes: %w", size, err)
	}
	unmap = func() { _ = unix.Munmap(span) }
	data = span[-uintptr(unsafe.Pointer(&span[0]))%hugePage:][:size:size]
	_, err = unix.MmapPtr(fd, 0, unsafe.Pointer(&data[0]), uintptr(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_FIXED)
	if err != nil {
		unmap()
		return nil, nil, fmt.Errorf("map a buffer of %d bytes: %w", size, err)
	}
	return data, unmap, nil
}

func (s *slab) label(key Key, whole bool) {
	if s.key == key && s.whole == whole {
		return
	}
	s.moving.Lock()
	defer s.moving.Unlock()
	s.key, s.whole = key, whole
}

// close frees the pages even though a rank may still have them mapped.
func (s *slab) close() {
	s.mapped.Lock()
	defer s.mapped.Unlock()
	s.moving.Lock()
	defer s.moving.Unlock()
	s.unmap()
	_ = unix.Ftruncate(s.fd, 0)
	_ = unix.Close(s.fd)
	s.data, s.touched, s.key = nil, nil, Key{}
}

// Scratch returns aligned memory outside the Go heap and the pool, and the function that frees it.
func Scratch(bytes int) ([]byte, func(), error) {
	b, err := unix.Mmap(-1, 0, int(Round(int64(bytes))), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, nil, fmt.Errorf("map %d bytes: %w", bytes, err)
	}
	// A direct write from small pages is split into several requests. Only a hint.
	_ = unix.Madvise(b, unix.MADV_HUGEPAGE)
	return b, func() { _ = unix.Munmap(b) }, nil
}
