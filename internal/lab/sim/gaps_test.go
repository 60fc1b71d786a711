package sim

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// checkGap takes in a gap that a leader has logged. One that no record has may only pass over a single checkpoint, of which nobody has heard.
func checkGap(w *world, gap *pb.Gap) {
	same := func(g *pb.Gap) bool { return g.After == gap.After && g.Before == gap.Before }
	if by := w.fact(gap.Before); by != nil && (gap.Before != gap.After+2 || slices.ContainsFunc(by.record.Gaps, same)) {
		wentOnFrom(w, by)
	} else if gaveUpForRoom(w, gap) || cleanedAfterRecovery(w, gap) {
		return
	} else if f := w.fact(gap.After + 1); f == nil || gap.Before != f.id+1 || !f.saved.IsZero() {
		w.violate("%v is no checkpoint's gap, and does not name one that was never reported", gap)
	} else {
		f.passed = true
	}
}
