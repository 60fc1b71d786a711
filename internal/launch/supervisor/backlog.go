package supervisor

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/ending"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/waits"
)

// Each hand-over drops the drain in hand, and what is left undrained makes the next allocation stop sooner. So an
// allocation does not leave to its keepers early what it has itself inherited. See journal/bugs/keepers-starve-the-months.md.

// hasBacklog reports whether the store is owed a checkpoint, or lacks a pin, that an earlier allocation took, and is getting on with that.
func hasBacklog(s *supervisor) bool {
	inherited := facts.LastID(s.first)
	moves := s.last.GetStoreError() == "" && s.headway.Still(s.Now, s.since) < min(s.NodeWait, waits.StillLimit)
	return moves && slices.ContainsFunc(s.last.GetCheckpoints(), func(c *pb.CheckpointInfo) bool {
		return c.Id <= inherited && c.State == pb.StateSaved && c.Whole && (c.Pinned || c.Owed)
	})
}

// drainsBacklog reports whether a job that has stopped for its deadline should keep its nodes for that, and not yet go to its keepers.
func drainsBacklog(s *supervisor) bool {
	stop := &s.stop
	inTime := s.Now.Before(stop.deadline.Add(-stop.keepers.gather*3/2 - stop.margin()*3/2))
	return stop.cause == ending.Time && len(s.Signals) == 0 && inTime && hasBacklog(s)
}
