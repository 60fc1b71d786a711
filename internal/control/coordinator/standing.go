package coordinator

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// failed reports whether the current run has lost a rank or a node, and does not have them back.
func (c *Coordinator) failed() bool { return c.cat.Running().GetStanding() == pb.Run_BROKEN }

// noteStanding logs how the current run stands. A node soon forgets ranks that have gone, and a new
// leader never hears from a dead node, so only the log can tell it a broken run from one that has finished.
func (c *Coordinator) noteStanding() {
	run := c.cat.Running()
	if run == nil {
		return
	}
	standing := run.Standing
	switch {
	case c.connectedRanks() >= run.Size:
		standing, c.seenWhole = pb.Run_WHOLE, true
	case slices.ContainsFunc(c.parts, func(p part) bool { return p.Died > 0 }), slices.ContainsFunc(c.absent, func(p part) bool { return p.Connected > 0 }):
		standing = pb.Run_BROKEN
	case standing != pb.Run_WHOLE, !c.seenWhole && !c.gathered():
	case !c.seenWhole && slices.ContainsFunc(c.all, c.wentWithLastLeader):
		standing = pb.Run_BROKEN
	default:
		standing = pb.Run_PARTIAL
	}
	if standing != run.Standing {
		entry := &pb.Entry{Op: &pb.Entry_Standing{Standing: standing}}
		for _, n := range c.live {
			if standing == pb.Run_WHOLE && n.run(run.Id).GetConnected() == 0 {
				entry.Idle = append(entry.Idle, n.name())
			}
		}
		c.log(entry)
	}
}

func (c *Coordinator) wentWithLastLeader(n *node) bool {
	return !n.live() && !n.earlier && !slices.Contains(c.cat.Run.Idle, n.name()) && (n.downSince.IsZero() || !n.downSince.Before(c.started))
}
