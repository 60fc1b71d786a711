package facts

import (
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/waits"
)

// Headway tells when the cluster last moved bytes for the job. Every wait for the cluster counts from then.
type Headway struct {
	counts [4]int64
	moved  time.Time
}

func (h *Headway) Update(now time.Time, status *pb.Status) {
	drained := int64(status.GetTotals().GetDurable()) // each of many small drains may show the same bytes
	for i, count := range [...]int64{status.GetRun().GetProgress(), status.GetDrain().GetBytesDone(), drained, status.GetVerifyBytesDone()} {
		if count > 0 && count != h.counts[i] {
			h.counts[i], h.moved = count, now
		}
	}
}

// Still returns how long nothing has moved, counting from began at the earliest.
func (h *Headway) Still(now, began time.Time) time.Duration {
	return min(now.Sub(began), now.Sub(h.moved))
}

// StuckAfter reports whether a deadline has passed, and the store fails or nothing moves. A drain that is getting on is no
// wait, and to cut it short could cost a whole allocation's work. Tries at a full store move bytes too, so its error counts.
func (h *Headway) StuckAfter(deadline, now, began time.Time, status *pb.Status) bool {
	return !deadline.IsZero() && now.After(deadline) && (status.GetStoreError() != "" || h.Still(now, began) >= waits.SettleWait)
}
