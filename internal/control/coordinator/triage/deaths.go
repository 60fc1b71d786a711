package triage

import (
	"maps"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// This is the one place that judges whether a node with no session is lost to the job. Launchers act on the verdict, and time nothing themselves.

const (
	// redial lets a living agent connect again, and the rest of a dying rack follow, so that one relaunch serves for all.
	redial = 300 * time.Millisecond
	// regroupWait lets the agents find a new leader, which at first has met none. stragglerWait is what the rest get, once most have.
	regroupWait   = 3 * time.Second
	stragglerWait = 3 * timing.Glance
	// scatterWait lets them return to a leader that was cut off, or elect another.
	scatterWait = 3 * regroupWait
	// sickWait is for a node on a network that is known to be bad, and soundedWait for one that is known to be alive there.
	sickWait    = 30 * time.Second
	soundedWait = 10 * time.Minute
)

// inquest is what bears on all absences at once.
type inquest struct {
	regroupedBy  time.Time
	scatteredAt  time.Time         // when nodes of several domains had last just gone down
	formerLeader string            // its address
	seats        map[string]string // the first voters' names, by address
}

// NoteParting takes in whether the agent has ended, with whose session n has just gone down.
func NoteParting(n *fleet.Node, ended bool) { chartOf(n).ended = ended }

// NoteGreeting takes in the address of the leader that a node has lost, if this is a new one.
func (tr *Triage) NoteGreeting(first *pb.Up) {
	if first.Hello.Name == tr.term.Config().Hello.Name && tr.formerLeader == "" {
		tr.formerLeader = first.Failed
	}
}

// Regrouping reports whether living nodes may still be on their way to this leader.
func (tr *Triage) Regrouping() bool {
	return tr.regroupedBy.IsZero() || tr.term.Now().Before(tr.regroupedBy)
}

func (tr *Triage) followAbsences() {
	now := tr.term.Now()
	if tr.regroupedBy.IsZero() {
		tr.regroupedBy, tr.seats = now.Add(regroupWait), map[string]string{}
		for _, v := range tr.roles.Voters() {
			tr.seats[v.Address] = v.Name
		}
	}
	if soon := now.Add(stragglerWait); !tr.mostHeard.IsZero() && soon.Before(tr.regroupedBy) {
		tr.regroupedBy = soon
	}
	if !tr.Regrouping() && tr.fleet.AnyAbsent() && tr.justScattered() {
		tr.scatteredAt = now
	}
}

// justScattered reports whether nodes of several domains went down together a moment ago. It is then more likely the leader that was away.
func (tr *Triage) justScattered() bool {
	const several, together = 3, time.Second
	latest := map[string]time.Duration{} // by domain
	for _, n := range tr.fleet.All() {
		if n.Live() || !tr.fleet.Ours(n) || chartOf(n).ended {
			continue
		}
		if ago, seen := latest[n.Domain()]; tr.DownFor(n) < regroupWait && (!seen || tr.DownFor(n) < ago) {
			latest[n.Domain()] = tr.DownFor(n)
		}
	}
	agos := slices.Sorted(maps.Values(latest))
	return len(agos) >= several && agos[several-1]-agos[0] <= together
}

// DownFor returns how long n has had no session, under this leader and the last.
func (tr *Triage) DownFor(n *fleet.Node) time.Duration {
	if since := n.DownSince(); !since.IsZero() {
		return tr.term.Since(since)
	}
	return tr.term.Since(n.Changed())
}

// Verdict judges a node that is down.
func (tr *Triage) Verdict(n *fleet.Node) pb.NodeStatus_Verdict {
	mayYetFindLeader := tr.Regrouping() && !chartOf(n).ended && n.Name() != tr.seats[tr.formerLeader]
	switch {
	case tr.term.Since(n.Changed()) < redial || mayYetFindLeader:
		return pb.NodeStatus_MISSED
	case tr.DownFor(n) < tr.worthWaiting(n):
		return pb.NodeStatus_AWAITED
	}
	return pb.NodeStatus_LOST
}

// worthWaiting returns how long a running job should wait for a node that is likely to return. Either it is
// replaced for being sick, or a relaunch would put the job back on the same nodes.
func (tr *Triage) worthWaiting(n *fleet.Node) time.Duration {
	c, sickness := chartOf(n), tr.fleet.Standing(n).Sick
	switch {
	case c.heard && sickness != nil:
		return soundedWait
	case c.heard:
		return sickWait
	case c.ended:
	case sickness.GetDomain():
		return sickWait
	case tr.term.Since(tr.scatteredAt) < scatterWait:
		return scatterWait
	}
	return 0
}
