package snapshot

import (
	"math"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Borrower is a Capture that can use its rank's core, once the rank has made its copy.
type Borrower interface {
	// WantsCore reports whether the job gains if the rank waits while the snapshot is compressed.
	WantsCore() bool
	// Borrow calls giveBack once the rank may go on. That does not block.
	Borrow(giveBack func())
	// Copied says that the rank copies no more for now. Complete may come much later, once its outputs are synced.
	Copied()
	// Pull calls fetch again and again, one call at a time, until it reports false. It does not block.
	Pull(fetch Fetch)
}

// borrow asks the rank to wait at the end of its call, unless that would gain nothing. The rank decides for how long at most.
func (c *capture) borrow() {
	borrower, can := c.Capture.(Borrower)
	if !can || c.lazy || len(c.files) > 0 || !borrower.WantsCore() {
		return
	}
	page, call := c.session.page, uint32(c.seq)
	page.ask(borrowing, call)
	borrower.Borrow(func() { page.release(borrowing, call) })
	c.borrower = borrower
}

// wish is a word of the status page, on which the rank sleeps for as long as that names its call.
type wish func(*statusLayout) *atomic.Uint32

func borrowing(s *statusLayout) *atomic.Uint32 { return &s.Borrowing }
func pulling(s *statusLayout) *atomic.Uint32   { return &s.Pulling }

func (p *statusPage) ask(word wish, call uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.shared != nil {
		word(p.shared).Store(call)
	}
}

// release leaves a later call alone.
func (p *statusPage) release(word wish, call uint32) {
	const futexWake = 1
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.shared != nil && word(p.shared).CompareAndSwap(call, 0) {
		_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word(p.shared))), futexWake, math.MaxInt32) // or the rank's time runs out
	}
}
