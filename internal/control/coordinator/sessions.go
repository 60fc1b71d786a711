package coordinator

import (
	"time"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// Connect starts a node's session, and ends any earlier one. Sessions are
// numbered from 1. The node's copies count only from its new report on.
func (c *Coordinator) Connect(session uint64, first *pb.Up, now time.Time) {
	if c.handover.Receive(session, first) || c.keepers.TurnsAway(session, first.Hello) {
		return
	}
	n, restarted := c.fleet.Greet(first.Hello)
	c.Part(n.Session(), restarted, now)
	now = c.onEpochClock(now)
	if restarted {
		c.copies.NoteRestarted(n)
	}
	c.fleet.Connect(n, session, first, now)
	c.triage.NoteGreeting(first, now)
	c.sender.StartAfresh(n)
	c.recaller.NoteSession()
	c.takeReport(n, first, now)
}

// Report takes in a session's next report. None may be left out.
func (c *Coordinator) Report(session uint64, up *pb.Up, now time.Time) {
	if n := c.fleet.InSession(session); n != nil {
		c.takeReport(n, up, c.onEpochClock(now))
	}
}

func (c *Coordinator) takeReport(n *fleet.Node, up *pb.Up, now time.Time) {
	last, before, troubled := n.Up(), n.StateBytes(), n.DiskTrouble()
	c.copies.TakeChanges(n, c.fleet.Hear(n, up, now))
	c.copies.Caches.Take(n, up.Report.GetCached())
	c.fleet.Departures.Hear(n, up.Leaving)
	c.recaller.Take(n, up.Report.GetMemos())
	if last != nil {
		c.tasks.CountStoreUse(n, last.Report.GetUsage(), up.Report.GetUsage())
		if up.Report.GetUsage().GetRefusals() > last.Report.GetUsage().GetRefusals() {
			c.collector.NoteRefusal(n, last.Report.GetUsage(), before, now)
		}
	}
	c.sender.NoteReport(n, now)
	if after := n.StateBytes(); after > 2*before || before > 2*after || troubled != n.DiskTrouble() {
		c.roles.PlaceAgain()
	}
}

// Falter takes in that a node's host gave no answer at that time, or that its living agent hung up. Its session may yet go on.
func (c *Coordinator) Falter(name string, at time.Time) {
	if n := c.fleet.Named(name); n != nil {
		c.triage.NoteFalter(n, c.onEpochClock(at))
	}
}

// Disconnect ends a session for no known reason.
func (c *Coordinator) Disconnect(session uint64, now time.Time) {
	c.Part(session, false, now)
}

// Part ends a session, whose agent may be known to have ended too.
func (c *Coordinator) Part(session uint64, ended bool, now time.Time) {
	c.handover.Leave(session)
	if n := c.fleet.InSession(session); n != nil {
		c.copies.RemoveCopies(n, n.Up().Report.GetHoldings())
		c.copies.Caches.Take(n, nil)
		c.fleet.Departures.Hear(n, nil)
		c.fleet.Disconnect(n, c.onEpochClock(now))
		c.triage.NoteParting(n, ended)
		c.tasks.Orphan(n)
		c.recaller.NoteSession()
	}
}

// SetVoters tells the coordinator who votes, the leader first.
func (c *Coordinator) SetVoters(voters []*pb.Voter) {
	if c.roles.Seat(voters) {
		c.storeLog.RenewNow()
		c.clock.Repeat()
	}
}

// WantedVoters returns who should vote, or nil while that is not yet clear.
func (c *Coordinator) WantedVoters() []*pb.Voter { return c.roles.WantedVoters() }

// Audit returns what is known of each node that has a session, and any fault in what has been made of that. It is for tests.
func (c *Coordinator) Audit() (map[string]*pb.Up, error) {
	known := map[string]*pb.Up{}
	for _, n := range c.fleet.Heard() {
		known[n.Name()] = n.Up()
	}
	return known, c.copies.Audit()
}
