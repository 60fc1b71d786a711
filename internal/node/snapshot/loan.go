package snapshot

import (
	"math"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Borrower is a Capture that can use its rank's core, once the rank has made its copy.
type Borrower interface {
	// WantsCore reports whether the job gains if the rank waits while the snapshot is compressed.
	WantsCore() bool
	// Borrow calls giveBack once the rank may go on. That does not block.
	Borrow(giveBack func())
	// Copied says that the rank has made its copy. Complete may come much later, once its outputs are synced.
	Copied()
}

// borrow asks the rank to wait at the end of its call, unless that would gain nothing. The rank decides for how long at most.
func (c *capture) borrow() {
	borrower, can := c.Capture.(Borrower)
	if !can || c.lazy || len(c.files) > 0 || !borrower.WantsCore() {
		return
	}
	page, call := c.session.page, uint32(c.seq)
	page.borrow(call)
	borrower.Borrow(func() { page.giveBack(call) })
	c.borrower = borrower
}

func (p *statusPage) borrow(call uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.shared != nil {
		p.shared.Borrowing.Store(call)
	}
}

// giveBack leaves a later call's loan alone.
func (p *statusPage) giveBack(call uint32) {
	const futexWake = 1
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.shared != nil && p.shared.Borrowing.CompareAndSwap(call, 0) {
		_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&p.shared.Borrowing)), futexWake, math.MaxInt32) // or the rank's time runs out
	}
}
