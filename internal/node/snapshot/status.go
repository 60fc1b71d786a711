package snapshot

import (
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// statusWords is the size of protocol.h's published.
const statusWords = 8 + 512/8

// statusLayout mirrors protocol.h's status_page.
type statusLayout struct {
	ticket, heard, sequence atomic.Uint64
	published               [statusWords]atomic.Uint64
}

// statusPage is memory that a rank reads without asking, under a sequence lock.
type statusPage struct {
	file   *os.File
	mapped []byte
	ticket Ticket

	mu     sync.Mutex
	shared *statusLayout // nil once closed
}

func newStatusPage() (*statusPage, error) {
	const size = int(unsafe.Sizeof(statusLayout{}))
	f, err := newMemfd("kedge-status", make([]byte, size))
	if err != nil {
		return nil, err
	}
	mapped, err := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		f.Close()
		return nil, err
	}
	shared := (*statusLayout)(unsafe.Pointer(&mapped[0]))
	return &statusPage{file: f, mapped: mapped, shared: shared, ticket: Ticket{word: &shared.ticket}}, nil
}

func (p *statusPage) publish(s Status) {
	next := [statusWords]uint64{s.RunNumber, s.Saved.ID, uint64(s.Saved.Step), s.Durable.ID, uint64(s.Durable.Step), s.Skips}
	if !s.Due.IsZero() {
		next[6] = uint64(max(s.Due.UnixNano(), 1))
	}
	if s.Stop {
		next[7] = 1
	}
	reason := bytesOf(next[8:])
	copy(reason[:len(reason)-1], s.SkipReason)

	p.mu.Lock()
	defer p.mu.Unlock()
	if p.shared == nil {
		return
	}
	p.shared.sequence.Add(1)
	for i, word := range next {
		p.shared.published[i].Store(word)
	}
	p.shared.sequence.Add(1)
}

func (p *statusPage) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ticket.close()
	p.shared = nil
	_ = unix.Munmap(p.mapped) // cannot fail on what Mmap returned
	p.file.Close()
}
