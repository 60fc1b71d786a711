package snapshot

import (
	"sync"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/base/proc"
)

// Offer is a buffer that is set aside for a rank's next snapshot.
type Offer interface {
	Buffer
	// Redeem says that the rank has taken the buffer, so what it held is gone.
	Redeem()
	// Release follows Redeem, once the rank can write to the buffer no more.
	Release()
}

// Ticket lets a rank start a snapshot without waiting for the agent. It is a
// word of shared memory that names a buffer. The rank takes the buffer, or the
// host takes it back, by swapping that word for zero. Its methods never block.
type Ticket struct {
	mu    sync.Mutex
	word  *atomic.Uint64 // nil once the rank has gone
	offer Offer          // until it is withdrawn or redeemed

	advised *atomic.Uint64 // another word of the same page
}

// Advised reports whether the rank has called kedge_advise since the last look. A nil Ticket's has not.
func (t *Ticket) Advised() bool {
	if t == nil {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.word != nil && t.advised.Swap(0) != 0
}

// Show makes an offer. The ticket must be Blank. A rank can take only a buffer
// that it has mapped, from Prepare or for an earlier snapshot.
func (t *Ticket) Show(offer Offer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.offer = offer
	t.word.Store(offer.ID())
}

// Blank says that every offer so far has been withdrawn or redeemed.
func (t *Ticket) Blank() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.offer == nil
}

// Withdraw ends the offer, unless the rank has taken it. Then Redeem will follow.
func (t *Ticket) Withdraw() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.offer != nil && t.word != nil && t.word.CompareAndSwap(t.offer.ID(), 0) {
		t.offer = nil
	}
	return t.offer == nil
}

// Taken says that the rank may be writing to the offered buffer.
func (t *Ticket) Taken() bool { return t.taken() != nil }

func (t *Ticket) taken() Offer {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.offer != nil && t.word != nil && t.word.Load() == t.offer.ID() {
		return nil
	}
	return t.offer
}

// redeem returns the offer that the rank has taken, or nil.
func (t *Ticket) redeem() Offer {
	offer := t.taken()
	if offer == nil {
		return nil
	}
	offer.Redeem() // while Taken still says so
	t.mu.Lock()
	defer t.mu.Unlock()
	t.offer = nil
	return offer
}

func (t *Ticket) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.word = nil
}

// refused stands in for the Capture of a snapshot that the host turned down
// after the rank had taken its buffer. The copy runs its course, for nothing.
type refused struct{ offer Offer }

func (r refused) Buffer() Buffer            { return r.offer }
func (refused) HasFreeCore() bool           { return false }
func (refused) Ready(int)                   {}
func (refused) Complete(_, _ time.Duration) {}
func (refused) Void(*Skipped)               {}
func (refused) Release()                    {}

// strand keeps a taken buffer that came without a table. Nothing then tells when the
// rank stops writing to it, but its next checkpoint call or the end of its process.
func (s *session) strand(offer Offer) {
	if offer == nil {
		return
	}
	calls := s.begun.Load()
	s.tasks.Go(func() {
		for s.begun.Load() == calls && !(proc.ID{PID: s.pid}).Ended() && s.alive.Err() == nil {
			time.Sleep(longestPoll)
		}
		offer.Release()
	})
}
