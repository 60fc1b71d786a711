package tier

import (
	"fmt"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/rlimit"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/affinity"
)

// Block is the alignment of buffers, and of direct reads and writes.
const Block = 4096

// Round returns the room that bytes take in a buffer or a file.
func Round(bytes int64) int64 { return max(Block, (bytes+Block-1)/Block*Block) }

const hugePage = 2 << 20

// contents is what a slab holds.
type contents struct {
	key   Key  // the zero Key for nothing
	whole bool // it held all of key when it was labelled
	// A chunk that was compressed lies at the start of its own place. While a restore unpacks the shard, each is either so or raw.
	forms []bundle.Form // nil if all are raw
}

// slab is one memfd. The pool's lock guards all fields.
type slab struct {
	fd    int
	grant *Grant
	// moving is held to read data without a pin, and exclusively to change
	// data or contents.
	moving sync.RWMutex
	// mapped is held to allocate pages, and exclusively to change data or touched.
	// It is not moving, since a label must not wait for the kernel.
	mapped  sync.RWMutex
	data    []byte
	reach   []byte // the whole mapping, of which data is the start
	unmap   func()
	id      uint64 // see Buffer.ID
	touched *touching
	offer   atomic.Pointer[Ticket] // through which a rank may take it without asking

	rank     uint32 // the last to use it
	numaNode int    // in which its pages were asked for
	staged   bool   // it was last taken for a restore
	guessed  bool   // by StageAhead, and no rank has restored from it in place
	ahead    bool   // it has its size from Growth.Ahead
	taken    uint64 // when, by the pool's count
	contents
	pins  int // while pinned it keeps its contents and address
	holds int // while held it is neither shrunk nor closed
}

// memfdShift is MEMFD_SHIFT of client/c/protocol.h.
const memfdShift = 32

func newSlab(number uint64, grant *Grant) (*slab, error) {
	fd, err := unix.MemfdCreate("kedge", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a buffer: %w", rlimit.Name(err))
	}
	return &slab{fd: fd, id: number << memfdShift, grant: grant, unmap: func() {}}, nil
}

func (s *slab) size() int64 { return int64(len(s.data)) }

func (s *slab) ready() bool { return s.touched.ended() && s.touched.err == nil }

// allocated returns the bytes that have their pages.
func (s *slab) allocated() int64 {
	var stat unix.Stat_t
	if s.ready() || unix.Fstat(s.fd, &stat) != nil {
		return s.size()
	}
	return stat.Blocks * 512
}

// reachFor returns how far to map a slab, so that it can grow where it lies and keep its page tables.
// That takes only addresses. A small slab is quickly mapped anew.
func reachFor(size int64) int64 {
	if _, limited := rlimit.AddressSpace.Value(); limited || size < 64<<20 {
		return size
	}
	return size + min(3*size, 1<<40)
}

// resize keeps the contents. New pages are yet to be allocated.
func (s *slab) resize(size int64, numaNode int, allocated func()) error {
	s.mapped.Lock()
	defer s.mapped.Unlock()
	s.moving.Lock()
	defer s.moving.Unlock()
	reach, unmap, moves := s.reach, s.unmap, size > int64(len(s.reach))
	if moves {
		err := rlimit.CheckMapping(size)
		if err == nil {
			reach, unmap, err = mapAligned(s.fd, reachFor(size))
		}
		if err != nil {
			return err
		}
	}
	if err := unix.Ftruncate(s.fd, size); err != nil {
		if moves {
			unmap()
		}
		return fmt.Errorf("size a buffer of %d bytes: %w", size, rlimit.Name(err))
	}
	var warm int64
	if moves {
		s.unmap()
	} else if s.ready() {
		warm = s.size()
	}
	data := reach[:size:size]
	s.grant.resize(size)
	prefer(data, numaNode)
	var t *touching
	t = newTouching(size, pieceBytes, func(from, to int64) error {
		s.mapped.RLock()
		defer s.mapped.RUnlock()
		if s.touched != t || to <= warm {
			return nil
		}
		return s.allocate(from, to)
	}, allocated)
	s.data, s.reach, s.unmap, s.numaNode, s.touched, s.ahead = data, reach, unmap, numaNode, t, false
	s.id++
	return nil
}

// prefer asks for a memfd's new pages in a NUMA node, whichever thread or process touches them. See mbind(2).
func prefer(data []byte, numaNode int) {
	const preferred = 1
	var numaNodes unix.CPUSet // a mask of the same form
	if numaNode != affinity.Anywhere {
		numaNodes.Set(numaNode)
		_, _, _ = unix.Syscall6(unix.SYS_MBIND, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), preferred,
			uintptr(unsafe.Pointer(&numaNodes)), 8*unsafe.Sizeof(numaNodes), 0)
	}
}

func (s *slab) label(c contents) {
	s.moving.Lock()
	defer s.moving.Unlock()
	s.contents = c
}

// close frees the pages once no rank has them mapped. With evict it does so at once, and a rank that then touches them dies.
func (s *slab) close(evict bool) {
	s.mapped.Lock()
	defer s.mapped.Unlock()
	s.moving.Lock()
	defer s.moving.Unlock()
	s.unmap()
	if evict {
		_ = unix.Ftruncate(s.fd, 0)
	}
	_ = unix.Close(s.fd)
	s.grant.Release()
	s.data, s.reach, s.touched, s.contents = nil, nil, nil, contents{}
}
