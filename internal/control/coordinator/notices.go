package coordinator

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

// A checkpoint that passes others over, or is pinned, is withheld until every later epoch is sure
// to learn of that: from the store log or, while the store is away, from the disks
// of more than half of the roster, since that epoch waits for half of it. Only the store will do for a real fall back.
type noticeState struct {
	unwitnessedSince time.Time
	askingNodes      bool
	gapsWait         bool // for the store, as the nodes cannot vouch for them
	nodesKnow        bool // most of them keep the notices that are due
}

// learnNotices takes in what earlier epochs passed over or pinned.
func (c *Coordinator) learnNotices() {
	var all []*pb.Notices
	for _, n := range c.live {
		if kept := c.cat.Believed(n.up.Notices); kept.Len() > 0 {
			all = append(all, kept)
		}
	}
	// A record alone may be of a commit that was given up, after which the job went on
	// from what it names as passed over. Once it is whole, it is as good as saved.
	for _, k := range c.cat.Checkpoints {
		switch id := k.Record.Id; {
		case !k.Saved() || k.InStore() || k.PassedOver:
		case c.cat.Refuted(k):
			all = append(all, &pb.Notices{Gaps: []*pb.Gap{{After: id - 1, Before: id + 1}}})
		case c.whole(k):
			all = append(all, k.Record.Notices())
		}
	}
	if unknown := catalog.Unknown(c.cat.Next, all...); unknown.Len() > 0 {
		c.log(&pb.Entry{Op: &pb.Entry_Notices{Notices: unknown}})
	}
}

// witnessNotices turns to the nodes if the store fails or is slow. The store has a long
// head start, since it alone outlives their disks and their allocation.
func (c *Coordinator) witnessNotices() {
	if !c.cat.Unwitnessed {
		c.noticeState = noticeState{}
		return
	}
	c.unwitnessedSince = earliest(c.unwitnessedSince, c.now)
	if !c.askingNodes && (c.storeError != "" || c.since(c.unwitnessedSince) > 4*c.Pace().Lag) {
		c.askingNodes = true
	}
	c.gapsWait = c.leavesUnstored()
	due := c.noticesDue()
	keepsAll := func(n *node) bool {
		return n.live() && catalog.Lacking(c.cat.Believed(n.up.Notices), due).Len() == 0
	}
	if c.nodesKnow = c.askingNodes && c.mostOfRoster(keepsAll); c.nodesKnow && !c.gapsWait {
		c.log(&pb.Entry{Op: &pb.Entry_Witnessed{Witnessed: true}})
	}
}

// noticesDue returns those that the nodes should keep. A gap that waits for the store is of a save that nobody
// has heard of, and a later epoch that learned of it would give up a checkpoint for nothing.
func (c *Coordinator) noticesDue() *pb.Notices {
	if c.gapsWait {
		return &pb.Notices{Pins: c.cat.Unstored.GetPins(), Missed: c.cat.Unstored.GetMissed()}
	}
	return c.cat.Unstored
}

// mayTell reports whether ranks may hear of a choice. A restore tells the job of a checkpoint just as the report of its save does,
// so it waits likewise until the store has what that checkpoint passed over. A rollback holds all restores up.
func (c *Coordinator) mayTell(choice *pb.Choice) bool {
	holdsUp := func(g *pb.Gap) bool { return c.cat.OfRollback(g) || c.gapsWait && g.Before <= choice.Id }
	return !c.cat.Unwitnessed || c.nodesKnow && !slices.ContainsFunc(c.cat.Unstored.GetGaps(), holdsUp)
}

// leavesUnstored reports whether the job has passed over a checkpoint, known or possible, that the store log does not rule out.
// The nodes cannot vouch for that: a later allocation may have the holders of that checkpoint, and none of the others.
func (c *Coordinator) leavesUnstored() bool {
	gaps := c.cat.Unstored.GetGaps()
	inherited := slices.ContainsFunc(gaps, func(g *pb.Gap) bool { return catalog.EpochOf(g.After) < c.cat.Epoch() })
	return inherited && !c.cat.AllHeard || slices.ContainsFunc(c.cat.Checkpoints, func(k *pb.Checkpoint) bool {
		return catalog.InGap(gaps, k.Record.Id) && !catalog.InGap(c.cat.Stored.Gaps, k.Record.Id)
	})
}

// noticesFor returns those that n is to keep, or nil for no change. It gives one up only once the store has it, or if it is foreign.
func (c *Coordinator) noticesFor(n *node) *pb.Notices {
	if c.cat.Unwitnessed && !c.askingNodes {
		return nil
	}
	notices := catalog.Unknown(c.cat.Stored, c.cat.Believed(n.up.Notices), c.noticesDue())
	if notices.Members = c.unlogged.dueFrom(n.up.Notices); notices.Len() > 0 {
		notices.Epoch = &pb.Epoch{Number: c.cat.Epoch(), Nonce: c.cat.Stored.Nonce}
	}
	return notices
}
