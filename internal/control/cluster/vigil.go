package cluster

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/format/ledger"
)

// vigil notices that this process has stood still for longer than a lease. Another allocation may then have had the job and have
// ended, and only the store could say so. Until the store has been read, the node confirms no commit in its place.
type vigil struct {
	mu     sync.Mutex
	awake  time.Time
	doubts atomic.Int32 // pauses after which the store has yet to answer
}

// noteAwake is called at each word from a leader, and while the member waits or looks for one.
func (m *member) noteAwake(e *era) {
	v := &m.vigil
	v.mu.Lock()
	defer v.mu.Unlock()
	before := v.awake
	if v.awake = time.Now(); e == nil || before.IsZero() || v.awake.Sub(before) <= m.pace().StrangersLease() {
		return
	}
	v.doubts.Add(1)
	go func() {
		m.insist(e.ctx, func(try context.Context) bool {
			entry, err := ledger.Read(try, m.Store)
			return err == nil && entry.Epoch == e.number && entry.Nonce == e.nonce
		})
		v.doubts.Add(-1)
		signal(m.records.changed)
	}()
}
