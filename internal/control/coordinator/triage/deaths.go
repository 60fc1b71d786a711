package triage

import (
	"cmp"
	"time"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/timesheet"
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
	// An agent that stands still on a host that answers gets one part in stallShare of what a relaunch would cost.
	// The least is more than a busy machine starves one for. After the most, the calls would fill the queue of its port.
	stallShare                    = 10
	leastStallWait, mostStallWait = 10 * time.Second, 100 * time.Second
)

// inquest is what bears on all absences at once.
type inquest struct {
	regroupedBy  time.Time
	regrouped    bool              // that time has passed
	formerLeader string            // its address
	seats        map[string]string // the first voters' names, by address
	greeted      time.Time         // when a node last connected
	hailing      int               // hails under way
	blips
}

// NoteParting takes in whether the agent has ended, with whose session n has just gone down.
func (tr *Triage) NoteParting(n *fleet.Node, ended bool) {
	if chartOf(n).search = (search{sign: Refuses}); !ended {
		chartOf(n).sign = Silent
		tr.NoteFalter(n, n.Changed())
	}
}

// NoteStall takes in, after NoteParting, that n's host answered to the last.
func (tr *Triage) NoteStall(n *fleet.Node) { chartOf(n).sign = Answers }

// NoteGreeting takes in the address of the leader that a node has lost, if this is a new one.
func (tr *Triage) NoteGreeting(first *pb.Up, now time.Time) {
	if tr.greeted = now; first.Hello.Name != tr.term.Config().Hello.Name || tr.formerLeader != "" {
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
		if sign := chartOf(n).sign; (sign == Silent || sign == NoSign && !tr.sought(n)) && tr.DownFor(n) < regroupWait {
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
	seenToEnd := chartOf(n).sign == Refuses && chartOf(n).hailed.IsZero() // a hail may have found the port of an agent that has a successor
	mayYetFindLeader := tr.Regrouping() && !seenToEnd && !tr.led(n) || tr.awaitsSign(n)
	switch {
	case tr.term.Since(n.Changed()) < redial || mayYetFindLeader:
		return pb.NodeStatus_MISSED
	case tr.DownFor(n) < tr.worthWaiting(n):
		return pb.NodeStatus_AWAITED
	}
	return pb.NodeStatus_LOST
}

// led reports whether n was the last leader.
func (tr *Triage) led(n *fleet.Node) bool { return n.Name() == tr.seats[tr.formerLeader] }

// stallWait returns how long an agent may stand still.
func (tr *Triage) stallWait() time.Duration {
	sheet := timesheet.Sheet{State: (*timesheet.State)(cmp.Or(tr.term.Catalog().Next.Timesheet, &pb.Timesheet{}))}
	return min(max(time.Duration(sheet.RelaunchMs())*time.Millisecond/stallShare, leastStallWait), mostStallWait)
}

// bearsStall reports whether n's absence is no outage. Stalls become one when they add up to the wait for a single one.
func (tr *Triage) bearsStall(n *fleet.Node) bool {
	c := chartOf(n)
	return tr.awaitsSign(n) || c.sign == Answers && c.stalls < tr.stallWait()
}

// worthWaiting returns how long a running job should wait for a node that is likely to return. Either it is
// replaced for being sick, or a relaunch would put the job back on the same nodes.
func (tr *Triage) worthWaiting(n *fleet.Node) (wait time.Duration) {
	c, sickness := chartOf(n), tr.fleet.Standing(n).Sick
	if c.sign == Answers {
		wait = tr.stallWait()
	}
	switch {
	case c.heard && sickness != nil:
		return soundedWait
	case c.heard:
		return max(wait, sickWait)
	case c.sign == Refuses:
	case sickness.GetDomain():
		return max(wait, sickWait)
	case tr.mayHaveBeenAway():
		return max(wait, blipWait)
	}
	return wait
}
