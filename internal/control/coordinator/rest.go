package coordinator

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/control/placement"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// restState lets the leader take as little as it can from a running job.
type restState struct {
	beaten    bool      // this step follows a heartbeat
	newcomers bool      // a run waits to begin
	headline  headline  // as of the last step
	steady    time.Time // since when the run has had all its ranks, and none has restored
	placedFor uint64    // the run whose nodes the voters avoid
	yielded   time.Time
}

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
	return !c.cat.Recalled || c.choosing() || c.cat.Unwitnessed || c.misplaced || c.newcomers || len(c.requests) > 0 ||
		min(c.since(c.started), c.since(c.lastLoss)) < c.reconnectTime()+timing.Glance
}

// choosing reports whether ranks wait to hear which checkpoint to restore.
func (c *Coordinator) choosing() bool {
	for number := range c.rounds {
		if c.cat.Round(number) == nil {
			return true
		}
	}
	return false
}

func (c *Coordinator) news() bool {
	before := c.headline
	c.headline = headline{live: len(c.live), connected: c.connectedRanks()}
	if n := len(c.cat.Events); n > 0 {
		c.headline.event = c.cat.Events[n-1].Serial
	}
	for _, n := range c.live {
		if n.diskTrouble() {
			c.headline.sickDisks++
		}
		c.headline.signals += n.up.GetReport().GetSignals().GetAll()
	}
	for _, p := range c.parts {
		c.headline.died += p.Died
	}
	return c.headline != before
}

// VotersHeard reports whether every voter has a session.
func (c *Coordinator) VotersHeard() bool {
	return !slices.ContainsFunc(c.voters, func(v *pb.Voter) bool { return !c.seated(v) })
}

// describeWork is describe for the choice of voters. It shows where the ranks are only
// once they are steady, or the voters would flee from each node as its ranks start.
func (c *Coordinator) describeWork() []placement.Node {
	nodes := c.describe(c.live)
	run := c.cat.Running()
	for i, n := range c.live {
		if nodes[i].Bytes = 0; run != nil && run.Number == c.placedFor {
			nodes[i].Bytes = int64(n.run(run.Id).GetConnected())
		}
	}
	return nodes
}

// heir returns a voter with no ranks, if this leader has some and this is a good moment for a change.
func (c *Coordinator) heir() *pb.Voter {
	run := c.cat.Running()
	if run == nil || c.headline.connected < run.Size || c.choosing() || c.restoring() || c.Overdue || c.since(c.lastLoss) < c.reconnectTime() {
		c.steady = time.Time{}
		return nil
	}
	if c.steady = earliest(c.steady, c.now); c.since(c.steady) < c.reconnectTime() {
		return nil
	}
	if c.placedFor != run.Number {
		c.placedFor, c.wantedVoters = run.Number, nil
		return nil
	}
	hasRanks := func(name string) bool { return c.nodes[name].run(run.Id).GetConnected() > 0 }
	self := c.nodes[c.config.Hello.Name]
	busy := len(c.attempts) > 0 || len(c.requests) > 0 || c.wanted > c.confirmed || c.firstUnsavedSeq() <= run.SettledSeq || c.storeError != "" || run.Stop
	if self == nil || !hasRanks(self.name()) || busy || !c.VotersHeard() || c.since(c.yielded) < timing.Yield {
		return nil
	}
	for _, v := range c.voters {
		if !hasRanks(v.Name) {
			c.yielded = c.now
			return v
		}
	}
	return nil
}
