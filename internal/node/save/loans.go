package save

import (
	"sync"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/snapshot"
)

// leastLoanBytes take about a millisecond to compress, which is less than any turn that the kernel gives.
const leastLoanBytes = 1 << 20

// loans are the cores that a draft's ranks have lent it. All go back together, once those ranks' chunks are compressed, since the next step waits for the last.
type loans struct {
	mu       sync.Mutex
	pending  map[*capture]bool
	giveBack []func()
}

// WantsCore implements snapshot.Borrower.
func (c *capture) WantsCore() bool {
	return c.draft.state >= leastLoanBytes && c.shard.Bytes > 0 && c.seat.HindersBurst()
}

// Borrow implements snapshot.Borrower. It comes before any chunk is ready.
func (c *capture) Borrow(giveBack func()) {
	l := &c.draft.loans
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pending == nil {
		l.pending = map[*capture]bool{}
	}
	l.pending[c], l.giveBack = true, append(l.giveBack, giveBack)
}

// Copied implements snapshot.Borrower.
func (c *capture) Copied() { c.resumed() }

// Pull implements snapshot.Borrower. The next fetch is queued before this chunk is compressed, so that a large shard can have many cores.
func (c *capture) Pull(fetch snapshot.Fetch) {
	pin := c.buffer.Retain()
	c.draft.saver.Sched.Start(c.numaNode, bundle.ChunkBytes, func() {
		defer pin.Release()
		scratch, release, err := c.draft.saver.held.Pool.Rooms.Take()
		if err != nil {
			fetch(nil)
			return
		}
		defer release()
		if chunk, ok := fetch(scratch); ok {
			c.Pull(fetch)
			c.take(uint32(chunk), scratch)
		}
	})
}

// settle takes in that there is no more work on c. It may be called again.
func (l *loans) settle(c *capture) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if delete(l.pending, c); len(l.pending) == 0 {
		for _, giveBack := range l.giveBack {
			giveBack()
		}
		l.giveBack = nil
	}
}
