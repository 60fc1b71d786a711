package coordinator

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
)

// A node's orders follow from its own affairs, which mark it dirty, and from what all nodes
// share. That is worked out at each step, and compared with the step before.
type audienceState struct {
	shared   *sharedOrders
	grounds  grounds
	vanished int // runs that never began, and that no node reports any more
}

// grounds is what orders depend on, beyond sharedOrders. A commit that is not yet saved must
// change neither: it frees nothing, and at scale a round of orders would delay its save.
type grounds struct {
	active bool
	placed time.Time // of partners and keepers

	// For sources in the store.
	dirs map[string]bool // whether each has yet to be searched

	// For keeping records.
	lone int // commits whose records no node may have

	// For refusals.
	endedRuns []string

	// For notices.
	storedNotices, unstoredNotices int
	noticesDue, gapsWait           bool

	// For dropping copies and records.
	local                                                             map[uint64]bool // of saved checkpoints; nil while nothing is dropped
	bundles                                                           int             // of those
	behind, inDoubt, anyRun, runConfirmed                             bool
	released                                                          uint64
	missingPins, strayRuns, vanishedRuns, damaged, collected, lacking int
}

func (c *Coordinator) findGrounds() grounds {
	g := grounds{
		active: c.cat.Active, placed: c.placed, endedRuns: append([]string(nil), c.cat.EndedRuns...),
		storedNotices: len(c.cat.Stored.Gaps) + len(c.cat.Stored.PinnedCalls) + len(c.cat.Stored.MissedPins), unstoredNotices: c.cat.Unstored.Len(), noticesDue: !c.cat.Unwitnessed || c.askingNodes, gapsWait: c.gapsWait,
		behind: c.behind, inDoubt: c.inDoubt, anyRun: c.cat.Run != nil, runConfirmed: c.runConfirmed(), released: c.cat.Released, missingPins: len(c.missingPins), vanishedRuns: c.vanished, damaged: len(c.damaged), collected: len(c.collected), lacking: len(c.lacking),
	}
	g.dirs = map[string]bool{}
	for _, k := range c.cat.Checkpoints {
		if k.Dir != "" {
			g.dirs[k.Dir] = k.Health.Unsearched
		}
		if k.Lone() && !k.Durable() {
			g.lone++
		}
	}
	for _, due := range c.strays {
		if c.now.After(due) {
			g.strayRuns++
		}
	}
	if g.local = maps.Clone(c.local); g.local != nil {
		for _, k := range c.cat.Checkpoints {
			if delete(g.local, k.Record.Id); k.Saved() {
				g.local[k.Record.Id], g.bundles = c.local[k.Record.Id], g.bundles+len(k.Record.Bundles)
			}
		}
	}
	return g
}

// sendOrders sends each node whose orders may have changed its new ones, if they have.
func (c *Coordinator) sendOrders() {
	c.survey() // marks the nodes that have a surplus copy
	shared, grounds := c.shareOrders(), c.findGrounds()
	all := !shared.equal(c.shared) || !reflect.DeepEqual(grounds, c.grounds)
	for _, n := range c.live {
		due := !n.review.IsZero() && c.now.After(n.review)
		if !all && !n.dirty && !due && !c.sourceMoved(n.sent) {
			continue
		}
		n.dirty, n.review = false, time.Time{}
		if down := c.down(n, shared); !proto.Equal(down, n.sent) {
			n.sent = down
			c.out.Downs = append(c.out.Downs, Down{n.session, down})
		}
	}
	c.shared, c.grounds = shared, grounds
	clear(c.movedBundles)
}

// sourceMoved reports whether orders say where to read a bundle that has since gained or lost a copy.
func (c *Coordinator) sourceMoved(sent *pb.Down) bool {
	if len(c.movedBundles) == 0 {
		return false
	}
	moved := func(s *pb.Source) bool { return c.movedBundles[s.Bundle.Id] }
	for _, run := range sent.GetOrders().GetRuns() {
		for _, choice := range run.Choices {
			if slices.ContainsFunc(choice.Sources, moved) || slices.ContainsFunc(choice.Route.GetSources(), moved) {
				return true
			}
		}
	}
	return slices.ContainsFunc(sent.GetOrders().GetTasks(), func(t *pb.Task) bool { return moved(t.Source) })
}

// Untold returns a node whose orders are out of date for no reason, with what it should have. It is for
// tests, and costs as much as telling every node.
func (c *Coordinator) Untold() (name string, sent, due *pb.Down) {
	if c.shared == nil || c.storeBusy() {
		return "", nil, nil
	}
	for _, n := range c.live {
		if down := c.down(n, c.shared); n.review.IsZero() && !proto.Equal(down, n.sent) {
			return n.name(), n.sent, down
		}
	}
	return "", nil, nil
}
