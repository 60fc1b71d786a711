package tier

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Block is the alignment of buffers, and of direct reads and writes.
const Block = 4096

// Round returns the room that bytes take in a buffer or a file.
func Round(bytes int64) int64 { return max(Block, (bytes+Block-1)/Block*Block) }

const (
	touchBytes   = 8 << 20
	touchWorkers = 8
)

// slab is one memfd. The pool's lock guards all fields.
type slab struct {
	fd int
	// moving is held to read data without a pin, and exclusively to change
	// data or key.
	moving  sync.RWMutex
	data    []byte
	id      uint64 // changes with the size, so that a rank maps it afresh
	touched *touching

	rank  uint32 // the last to use it
	key   Key    // what it holds; the zero Key for nothing
	whole bool   // it held all of key when it was labelled
	pins  int    // while pinned it keeps its contents and address
	holds int    // while held it is neither shrunk nor closed
}

// touching is the allocation of a slab's pages, which goes on in the background.
type touching struct {
	done chan struct{}
	err  error
	from int64 // pages below this were allocated before
}

func (t *touching) ended() bool {
	select {
	case <-t.done:
		return true
	default:
		return false
	}
}

func (t *touching) succeeded() bool { return t.ended() && t.err == nil }
func (t *touching) failed() bool    { return t.ended() && t.err != nil }

func newSlab() (*slab, error) {
	fd, err := unix.MemfdCreate("kedge", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a buffer: %w", err)
	}
	return &slab{fd: fd}, nil
}

func (s *slab) size() int64 { return int64(len(s.data)) }

// resize keeps the contents, and starts to allocate any new pages.
func (s *slab) resize(size int64, id uint64) error {
	s.moving.Lock()
	defer s.moving.Unlock()
	var data []byte
	err := unix.Ftruncate(s.fd, size)
	switch {
	case err != nil:
	case s.data == nil:
		data, err = unix.Mmap(s.fd, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	default:
		data, err = unix.Mremap(s.data, int(size), unix.MREMAP_MAYMOVE)
	}
	if err != nil {
		return fmt.Errorf("map a buffer of %d bytes: %w", size, err)
	}
	t := &touching{done: make(chan struct{})}
	if s.touched != nil {
		t.from = s.touched.from
		if s.touched.succeeded() {
			t.from = s.size()
		}
	}
	t.from = min(t.from, size)
	s.data, s.id, s.touched = data, id, t
	go s.touch(t, size)
	return nil
}

func (s *slab) touch(t *touching, size int64) {
	var next atomic.Int64
	next.Store(t.from)
	var group sync.WaitGroup
	errs := make([]error, min(touchWorkers, runtime.GOMAXPROCS(0), int((size-t.from)/touchBytes)+1))
	for i := range errs {
		group.Go(func() {
			for errs[i] == nil {
				offset := next.Add(touchBytes) - touchBytes
				if offset >= size {
					return
				}
				errs[i] = s.touchPiece(t, offset, min(size, offset+touchBytes))
			}
		})
	}
	group.Wait()
	t.err = errors.Join(errs...)
	close(t.done)
}

var errMoved = errors.New("the buffer was resized")

func (s *slab) touchPiece(t *touching, from, to int64) error {
	s.moving.RLock()
	defer s.moving.RUnlock()
	if s.touched != t {
		return errMoved
	}
	err := unix.Madvise(s.data[from:to], unix.MADV_POPULATE_WRITE)
	if errors.Is(err, unix.EINVAL) { // before Linux 5.14
		err = unix.Fallocate(s.fd, 0, from, to-from)
	}
	if err != nil {
		return fmt.Errorf("the system has no memory for a buffer: %w", err)
	}
	return nil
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
	s.moving.Lock()
	defer s.moving.Unlock()
	_ = unix.Munmap(s.data)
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
	return b, func() { _ = unix.Munmap(b) }, nil
}
