package tier

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/rlimit"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/sched"
)

// Scratch returns aligned memory outside the Go heap, and the function that frees it. An agent gets its own from Rooms.
func Scratch(bytes int) ([]byte, func(), error) {
	b, unmap, err := mapAligned(-1, Round(int64(bytes)))
	if err != nil {
		return nil, nil, err
	}
	// A direct write from small pages is split into several requests. Only a hint.
	_ = unix.Madvise(b, unix.MADV_HUGEPAGE)
	return b, unmap, nil
}

// mapAligned maps a memfd, or with -1 private memory, at an address where huge pages can back it.
func mapAligned(fd int, size int64) (data []byte, unmap func(), err error) {
	span, err := unix.Mmap(-1, 0, int(size+hugePage), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return nil, nil, fmt.Errorf("map a buffer of %d bytes: %w", size, rlimit.Name(err))
	}
	unmap = func() { _ = unix.Munmap(span) }
	data = span[-uintptr(unsafe.Pointer(&span[0]))%hugePage:][:size:size]
	kind := unix.MAP_SHARED
	if fd < 0 {
		kind = unix.MAP_PRIVATE | unix.MAP_ANON
	}
	if _, err = unix.MmapPtr(fd, 0, unsafe.Pointer(&data[0]), uintptr(size), unix.PROT_READ|unix.PROT_WRITE, kind|unix.MAP_FIXED); err != nil {
		unmap()
		return nil, nil, fmt.Errorf("map a buffer of %d bytes: %w", size, rlimit.Name(err))
	}
	return data, unmap, nil
}

// Rooms are scratch for single chunks. Mapping one afresh costs more than hashing
// it, so each is kept until a whole period has passed in which it was not needed.
type Rooms struct {
	ledger *ledger

	mu     sync.Mutex
	free   []room // the last to come back is last
	count  int    // with those that are lent
	unused int    // the fewest that were free in this period
}

type room struct {
	memory []byte
	unmap  func()
	core   uint32 // that last took it, and so has it in its cache and its NUMA node
}

// Scratch is the function of that name, with a grant. Work that has begun must be able to end, so the cap never refuses it.
func (rooms *Rooms) Scratch(bytes int) ([]byte, func(), error) {
	memory, unmap, err := Scratch(bytes)
	if err != nil {
		return nil, nil, err
	}
	grant := rooms.ledger.grant(forWork, int64(len(memory)))
	return memory, func() {
		unmap()
		grant.Release()
	}, nil
}

// Spare is Rooms.Scratch for a cache. It fails with ErrFull where that would leave the work itself under half of its memory.
func (p *Pool) Spare(bytes int) ([]byte, func(), error) {
	p.mu.Lock()
	can := p.canSpare(int64(bytes))
	p.mu.Unlock()
	if !can {
		return nil, nil, ErrFull
	}
	return p.Rooms.Scratch(bytes)
}

func (p *Pool) canSpare(bytes int64) bool {
	p.Rooms.mu.Lock()
	defer p.Rooms.mu.Unlock()
	return p.ledger.of(forWork)-int64(p.Rooms.count)*bundle.ChunkBytes+bytes <= p.need().Work()/2
}

// Take lends a whole chunk's scratch. Its callers bound how many are out.
func (rooms *Rooms) Take() (memory []byte, release func(), err error) {
	var r room
	core := thisCore()
	rooms.mu.Lock()
	if last := len(rooms.free) - 1; last >= 0 {
		best := last
		for best > 0 && rooms.free[best].core != core {
			best--
		}
		r = rooms.free[best]
		rooms.free = slices.Delete(rooms.free, best, best+1)
		rooms.unused = min(rooms.unused, last)
	}
	rooms.mu.Unlock()
	if r.core = core; r.memory == nil {
		if r.memory, r.unmap, err = rooms.Scratch(bundle.ChunkBytes); err != nil {
			return nil, nil, err
		}
		rooms.mu.Lock()
		rooms.count++
		rooms.mu.Unlock()
	}
	return r.memory, func() {
		rooms.mu.Lock()
		defer rooms.mu.Unlock()
		rooms.free = append(rooms.free, r)
	}, nil
}

// WithTwo calls use with two rooms.
func (rooms *Rooms) WithTwo(use func(first, second []byte) error) error {
	first, releaseFirst, err := rooms.Take()
	if err != nil {
		return err
	}
	defer releaseFirst()
	second, releaseSecond, err := rooms.Take()
	if err != nil {
		return err
	}
	defer releaseSecond()
	return use(first, second)
}

// StockRooms has the rooms ready that saves and drains of so much state will need. A new one can take a core for milliseconds.
func (p *Pool) StockRooms(state int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	rooms := p.Rooms
	rooms.mu.Lock()
	defer rooms.mu.Unlock()
	usable := 32 + writesPerStream*sched.MarchStreams*runtime.NumCPU() + 2*int(p.sched.Need(state).Window()/bundle.ChunkBytes)
	if p.job.Diskless { // no room waits for a disk
		usable = 2 * runtime.NumCPU()
	}
	wanted := min(state/8, int64(min(usable, 2*p.job.Workers()))*bundle.ChunkBytes, p.budget.optional()-p.used()) / bundle.ChunkBytes
	more := max(0, wanted-int64(rooms.count))
	rooms.count += int(more)
	p.pages.repeat(more, rooms.stock)
}

func (rooms *Rooms) stock() error {
	memory, unmap, err := rooms.Scratch(bundle.ChunkBytes)
	clear(memory)
	rooms.mu.Lock()
	defer rooms.mu.Unlock()
	if err != nil {
		rooms.count--
		return err
	}
	rooms.free = append(rooms.free, room{memory, unmap, thisCore()})
	return nil
}

func thisCore() (core uint32) {
	_, _, _ = unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&core)), 0, 0)
	return core
}

// Trim ends a period.
func (rooms *Rooms) Trim() { rooms.shed(func() int { return rooms.unused }) }

func (rooms *Rooms) shedAll() { rooms.shed(func() int { return len(rooms.free) }) }

func (rooms *Rooms) shed(count func() int) {
	rooms.mu.Lock()
	defer rooms.mu.Unlock()
	n := count()
	for _, r := range rooms.free[:n] {
		r.unmap()
	}
	rooms.free, rooms.count = rooms.free[n:], rooms.count-n
	rooms.unused = len(rooms.free)
}
