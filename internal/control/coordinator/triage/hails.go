package triage

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/timing"
)

// A kernel answers however starved its processes are. So a node with no session is judged by its host: the end of a session shows
// how that stands, and a new leader hails the hosts of the nodes that have not come. One that answers is hailed again at each heartbeat.

// mostHails bounds the leader's descriptors.
const mostHails = 256

// Sign is what a node's host has shown.
type Sign int

// The signs.
const (
	NoSign  Sign = iota // it has not been hailed, or the leader's own call failed
	Silent              // it has lost its power or its link
	Answers             // its agent's port is open
	Refuses             // its agent has ended
)

// Hail is an order to call a control port until it gives a sign.
type Hail struct {
	Address string
	Wait    time.Duration // after which it is Silent

	node    *fleet.Node
	absence time.Time // its start
}

// search is what is known of a node's host during one absence.
type search struct {
	sign     Sign
	hailed   time.Time // when the last hail began
	open     bool      // that is under way
	falterAt time.Time // when it will have been unanswered for half of its time; zero once that is noted
}

func (tr *Triage) address(n *fleet.Node) string { return tr.term.Catalog().Addresses[n.Name()] }

// sought reports whether n has been absent since this leader began, and a hail has yet to show why.
func (tr *Triage) sought(n *fleet.Node) bool {
	c := chartOf(n)
	return c.sign == NoSign && (c.open || c.hailed.IsZero()) && tr.address(n) != "" && tr.DownFor(n) < tr.stallWait()
}

// awaitsSign reports whether the verdict on n waits for that hail. The voters have borne the last leader's silence already.
func (tr *Triage) awaitsSign(n *fleet.Node) bool {
	if c := chartOf(n); tr.led(n) && c.open && tr.term.Since(c.hailed) >= redial {
		return false
	}
	return tr.sought(n) && tr.term.Since(n.Changed()) < blipWait
}

// Hails returns those that are due.
func (tr *Triage) Hails() (hails []Hail) {
	if !tr.fleet.AnyAbsent() {
		return nil
	}
	absent, pace, now := tr.fleet.Absent(), tr.fleet.Pace(), tr.term.Now()
	// Thousands of calls would hold up the very nodes that are on their way. Only the last leader's rack is likely to have gone with it.
	if len(absent) > mostHails && tr.term.Since(tr.greeted) < stragglerWait {
		former := tr.fleet.Named(tr.seats[tr.formerLeader])
		absent = slices.DeleteFunc(absent, func(n *fleet.Node) bool { return former == nil || n.Domain() != former.Domain() })
	}
	for _, n := range absent {
		c, wait := chartOf(n), pace.Hail
		switch {
		case c.open || tr.hailing == mostHails:
			continue
		case tr.sought(n):
			wait = max(stragglerWait, pace.Hail-timing.Glance-pace.Election()-tr.DownFor(n)) // one that went with the last leader has been silent since
		case c.sign != Answers || tr.term.Since(c.hailed) < pace.Heartbeat || tr.DownFor(n) >= tr.stallWait():
			continue
		}
		c.hailed, c.open, c.falterAt = now, true, now.Add(wait/2)
		tr.hailing++
		hails = append(hails, Hail{Address: tr.address(n), Wait: wait, node: n, absence: n.Changed()})
	}
	return hails
}

// Hailed takes in the sign that a hail has got.
func (tr *Triage) Hailed(hail Hail, sign Sign, now time.Time) {
	tr.hailing--
	n := hail.node
	if n.Live() || !n.Changed().Equal(hail.absence) {
		return
	}
	c := chartOf(n)
	if c.open = false; sign != NoSign {
		c.sign = sign
	}
	if sign == Silent || sign == Refuses {
		fleet.NoteGone(tr.fleet, n)
	}
	if sign != Silent {
		return
	}
	// If the leader itself is cut off, other hails are about to end so too.
	for _, other := range tr.fleet.Absent() {
		if o := chartOf(other); other == n || o.open && !o.falterAt.IsZero() && !now.Before(o.falterAt) {
			tr.NoteFalter(other, now)
			o.falterAt = time.Time{}
		}
	}
}
