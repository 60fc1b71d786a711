package save

import (
	"log/slog"
	"slices"
	"time"

	"halyard.example/kedge/internal/node/hedging"
)

// stages notes when a bundle first reached each stage of its save. The leader sees only the slowest node, and not why it was slow.
type stages struct {
	opened  time.Time
	reached []slog.Attr // in seconds since opened
	hedges  int
	logged  bool
}

func (s *stages) note(stage string, reached bool) {
	if reached && !slices.ContainsFunc(s.reached, func(a slog.Attr) bool { return a.Key == stage }) {
		s.reached = append(s.reached, slog.Float64(stage, float64(time.Since(s.opened).Milliseconds())/1e3))
	}
}

// timeStages logs one line for a bundle, once it is saved.
func (rp *replication) timeStages(view hedging.View) {
	s := &rp.stages
	if s.logged {
		return
	}
	s.note("packed", view.Sealed)
	s.note("on_disk", view.Synced)
	var partner string
	for push := range rp.pushes {
		s.note("sent", view.Sealed && push.Sent >= view.Total)
		if s.note("copied", push.Whole); push.Whole {
			partner = push.Peer.Name
		}
	}
	if s.note("saved", view.Saved); view.Saved {
		s.logged = true
		rp.saver.Log.Info("saved a bundle", "bytes", view.Total, "partner", partner, "hedges", s.hedges, "pause_s", rp.pause.Seconds(), "at_s", slog.GroupValue(s.reached...))
	}
}
