package coordinator

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

// A checkpoint that passes others over is withheld until every later epoch is sure
// to learn of its gap: from the store log or, while the store is away, from the disks
// of more than half of the roster, since that epoch waits for half of it.
type gapState struct {
	unwitnessedSince time.Time
	askingNodes      bool
}

// learnGaps takes in what earlier epochs passed over.
func (c *Coordinator) learnGaps() {
	var gaps []*pb.Gap
	for _, n := range c.live {
		gaps = append(gaps, n.up.Gaps...)
	}
	// A record alone may be of a commit that was given up, after which the job went on
	// from what it names as passed over. Once it is whole, it is as good as saved.
	for _, k := range c.cat.Checkpoints {
		if k.Saved && !k.Manifest && !k.PassedOver && len(k.Record.Gaps) > 0 && c.whole(k) {
			gaps = append(gaps, k.Record.Gaps...)
		}
	}
	if gaps = catalog.Unknown(c.cat.Next, gaps); len(gaps) > 0 {
		c.log(&pb.Entry{Op: &pb.Entry_PassOver_{PassOver: &pb.Entry_PassOver{Gaps: gaps}}})
	}
}

// witnessGaps turns to the nodes if the store fails or is slow. The store has a long
// head start, since it alone outlives their disks and their allocation.
func (c *Coordinator) witnessGaps() {
	if !c.cat.Unwitnessed {
		c.gapState = gapState{}
		return
	}
	c.unwitnessedSince = earliest(c.unwitnessedSince, c.now)
	if !c.askingNodes && (c.storeError != "" || c.since(c.unwitnessedSince) > 4*c.Pace().Lag) {
		c.askingNodes = true
	}
	keepsAll := func(n *node) bool {
		return n.live() && !slices.ContainsFunc(c.cat.UnstoredGaps, func(g *pb.Gap) bool { return !catalog.HasGap(n.up.Gaps, g) })
	}
	if c.askingNodes && c.mostOfRoster(keepsAll) {
		c.log(&pb.Entry{Op: &pb.Entry_Witnessed{Witnessed: true}})
	}
}

// gapsFor returns the gaps that n is to keep, or nil for no change. It gives one up only once the store has it.
func (c *Coordinator) gapsFor(n *node) *pb.Gaps {
	if c.cat.Unwitnessed && !c.askingNodes {
		return nil
	}
	return &pb.Gaps{Gaps: catalog.Unknown(c.cat.Stored, slices.Concat(n.up.Gaps, c.cat.UnstoredGaps))}
}
