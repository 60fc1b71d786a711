package snapshot

import (
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// statusWords is the size of protocol.h's status_page, less its sequence number.
const statusWords = 8 + 512/8

// statusPage is memory that a rank reads without asking, under a sequence lock.
type statusPage struct {
	file *os.File

	mu     sync.Mutex
	mapped []byte // nil once closed
}

func newStatusPage() (*statusPage, error) {
	const size = 8 * (1 + statusWords)
	f, err := newMemfd("kedge-status", make([]byte, size))
	if err != nil {
		return nil, err
	}
	mapped, err := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		f.Close()
		return nil, err
	}
	return &statusPage{file: f, mapped: mapped}, nil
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
	rest := p.mapped
	words, ok := cut[atomic.Uint64](&rest, 1+statusWords)
	if !ok {
		return
	}
	words[0].Add(1)
	for i, word := range next {
		words[1+i].Store(word)
	}
	words[0].Add(1)
}

func (p *statusPage) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	_ = unix.Munmap(p.mapped) // cannot fail on what Mmap returned
	p.mapped = nil
	p.file.Close()
}
