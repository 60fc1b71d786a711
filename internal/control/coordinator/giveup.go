package coordinator

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/format/pb"
)

// prospect is whether a node that is down will return. It shortens waits, and is never a reason to delete.
type prospect int

const (
	expected prospect = iota
	replaced          // the launcher goes on without it
	removed           // the scheduler has taken it out of the job
)

// A restore waits for replaced nodes for one part in atStakeShare of the work that only they can bring back.
// They may be behind a switch that restarts, and the store's checkpoint may be an hour old.
const atStakeShare = 10

// giveUpNodes holds until they connect again, or the leader changes.
func (c *Coordinator) giveUpNodes(command *pb.Command) {
	prospect := removed
	if command.Wait {
		prospect = replaced
	}
	for _, name := range command.AssumeDead {
		if n := c.nodes[name]; n != nil && (prospect == removed || !n.live()) {
			n.prospect = max(n.prospect, prospect)
		}
	}
	c.again = true
}

// awaitsNodes reports whether a node is down that has not been given up, or has yet to join.
func (c *Coordinator) awaitsNodes() bool { return c.anyAbsentWith(expected) || c.awaitsNewcomers() }

// awaitsNewcomers reports whether nodes may yet come that the roster has forgotten or never got, with their copies.
func (c *Coordinator) awaitsNewcomers() bool {
	unlogged := c.cat.BeganShort && c.cat.Next.Job != "" && !c.cat.HasSaved
	announced := (c.cat.Next.Unheard || unlogged) && len(c.all) < int(c.settings().Nodes)
	return (announced || c.cat.Next.RosterDoubted != 0) && !c.waitedSince(c.started)
}

func (c *Coordinator) anyAbsentWith(p prospect) bool {
	return c.anyAbsent() && slices.ContainsFunc(c.all, func(n *node) bool { return !n.live() && n.prospect == p })
}

// worthWaiting reports whether a restore that began to wait at since should wait on for newer, rather than take chosen.
func (c *Coordinator) worthWaiting(newer, chosen *pb.Checkpoint, since time.Time) bool {
	switch {
	case c.waitedSince(since):
		return false
	case c.awaitsNodes() || !c.gathered():
		return true
	}
	atStake := time.Duration(newer.Record.TakenUnixMs-chosen.GetRecord().GetTakenUnixMs()) * time.Millisecond
	return c.anyAbsentWith(replaced) && c.since(since) < atStake/atStakeShare
}
