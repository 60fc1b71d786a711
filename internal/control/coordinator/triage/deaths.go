package triage

import (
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
	// blipWait lets them return to a leader that was cut off, or elect another.
	blipWait = 3 * regroupWait
	// sickWait is for a node on a network that is known to be bad, and soundedWait for one that is known to be alive there.
	sickWait    = 30 * time.Second
	soundedWait = 10 * time.Minute
)

// inquest is what bears on all absences at once.
type inquest struct {
	regroupedBy  time.Time
	regrouped    bool              // that time has passed
	formerLeader string            // its address
	seats        map[string]string // the first voters' names, by address
	blips
}

// NoteParting takes in whether the agent has ended, with whose session n has just gone down.
func (tr *Triage) NoteParting(n *fleet.Node, ended bool) {
	if chartOf(n).ended = ended; !ended {
		tr.NoteFalter(n, n.Changed())
	}
}

// NoteGreeting takes in the address of the leader that a node has lost, if this is a new one.
func (tr *Triage) NoteGreeting(first *pb.Up, now time.Time) {
	if first.Hello.Name != tr.term.Config().Hello.Name || tr.formerLeader != "" {
		return
	}
	// One that succeeds itself has been away, and the nodes are looking for any other leader first.
	if tr.formerLeader = first.Failed; first.Failed != "" && first.Failed == first.Hello.ControlAddress {
		tr.voters.last = now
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
	if tr.regrouped || tr.Regrouping() {
		return
	}
	tr.regrouped = true
	for _, n := range tr.fleet.Absent() {
		if !chartOf(n).ended && tr.DownFor(n) < regroupWait {
			tr.NoteFalter(n, now)
		}
	}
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
	case tr.mayHaveBeenAway():
		return blipWait
	}
	return 0
}
