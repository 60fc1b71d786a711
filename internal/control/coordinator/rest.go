package coordinator

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// headline is what a launcher must hear of at once.
type headline struct {
	event           uint64
	live, sickDisks int
	connected, died uint32
	signals         uint32
}

// Beat says that the nodes have just answered a heartbeat.
func (c *Coordinator) Beat() { c.beaten = true }

// restless reports whether a decision may fall due before the next heartbeat, with no event to announce it.
func (c *Coordinator) restless() bool {
	return !c.cat.Recalled || c.restores.Choosing() || c.cat.Unwitnessed || c.roles.Misplaced() || c.runs.Newcomers() || c.desk.AnyRequest() ||
		min(c.term.Since(c.term.Started()), c.term.Since(c.fleet.LastLoss())) < c.fleet.ReconnectTime()+timing.Glance
}

// idle reports whether nothing is under way, and no node is away or sick, so that only slow chores go by the clock.
func (c *Coordinator) idle() bool {
	working := len(c.tasks.All()) > 0 || c.cat.Drain.Id != 0 || c.cat.HasDonors() || c.cat.Shrinks() || c.fleet.Departures.Any()
	return !working && !c.fleet.AnyAbsent() && !slices.ContainsFunc(c.fleet.Live(), func(n *fleet.Node) bool { return c.fleet.Sick(n) || c.tasks.IsGranted(n) })
}

func (c *Coordinator) news() bool {
	before := c.headline
	c.headline = headline{live: len(c.fleet.Live()), connected: c.runs.ConnectedRanks()}
	if n := len(c.cat.Events); n > 0 {
		c.headline.event = c.cat.Events[n-1].Serial
	}
	for _, n := range c.fleet.Live() {
		if n.DiskTrouble() {
			c.headline.sickDisks++
		}
		c.headline.signals += n.Up().GetReport().GetSignals().GetAll()
	}
	for _, p := range c.runs.Parts() {
		c.headline.died += p.Died
	}
	return c.headline != before
}

// Elect has a member seated that can write the store, which this leader cannot.
func (c *Coordinator) Elect(name string) { c.roles.Elect(name) }

// VotersHeard reports whether every voter has a session.
func (c *Coordinator) VotersHeard() bool {
	return !slices.ContainsFunc(c.roles.Voters(), func(v *pb.Voter) bool { return !c.roles.Seated(v) })
}

// SickPeers names the nodes that sound the leader's own, and are known to be to blame for what those paths lose.
func (c *Coordinator) SickPeers() (names []string) {
	if self := c.fleet.Self(); self != nil && !c.fleet.Sick(self) {
		for _, peer := range c.roles.Sounded(self) {
			if c.fleet.Sick(peer) {
				names = append(names, peer.Name())
			}
		}
	}
	return names
}

// refuge returns a voter that may lead, if this leader must not. One that has lately been away will do for want of a better.
func (c *Coordinator) refuge() (best *pb.Voter) {
	if self := c.fleet.Self(); self == nil || !c.fleet.Standing(self).MustYield() || c.term.Since(c.yielded) < c.fleet.Pace().Heartbeat {
		return nil
	}
	for _, v := range c.roles.Voters() {
		if !c.roles.Seated(v) {
			continue
		}
		if standing := c.fleet.Standing(c.fleet.Named(v.Name)); standing.MayLead() || best == nil && !standing.MustYield() {
			best, c.yielded = v, c.term.Now()
		}
	}
	return best
}

// heir returns a voter with no ranks, if this leader has some and this is a good moment for a change.
func (c *Coordinator) heir() *pb.Voter {
	run := c.cat.Running()
	if run == nil || c.headline.connected < run.Size || c.restores.Choosing() || c.restores.UnderWay() || c.fleet.Overdue() || c.term.Since(c.fleet.LastLoss()) < c.fleet.ReconnectTime() {
		c.steady = time.Time{}
		return nil
	}
	if c.steady = term.Earliest(c.steady, c.term.Now()); c.term.Since(c.steady) < c.fleet.ReconnectTime() {
		return nil
	}
	if c.roles.AvoidRun(run.Number) {
		return nil
	}
	hasRanks := func(name string) bool { return c.fleet.Named(name).Run(run.Id).GetConnected() > 0 }
	self := c.fleet.Self()
	busy := len(c.attempts.Open()) > 0 || c.desk.AnyRequest() || c.confirmer.Unconfirmed() || c.confirmer.FirstUnsavedSeq() <= run.SettledSeq || c.term.StoreError() != "" || run.Stop
	if self == nil || !hasRanks(self.Name()) || busy || !c.VotersHeard() || c.term.Since(c.yielded) < timing.Yield {
		return nil
	}
	for _, v := range c.roles.Voters() {
		if !hasRanks(v.Name) && c.fleet.Standing(c.fleet.Named(v.Name)).MayLead() {
			c.yielded = c.term.Now()
			return v
		}
	}
	return nil
}
