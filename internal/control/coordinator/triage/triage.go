// Package triage gathers the evidence for the record of health, and is all that changes it.
package triage

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/control/coordinator/attempts"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/roles"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/control/fitness"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// roundEvery is a little under a heartbeat, so that the step after each has a round.
const roundEvery = 3 * timing.Glance

// Triage looks at every node about once a beat.
type Triage struct {
	term     *term.Term
	fleet    *fleet.Fleet
	roles    *roles.Roles
	attempts *attempts.Attempts
	record   *fitness.Record

	looked    time.Time
	mostHeard time.Time               // since when most nodes are up, or zero
	suspected map[fitness.Subject]int // for their paths, in so many rounds in a row
	inquest
}

// New returns the Triage of a new leader.
func New(tm *term.Term, fl *fleet.Fleet, ro *roles.Roles, at *attempts.Attempts) *Triage {
	return &Triage{term: tm, fleet: fl, roles: ro, attempts: at, record: fl.Record()}
}

// chart is what is kept of one node.
type chart struct {
	counted time.Time // the start of its last absence that was looked at
	heard   bool      // it is down only for a bad network: other nodes get its soundings, though not all of them
	shutOut time.Time // since when it has been down, while other nodes get all of its soundings
	search
	stalls time.Duration // for which its agent has stood still, since that last counted as an outage
}

func chartOf(n *fleet.Node) *chart { return fleet.Notes[chart](n) }

// Step makes a round if one is due, and logs what has changed.
func (tr *Triage) Step() {
	if tr.mostHeard = term.Earliest(tr.mostHeard, tr.term.Now()); 2*len(tr.fleet.Live()) <= len(tr.fleet.All()) {
		tr.mostHeard = time.Time{}
	}
	tr.followAbsences()
	round := tr.term.Since(tr.looked)
	if round < roundEvery {
		return
	}
	tr.looked = tr.term.Now()
	tr.judgePaths()
	tr.judgeShutOut()
	tr.judgeOutages(round)
	tr.judgeLateness()
	tr.judgeReads()
	tr.judgeLeader()
	tr.record.Mend(tr.term.Now())
	for _, change := range tr.record.Changes() {
		tr.log(change)
	}
}

func (tr *Triage) log(change fitness.Change) {
	a := change.After
	tr.term.Log(&pb.Entry{Op: &pb.Entry_Ailment{Ailment: a}})
	sick := a.State == pb.Ailment_SICK
	if a.Domain {
		tr.startAfresh()
	}
	if sick == (change.Before.GetState() == pb.Ailment_SICK) {
		return
	}
	tr.roles.NoteFleetMoved()
	event := &pb.Event{Kind: "well", Detail: a.Name + " is well again"}
	if sick {
		event = &pb.Event{Kind: "sick", Detail: fitness.Explain(a)}
	}
	if !a.Domain {
		event.Node = a.Name
	}
	tr.term.Event(event)
}

// startAfresh has the partners given out again, and forgets the lateness for which the last ones may be to blame.
func (tr *Triage) startAfresh() {
	tr.roles.PlaceAgain()
	tr.attempts.ForgetCrawls()
	for _, n := range tr.fleet.Live() {
		if !tr.fleet.Sick(n) {
			n.Forgive()
		}
	}
}

// judgePaths takes in the findings that last. One round may have only some of a beat's reports, and a cut takes two beats to be seen healed.
func (tr *Triage) judgePaths() {
	before := tr.suspected
	tr.suspected = map[fitness.Subject]int{}
	survey := tr.survey()
	heard, bad := survey.Heard(), make([]int, len(tr.fleet.All()))
	for _, p := range survey.Paths {
		if isBad(p.State) {
			bad[p.From]++
		}
	}
	for i, n := range tr.fleet.All() {
		chartOf(n).heard = bad[i] > 1 && heard[i] // a chance loss must not put off the news of a death
	}
	for _, f := range tr.record.Diagnose(survey) {
		tr.suspected[f.Subject] = before[f.Subject] + 1
		if tr.record.Prolong(f.Subject, tr.term.Now()); before[f.Subject] > 1 || before[f.Subject] > 0 && f.Cause != pb.Ailment_CUT {
			tr.record.Note(f, tr.term.Now())
		}
	}
}

func isBad(p *pb.Path) bool { return p.GetLossy() > 0 || p.GetCut() }

// survey is empty while no path is bad.
func (tr *Triage) survey() (s fitness.Survey) {
	if !slices.ContainsFunc(tr.fleet.Live(), func(n *fleet.Node) bool { return slices.ContainsFunc(n.Up().GetReport().GetPaths(), isBad) }) {
		return s
	}
	positions := make(map[*fleet.Node]int, len(tr.fleet.All()))
	for i, n := range tr.fleet.All() {
		positions[n] = i
		s.Nodes = append(s.Nodes, fitness.Node{Name: n.Name(), Domain: n.Domain(), Live: n.Live(), Works: n.StateBytes() > 0})
	}
	for _, n := range tr.fleet.Live() {
		for _, peer := range tr.roles.Sounded(n) {
			from, member := positions[peer]
			path := fitness.Path{From: from, To: positions[n]}
			for _, state := range n.Up().GetReport().GetPaths() {
				if state.From == peer.Name() {
					path.State = state
				}
			}
			if member && (!path.State.GetCut() || !tr.justBack(n) && !tr.justBack(peer)) {
				s.Paths = append(s.Paths, path)
			}
		}
	}
	return s
}

// justBack reports whether soundings may still tell of a cut that is over.
func (tr *Triage) justBack(n *fleet.Node) bool {
	return n.Live() && tr.term.Since(n.Changed()) < 3*tr.fleet.Pace().Heartbeat
}

