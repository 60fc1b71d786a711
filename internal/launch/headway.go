package launch

import (
	"time"

	"halyard.example/kedge/internal/format/pb"
)

// headway tells when the cluster last moved bytes for the job. Every wait for the cluster counts from then.
type headway struct {
	counts [3]int64
	moved  time.Time
}

func (h *headway) update(now time.Time, status *pb.Status) {
	for i, count := range [...]int64{status.GetRun().GetProgress(), status.GetDrain().GetBytesDone(), status.GetVerifyBytesDone()} {
		if count > 0 && count != h.counts[i] {
			h.counts[i], h.moved = count, now
		}
	}
}

// still returns how long nothing has moved, counting from began at the earliest.
func (h *headway) still(now, began time.Time) time.Duration {
	return min(now.Sub(began), now.Sub(h.moved))
}

// vainTries is how often a drain must have fallen back before that is held against it.
const vainTries = 3

// setbacks tells a drain that only repeats itself, as into a full store, from one that gets on. Both move bytes.
type setbacks struct {
	id      uint64
	done    int64
	falling bool
	kept    int64     // the most that a setback has left
	since   time.Time // of the first setback that left so much
	count   int       // since then
}

// update returns for how long the drain has failed and kept nothing more, counting from began at the earliest. It is 0
// except as the drain starts over, so a try that is under way is never judged by earlier ones. A stored bundle clears the error.
func (b *setbacks) update(now, began time.Time, status *pb.Status) (vain time.Duration) {
	if b == nil || status == nil {
		return 0
	}
	d := status.Drain
	switch {
	case status.StoreError == "" || d.GetId() != b.id:
		*b = setbacks{id: d.GetId()}
	case d.GetBytesDone() < b.done:
		b.falling = true
	case d.GetBytesDone() > b.done && b.falling:
		if b.count == 0 || b.done > b.kept {
			b.kept, b.since, b.count = b.done, now, 0
		}
		if b.falling, b.count = false, b.count+1; b.count >= vainTries {
			vain = min(now.Sub(began), now.Sub(b.since))
		}
	}
	b.done = d.GetBytesDone()
	return vain
}
