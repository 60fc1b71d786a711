package snapshot

import (
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// statusPage is memory that a rank reads without asking, under a sequence lock.
type statusPage struct {
	file   *os.File
	mapped []byte
	ticket Ticket
	stamp  *atomic.Uint64 // the store's

	mu     sync.Mutex
	shared *statusLayout // nil once closed
}

func newStatusPage(stamp *atomic.Uint64) (*statusPage, error) {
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
	return &statusPage{file: f, mapped: mapped, shared: shared, stamp: stamp, ticket: Ticket{word: &shared.Ticket, advised: &shared.Advised}}, nil
}

func (p *statusPage) publish(s Status) {
	next := published{
		Run_number: s.RunNumber, Skips: int64(s.Skips),
		Saved_id: int64(s.Saved.ID), Saved_step: s.Saved.Step, Durable_id: int64(s.Durable.ID), Durable_step: s.Durable.Step,
	}
	if !s.Due.IsZero() {
		next.Due_ns = max(s.Due.UnixNano(), 1)
	}
	if s.Stop {
		next.Stop = 1
	}
	setText(next.Skip_reason[:], s.SkipReason)

	p.mu.Lock()
	defer p.mu.Unlock()
	if p.shared == nil {
		return
	}
	p.shared.Store.Store(p.stamp.Load())
	p.shared.Sequence.Add(1)
	p.shared.Now = next
	p.shared.Sequence.Add(1)
	// A rank that sees a save must see every skip before it.
	p.shared.Skipped_seq.Store(s.SkippedSeq)
	p.shared.Saved_seq.Store(s.SavedSeq)
	p.shared.Settled_seq.Store(s.SettledSeq)
	p.shared.Room_beat.Store(s.RoomBeat)
}

func (p *statusPage) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ticket.close()
	p.shared = nil
	_ = unix.Munmap(p.mapped) // cannot fail on what Mmap returned
	p.file.Close()
}