// judgeOutages counts each absence once. round is the time since it last did.
func (tr *Triage) judgeOutages(round time.Duration) {
	if !tr.fleet.AnyAbsent() {
		return
	}
	var again []*fleet.Node
	for _, n := range tr.fleet.Absent() {
		tr.record.Prolong(fitness.Subject{Name: n.Name()}, tr.term.Now())
		c, since := chartOf(n), n.Changed()
		if c.sign == Answers && !c.counted.Equal(since) {
			c.stalls += min(round, tr.term.Since(since))
		}
		if c.counted.Equal(since) || !tr.awayByItself(n) || tr.bearsStall(n) {
			continue
		}
		c.counted, c.stalls = since, 0
		outage := fitness.Finding{Subject: fitness.Subject{Name: n.Name()}, Cause: pb.Ailment_OUTAGES}
		if domain := domainOf(n); tr.record.IsSick(domain) {
			tr.record.Prolong(domain, tr.term.Now())
		} else if tr.record.Doubt(outage, tr.term.Now()) {
			again = append(again, n)
		}
	}
	for _, domain := range mostly(tr.fleet.All(), func(n *fleet.Node) bool { return !n.Live() }) {
		tr.record.Prolong(domain, tr.term.Now())
	}
	tr.blame(again, pb.Ailment_OUTAGES, mostly(tr.fleet.All(), func(n *fleet.Node) bool { return tr.fleet.Standing(n).Doubted }))
}

// awayByItself reports whether n has stayed away while most nodes were heard. If they are not, or the leader is sick, it is more likely the leader that is away.
func (tr *Triage) awayByItself(n *fleet.Node) bool {
	if self := tr.fleet.Self(); self != nil && tr.fleet.Sick(self) || tr.wasAway() {
		return false
	}
	lag := tr.fleet.Pace().Lag
	old := !n.DownSince().IsZero() && !n.DownSince().Equal(n.Changed()) // an earlier leader has seen it
	return !old && tr.fleet.Ours(n) && tr.term.Since(n.Changed()) >= 2*lag && !tr.mostHeard.IsZero() && tr.term.Since(tr.mostHeard) >= 4*lag
}

// judgeLateness goes by how the nodes compare with each other in the checkpoints.
func (tr *Triage) judgeLateness() {
	if !slices.ContainsFunc(tr.fleet.Live(), func(n *fleet.Node) bool { return n.Lateness() >= fitness.LateLimit || tr.attempts.Crawls(n) }) {
		return
	}
	working := slices.DeleteFunc(slices.Clone(tr.fleet.Live()), func(n *fleet.Node) bool { return n.StateBytes() == 0 })
	tr.judgeCrawls(working)
	late := slices.DeleteFunc(slices.Clone(tr.fleet.Live()), func(n *fleet.Node) bool { return n.Lateness() < fitness.LateLimit })
	if 2*len(late) <= max(len(working), 2) {
		tr.blame(late, pb.Ailment_LATE, mostly(working, func(n *fleet.Node) bool { return n.Lateness() > 0 }))
	}
}

// judgeReads goes by the trials before a restore.
func (tr *Triage) judgeReads() {
	for _, n := range tr.fleet.Live() {
		if n.TakeDeaf() {
			tr.blame([]*fleet.Node{n}, pb.Ailment_DEAF, nil)
		}
	}
}

// judgeLeader doubts a leader with no ranks that has woken late for half of its beats, while no other voter has for any.
// Every save waits for it. One with ranks shows in their checkpoints, and the lead leaves it anyway.
func (tr *Triage) judgeLeader() {
	const half = 4
	self := tr.fleet.Self()
	if self == nil || self.StateBytes() > 0 || self.Up().GetReport().GetLateBeats() < half || len(tr.roles.Voters()) < 2 {
		return
	}
	if !slices.ContainsFunc(tr.roles.Voters(), func(v *pb.Voter) bool {
		return v.Name != self.Name() && (!tr.roles.Seated(v) || tr.fleet.Named(v.Name).Up().GetReport().GetLateBeats() > 0)
	}) {
		tr.record.Doubt(fitness.Finding{Subject: fitness.Subject{Name: self.Name()}, Cause: pb.Ailment_LATE}, tr.term.Now())
	}
}

// blame makes nodes sick, or in their place those of their domains that share the trouble.
func (tr *Triage) blame(nodes []*fleet.Node, cause pb.Ailment_Cause, shared []fitness.Subject) {
	for _, n := range nodes {
		subject := domainOf(n)
		if !slices.Contains(shared, subject) && !tr.record.IsSick(subject) {
			subject = fitness.Subject{Name: n.Name()}
		}
		tr.record.Note(fitness.Finding{Subject: subject, Cause: cause}, tr.term.Now())
	}
}

// mostly returns the domains in which several of these nodes pass the test, and more than fail it.
func mostly(nodes []*fleet.Node, test func(*fleet.Node) bool) []fitness.Subject {
	return mostlyBy(func(*fleet.Node) int64 { return 1 }, nodes, test)
}

func mostlyBy(weight func(*fleet.Node) int64, nodes []*fleet.Node, test func(*fleet.Node) bool) (domains []fitness.Subject) {
	passed, surplus := map[string]int{}, map[string]int64{}
	for _, n := range nodes {
		if !test(n) {
			surplus[n.Domain()] -= weight(n)
			continue
		}
		surplus[n.Domain()] += weight(n)
		if passed[n.Domain()]++; passed[n.Domain()] == 2 {
			domains = append(domains, domainOf(n))
		}
	}
	return slices.DeleteFunc(domains, func(d fitness.Subject) bool { return surplus[d.Name] <= 0 })
}
