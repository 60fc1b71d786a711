package sim

import (
	"time"

	"halyard.example/kedge/internal/format/pb"
)

// inquest is what the checker knows of how long a leader has missed each node.
type inquest struct {
	began  time.Time
	parted map[string]time.Time
}

// notePartingOf leaves out a session whose greeting never came, or that only waited in the lobby.
func notePartingOf(l *leader, n *node, now time.Time) {
	if l.parted == nil {
		l.parted = map[string]time.Time{}
	}
	if _, absent := l.c.Verdicts()[n.name]; !absent {
		l.parted[n.name] = now
	}
}

// checkVerdicts requires that a living node gets time to connect, and that no job waits for a dead one for good.
func checkVerdicts(w *world, l *leader) {
	const toRedial, toRegroup, most = 300 * time.Millisecond, 750 * time.Millisecond, 15 * time.Second
	// A node may live with no session. Its peers' word of that stands for their patience, and then until the leader's next round.
	const toLearn = patience*tick + time.Second
	if l.began.IsZero() {
		l.began = w.now
	}
	verdicts := l.c.Verdicts()
	for _, n := range w.nodes {
		verdict, absent := verdicts[n.name]
		led := w.now.Sub(l.began)
		missed := min(led, w.now.Sub(l.parted[n.name]))
		hadTime := led >= toRegroup && missed >= toRedial
		switch {
		case !absent:
		case verdict == pb.NodeStatus_LOST && n.up && !hadTime:
			w.violate("%s lives, and is called lost after %v by a leader of %v", n.name, missed, led)
		case verdict != pb.NodeStatus_LOST && !n.up && missed > most && w.now.Sub(n.died) > toLearn && l.c.Standing(n.name).Sick == nil:
			w.violate("%s is dead, and still %v after %v", n.name, verdict, missed)
		}
	}
}
