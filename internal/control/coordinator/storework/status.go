package storework

import (
	"cmp"
	"slices"
	"time"

	"halyard.example/kedge/internal/format/pb"
)

// lastTookMs returns the time of the last drain that has one, or 0, and how much of that was a stall.
func (w *Work) lastTookMs() (took, stall int64) {
	for _, e := range slices.Backward(w.cat.Events) {
		if e.Kind == "durable" && e.TookMs > 0 {
			return e.TookMs, e.StallMs
		}
	}
	return 0, 0
}

func (w *Work) DrainStatus() *pb.DrainStatus {
	s := &pb.DrainStatus{Slots: uint32(w.tasks.SlotsInAll()), SlotsBusy: uint32(w.tasks.Busy())}
	s.LastTookMs, s.LastStallMs = w.lastTookMs()
	if w.resting {
		s.RestsMs = max(1, w.restLeft().Milliseconds())
	}
	k := w.cat.Find(w.cat.Drain.Id)
	if k == nil {
		return s
	}
	s.Id, s.StillMs = k.Record.Id, w.term.Since(w.drainMoved).Milliseconds()
	for _, t := range w.tasks.All() {
		s.Setback = cmp.Or(s.Setback, t.Setback())
	}
	s.BytesDone, s.Bytes = w.DrainedBytes(k)
	age := max(w.term.Since(time.UnixMilli(w.cat.Drain.StartedUnixMs)), time.Millisecond)
	s.AgeMs, s.BytesPerS = age.Milliseconds(), int64(float64(s.BytesDone)/age.Seconds())
	return s
}
