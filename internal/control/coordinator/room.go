package coordinator

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

// When the nodes have no room for a new checkpoint, the leader gives up what costs least, a step for each shortage: copies of what
// the store has, and then copies that no record accounts for. Unless a drain is about to free some room, it goes on to what is lost or passed
// over, to what waits for a store that stands still, and to the second domain. The copies of pins and of the last saved go only if the store has them.
type roomState struct {
	short        bool            // a call has found no room, and nothing has been done about it
	partnersFull bool            // its owners had room for it
	easedSeq     uint64          // the newest call that was open when room was last made
	eased        time.Time       // when that was
	caps         int64           // the sum of the nodes' caps at that time
	tooMany      int             // checkpoints with which the nodes have no room for one more; 0 if that is not known
	shed         map[uint64]bool // the checkpoints whose copies were given up
	owedLess     int             // by how many fewer than usual may wait for the store
	cramped      bool            // checkpoints are saved through the store
}

// noteShortage takes in a skip. Unless an earlier call is still being saved, only older copies can make room.
func (c *Coordinator) noteShortage(a *attempt, skip *pb.Skip) {
	if a.seq > c.easedSeq && len(c.attempts) == 0 && c.firstUnsavedSeq() > a.seq && c.freesRoom(skip) {
		c.short, c.partnersFull = true, skip.Cause == "partner"
	}
}

// freesRoom reports whether dropping older copies would have prevented a skip.
func (c *Coordinator) freesRoom(skip *pb.Skip) bool {
	if n := c.nodes[skip.GetNode()]; n != nil && skip.Shortage == pb.Skip_MEMORY {
		// A synced copy gives up its memory by itself.
		return slices.ContainsFunc(n.up.GetReport().GetHoldings(), func(h *pb.Holding) bool { return !h.Synced && h.Run != c.cat.Run.Id })
	}
	return skip.GetShortage() == pb.Skip_DISK
}

// noteFailedRestore takes in that n had no memory for a restore. That is a shortage only if older copies are in the way.
func (c *Coordinator) noteFailedRestore(n *node) {
	fits := c.stateBytes(n) <= n.up.GetReport().GetUsage().GetMemoryCap()
	c.short = c.short || fits && c.freesRoom(&pb.Skip{Node: n.name(), Shortage: pb.Skip_MEMORY})
}

// noteStuck finds a shortage that causes no skip, because a call with KEDGE_REQUIRED waits for room.
func (c *Coordinator) noteStuck() {
	if len(c.attempts) == 0 {
		return
	}
	a := c.attempts[0]
	if wait := c.reconnectTime(); !a.required || len(a.pieces) < len(c.parts) || c.storeBusy() || c.since(c.timelines[a.seq].stirred) < wait || c.since(c.eased) < wait {
		return
	}
	var largest int64
	for _, p := range c.parts {
		largest = max(largest, p.StateBytes)
	}
	if slices.ContainsFunc(a.pieces, func(p piece) bool { return c.lacksRoom(p, largest) }) && len(c.missingNodes()) == 0 {
		c.short, c.partnersFull = true, c.held(a)
	}
}

// lacksRoom reports whether a piece is not safe yet, and its own node or too many of its partners cannot take so many bytes.
func (c *Coordinator) lacksRoom(p piece, bytes int64) bool {
	if p.Bundle != nil && c.redundant(p.Bundle) {
		return false
	}
	full := func(n *node) bool {
		usage := n.up.GetReport().GetUsage()
		has := slices.ContainsFunc(c.copies[p.Bundle.GetId()], func(h held) bool { return h.node == n && h.Synced })
		return !has && usage.GetDiskCap() > 0 && usage.DiskUsed+bytes > usage.DiskCap
	}
	partners := slices.DeleteFunc(slices.Clone(p.node.partners), func(n *node) bool { return full(n) || n.diskTrouble() })
	return full(p.node) || slices.ContainsFunc(p.node.partners, full) && 1+countDomains(partners) < c.copiesWanted()
}

