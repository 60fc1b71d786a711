package triage

import (
	"slices"

	"halyard.example/kedge/internal/control/fitness"
	"halyard.example/kedge/internal/format/pb"
)

// If a node reaches the leader in none of so many domains, the fault is its own, and the lead stays.
const mostMoves = 2

// judgeShutOut finds the nodes that are alive, but get no session. The soundings cover only some paths, and
// no firewall for connections. So such a node counts as cut off from the leader's domain, which moves the lead.
func (tr *Triage) judgeShutOut() {
	if !tr.fleet.AnyAbsent() || tr.fleet.Self() == nil {
		return
	}
	home, sounded := tr.fleet.Self().Domain(), map[string]bool{}
	for _, n := range tr.fleet.Live() {
		for _, p := range n.Up().GetReport().GetPaths() {
			sounded[p.From] = sounded[p.From] || n.Domain() != home && !p.Quiet && p.Lossy == 0
		}
	}
	for _, n := range tr.fleet.Absent() {
		c := chartOf(n)
		if !sounded[n.Name()] || c.shutOut.Before(n.Changed()) {
			c.shutOut = tr.term.Now()
		}
		apart := tr.record.Of(n.Name(), "").Sick.GetApart()
		if tr.term.Since(c.shutOut) > 4*tr.fleet.ReconnectTime() && !tr.record.IsSick(domainOf(n)) && len(apart) < mostMoves && !slices.Contains(apart, home) {
			tr.record.Note(fitness.Finding{Subject: fitness.Subject{Name: n.Name()}, Cause: pb.Ailment_CUT, Apart: append(slices.Clone(apart), home)}, tr.term.Now())
		}
	}
}
