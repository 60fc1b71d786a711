package facts

import (
	"cmp"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/waits"
)

// Headway tells when the cluster last got further with work for the job. Every wait for the cluster counts from then.
type Headway struct {
	counts [5]int64
	moved  time.Time

	pinsFound uint32 // at most. Each new command looks for them all again.

	drain    uint64 // the one under way
	furthest int64  // that it has got
	failing  bool   // the store was, in the last status
}

// Update takes in a status. Tries at a full store move the same bytes again and again, which is no headway.
func (h *Headway) Update(now time.Time, status *pb.Status) {
	if status == nil {
		return
	}
	if status.PinsFound > h.pinsFound {
		h.pinsFound, h.moved = status.PinsFound, now
	}
	d := status.Drain
	if d.GetId() != 0 && d.Id != h.drain {
		h.drain, h.furthest = d.Id, 0
	}
	retrying := (h.failing || status.StoreError != "") && d.GetId() != 0 && d.BytesDone <= h.furthest
	h.failing, h.furthest = status.StoreError != "", max(h.furthest, d.GetBytesDone())
	drained := int64(status.Totals.GetDurable()) // each of many small drains may show the same bytes
	for i, count := range [...]int64{status.Run.GetProgress(), d.GetBytesDone(), drained, status.VerifyBytesDone, status.StoreUpkeepBytes} {
		if count > 0 && count != h.counts[i] && !retrying {
			h.moved = now
		}
		h.counts[i] = cmp.Or(count, h.counts[i])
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
