package sim

import (
	"maps"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/coordinator/triage"
	"halyard.example/kedge/internal/format/pb"
)

// inquest is what the checker knows of how long a leader has missed each node.
type inquest struct {
	began  time.Time
	parted map[string]time.Time
	mute   map[string]time.Time // when each node's host last could not have answered
	hails  []openHail
	// These are as the catalog had them before the leader was deposed.
	absences  []*pb.Absence
	addressed map[string]string
}

type openHail struct {
	triage.Hail
	began time.Time
}

func hostAnswers(l *leader, n *node) bool { return n.up && n.side == l.node.side }

func beginHails(w *world, l *leader) {
	for _, hail := range l.c.Hails() {
		l.hails = append(l.hails, openHail{hail, w.now})
	}
}

// followHails ends those that have a sign. Half of the dead nodes have lost their power, and the rest only their agents.
func followHails(w *world, l *leader) {
	if l.mute == nil {
		l.mute = map[string]time.Time{}
	}
	for _, n := range w.nodes {
		if !hostAnswers(l, n) {
			l.mute[n.name] = w.now
		}
	}
	l.hails = slices.DeleteFunc(l.hails, func(h openHail) bool {
		i, sign := slices.IndexFunc(w.nodes, func(n *node) bool { return n.name == h.Address }), triage.Silent
		switch {
		case i >= 0 && hostAnswers(l, w.nodes[i]):
			sign = triage.Answers
		case i >= 0 && w.nodes[i].side == l.node.side && w.nodes[i].hello.GetIncarnation()&2 == 0:
			sign = triage.Refuses
		case w.now.Sub(h.began) < h.Wait:
			return false
		}
		l.inbox = append(l.inbox, func() { l.c.Hailed(h.Hail, sign, w.now) })
		return true
	})
}

// onlyStalls reports whether n's host has answered ever since before this leader missed it, and no leader has missed it for long.
func onlyStalls(w *world, l *leader, n *node, missed time.Duration) bool {
	const toStall = 10 * time.Second
	for _, a := range l.absences {
		if a.Name == n.name {
			missed = max(missed, w.now.Sub(time.UnixMilli(a.SinceUnixMs)))
		}
	}
	return l.addressed[n.name] != "" && l.mute[n.name].Before(w.now.Add(-missed-tick)) && missed < toStall-time.Second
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

// checkVerdicts requires that a living node gets time to connect, that a stalled one gets far more, and that no job waits for a dead one for good.
func checkVerdicts(w *world, l *leader) {
	const toRedial, toRegroup, most = 300 * time.Millisecond, 750 * time.Millisecond, 15 * time.Second
	// A node may live with no session. Its peers' word of that stands for their patience, and then until the leader's next round.
	const toLearn = patience*tick + time.Second
	if l.began.IsZero() {
		l.began = w.now
	}
	if l.term == l.group.term {
		l.absences, l.addressed = slices.Clone(l.group.cat.Absences), maps.Clone(l.group.cat.Addresses)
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
		case verdict == pb.NodeStatus_LOST && onlyStalls(w, l, n, missed):
			w.violate("%s is called lost after %v, on a host that answers", n.name, missed)
		case verdict != pb.NodeStatus_LOST && !n.up && missed > most && w.now.Sub(n.died) > toLearn && l.c.Standing(n.name).Sick == nil:
			w.violate("%s is dead, and still %v after %v", n.name, verdict, missed)
		}
	}
}
