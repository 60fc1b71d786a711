package storelog

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// Silence returns how long the store has owed an answer to a renewal of the lease, once that is longer than a busy store takes.
func (w *Writer) Silence() time.Duration {
	if owed := w.term.Since(w.asked); w.renewing && owed > timing.Stranded {
		return owed
	}
	return 0
}

// announceTrouble logs when the store begins to fail, and when it has worked again for a while, so that one that comes and goes makes two events.
func (w *Writer) announceTrouble() {
	trouble := cmp.Or(w.term.StoreError(), w.work.DrainError())
	if trouble == "" && w.Silence() > 0 {
		trouble = "the store does not answer"
	}
	switch {
	case trouble != "":
		if w.troubled.IsZero() {
			w.term.Event(&pb.Event{Kind: "store-down", Detail: strings.ToValidUTF8(trouble, "?")})
		}
		w.troubled = w.term.Now()
	case !w.troubled.IsZero() && w.term.Since(w.troubled) > 2*timing.Stranded:
		w.term.Event(&pb.Event{Kind: "store-up", Detail: "the store works again", SinceUnixMs: w.troubled.UnixMilli()})
		w.troubled = time.Time{}
	}
}

// inheritedTrouble returns now if an earlier leader has said that the store is down.
func inheritedTrouble(events []*pb.Event, now time.Time) time.Time {
	for _, e := range slices.Backward(events) {
		if e.Kind == "store-down" {
			return now
		} else if e.Kind == "store-up" {
			break
		}
	}
	return time.Time{}
}