// makeRoom takes out of local the checkpoints whose copies have to go, and takes the next step after a shortage.
func (c *Coordinator) makeRoom(local map[uint64]bool) {
	c.forgetShortage()
	c.noteStuck()
	var held []*pb.Checkpoint
	for _, k := range c.cat.Checkpoints {
		if id := k.Record.Id; c.shed[id] && (catalog.Secure(k) || c.expendable(k)) {
			local[id] = false
		} else if (c.short || c.tooMany > 0) && local[id] && k.Saved && c.anyCopy(k) {
			held = append(held, k)
		}
	}
	short := c.short
	if c.short = false; short && len(held) > 0 {
		c.tooMany, c.eased, c.caps = len(held), c.now, c.sumOfCaps()
	}
	count := len(held)
	giveUp := func(test func(*pb.Checkpoint) bool) bool {
		before := count
		for _, k := range held {
			if id := k.Record.Id; count >= c.tooMany && test(k) && (id != c.cat.Run.GetChosen() || !c.restoring()) {
				c.shed[id], local[id] = true, false
				count--
			}
		}
		return count < before
	}
	switch {
	case giveUp(catalog.Secure):
	case !short:
		return
	case c.inDoubt && slices.ContainsFunc(c.live, c.holdsUnknown):
		c.giveUpUnknown()
	case c.cat.Drain.Id != 0 && c.storeError == "" && c.since(c.drainMoved) < c.attemptDeadline():
		return
	case giveUp(c.expendable):
		c.event(&pb.Event{Kind: "lost", Detail: "the job has no room to save, so the nodes drop a checkpoint that was lost or passed over, and is not pinned"})
	case c.kept.Waiting > 0:
		c.owedLess = catalog.MaxOwed - c.kept.Waiting + 1
	case len(held) == 0 && c.partnersFull && !c.cramped:
		c.cramped, c.misplaced, c.stale, c.tooMany = true, true, true, 0
		c.event(&pb.Event{Kind: "keep", Detail: "the other domains have no room for a checkpoint, so this run's are saved through the store; " +
			"give the job's domains more equal numbers of nodes, or raise the agents' --disk"})
	default:
		return
	}
	c.eased, c.caps, c.again = c.now, c.sumOfCaps(), true
	for seq := range c.timelines {
		c.easedSeq = max(c.easedSeq, seq)
	}
}

// forgetShortage tries the usual way again once the nodes may have more room, since others may have filled their disks only for a while.
func (c *Coordinator) forgetShortage() {
	const retry = 12 * time.Hour // finding the shortage again costs a few skips
	if (c.cramped || c.tooMany > 0 || c.owedLess > 0) && (c.since(c.eased) > retry || c.sumOfCaps() > c.caps+c.caps/8) {
		c.misplaced, c.stale = c.misplaced || c.cramped, true
		c.cramped, c.tooMany, c.owedLess = false, 0, 0
	}
}

func (c *Coordinator) sumOfCaps() (sum int64) {
	for _, n := range c.live {
		sum += n.up.GetReport().GetUsage().GetDiskCap()
	}
	return sum
}

func (c *Coordinator) expendable(k *pb.Checkpoint) bool {
	return (k.Lost || k.PassedOver && !c.leavesUnstored()) && !c.cat.Pinned(k.Record.Id)
}

func (c *Coordinator) anyCopy(k *pb.Checkpoint) bool {
	return slices.ContainsFunc(k.Record.Bundles, func(b *pb.Bundle) bool { return len(c.copies[b.Id]) > 0 })
}

// giveUpUnknown passes over what the copies in doubt may be of. They go once the store log says so.
func (c *Coordinator) giveUpUnknown() {
	if !catalog.PassedOverUnknown(c.cat.Next) {
		c.log(c.cat.PassOverUnknown())
		c.event(&pb.Event{Kind: "lost", Detail: "the job has no room to save, so the nodes drop copies from an earlier allocation that nothing here accounts for; " +
			"if they are of a newer checkpoint that is not pinned, it is passed over"})
	}
}
