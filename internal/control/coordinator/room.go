package coordinator

import (
	"maps"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// When a node turns away a bundle that has nowhere else to go, the leader at once gives up its copies of a checkpoint that the store has. If a call is skipped or stands
// still even so, that is a shortage. The leader then gives up what costs least, a step for each: copies of what
// the store has, and then copies that no record accounts for. Unless a drain is about to free some room, it goes on to what is lost or passed
// over, to what waits for a store that stands still, and to the second domain. The copies of pins and of the last saved go only if the store has them.
type roomState struct {
	short        bool                 // a call has found no room, and nothing has been done about it
	partnersFull bool                 // it would have had room without the partners' copies
	firstRefusal time.Time            // when a node first turned a bundle away since the last step, if one has
	relieved     time.Time            // when copies were last given up for such a node
	easedSeq     uint64               // the newest call that was open when room was last made
	eased        time.Time            // when that was
	caps         int64                // the sum of the nodes' caps at that time
	tooMany      int                  // checkpoints with which the nodes have no room for one more; 0 if that is not known
	shed         map[uint64]bool      // the checkpoints whose copies were given up
	unlooked     map[uint64]time.Time // when, for those of them that stay until the store has been looked at
	owedLess     int                  // by how many fewer than usual may wait for the store
	tight        bool                 // see catalog.Limits
	cramped      bool                 // checkpoints are saved through the store
	trying       bool                 // they would be if it worked, and none has been committed in two domains since
	crampedBy    []*pb.Checkpoint     // whose copies the nodes had to keep at that time
}

// noteRefusal takes in that n had no room for a bundle, unless it has copies that are about to go anyway.
func (c *Coordinator) noteRefusal(n *node, report *pb.Report, now time.Time) {
	leaving := func(h *pb.Holding) bool {
		_, stray := c.strays[h.Run]
		return c.garbage(h) || stray && !c.stays(h)
	}
	if !slices.ContainsFunc(report.Holdings, leaving) {
		n.refused, c.firstRefusal = now, earliest(c.firstRefusal, now)
		if report.Usage.OwnRefusals > n.up.Report.GetUsage().GetOwnRefusals() {
			n.starved, n.crowded = now, report.Usage.MemoryUsed+report.Usage.DiskUsed >= c.stateBytes(n)
		}
	}
}

// refusedSince reports whether n has turned a bundle away during an attempt, and since room was last made.
func (c *Coordinator) refusedSince(n *node, a *attempt) bool {
	return n != nil && !n.refused.Before(c.timelines[a.seq].called) && n.refused.After(c.eased) && n.refused.After(c.relieved)
}

// noteShortage takes in a skip. Unless an earlier call is still being saved, only older copies can make room.
func (c *Coordinator) noteShortage(a *attempt, skip *pb.Skip) {
	refused := skip.Shortage != pb.Skip_NONE && c.refusedSince(c.nodes[skip.Node], a)
	if a.seq > c.easedSeq && len(c.attempts) == 0 && c.firstUnsavedSeq() > a.seq && (refused || c.freesRoom(skip)) {
		n := c.nodes[skip.Node]
		noDisk := skip.Cause == "disk" && n != nil && (n.diskTrouble() || n.hello.Diskless) // nor could any peer's stand in
		c.short, c.partnersFull = true, skip.Cause == "partner" || noDisk || c.crowdedOut(n, a)
	}
}

// crowdedOut reports whether others' copies have kept n from its own part of an attempt.
func (c *Coordinator) crowdedOut(n *node, a *attempt) bool {
	return n != nil && n.crowded && !n.starved.Before(c.timelines[a.seq].called) &&
		slices.ContainsFunc(c.live, func(m *node) bool { return slices.Contains(m.partners, n) })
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
	c.giveUpThinned()
	fits := c.stateBytes(n) <= n.up.GetReport().GetUsage().GetMemoryCap()
	c.short = c.short || fits && c.freesRoom(&pb.Skip{Node: n.name(), Shortage: pb.Skip_MEMORY})
}

// noteStuck finds a shortage that causes no skip, because a call with KEDGE_REQUIRED waits for room, or only some of a node's partners are full.
func (c *Coordinator) noteStuck() {
	if len(c.attempts) == 0 {
		return
	}
	a := c.attempts[0]
	if wait := c.reconnectTime(); len(a.pieces) < len(c.parts) || c.storeBusy() || c.since(c.timelines[a.seq].stirred) < wait || c.since(c.eased) < wait {
		return
	}
	refused := func(n *node) bool { return c.refusedSince(n, a) }
	lacksRoom := func(p piece) bool {
		return !c.safe(p.node, p.Bundle) && (refused(p.node) && p.Bundle == nil || slices.ContainsFunc(p.node.partners, refused))
	}
	if slices.ContainsFunc(a.pieces, lacksRoom) && len(c.missingNodes()) == 0 {
		c.short, c.partnersFull = true, c.held(a) || slices.ContainsFunc(a.pieces, func(p piece) bool { return c.crowdedOut(p.node, a) })
	}
}

// fullFor returns the owner or a partner that has turned a piece away since then, if the piece is not safe and has nowhere else to go.
func (c *Coordinator) fullFor(p piece, since time.Time) *node {
	switch i := slices.IndexFunc(p.node.partners, func(n *node) bool { return !n.refused.Before(since) }); {
	case c.safe(p.node, p.Bundle):
	case p.Bundle == nil && !p.node.starved.Before(since):
		return p.node
	case i >= 0 && c.partnersRefuse(p.node, since):
		return p.node.partners[i]
	}
	return nil
}

// partnersRefuse reports whether too few of n's partners are left that have not turned a bundle away since then.
func (c *Coordinator) partnersRefuse(n *node, since time.Time) bool {
	willing := slices.DeleteFunc(slices.Clone(n.partners), func(m *node) bool { return !m.live() || !m.refused.Before(since) })
	return len(n.partners) > 0 && 1+countDomains(willing) < c.copiesWanted()
}

// relieve gives up the oldest checkpoint that the store has, and that a node which has just turned a bundle away has copies of. The
// sender is still trying, so the call need not be skipped. Calls that merely come too fast do not cost the newest checkpoint its copies.
func (c *Coordinator) relieve(local map[uint64]bool) {
	since := c.firstRefusal
	c.firstRefusal = time.Time{}
	if since.IsZero() || c.short || len(c.attempts) == 0 {
		return
	}
	called := c.timelines[c.attempts[0].seq].called
	cornered := func(p part) bool { return !p.node.starved.Before(since) || c.partnersRefuse(p.node, called) }
	if !slices.ContainsFunc(c.parts, cornered) { // another partner may take it
		return
	}
	backlog := len(c.attempts) > 1 || c.storeBusy()
	inTheWay := func(b *pb.Bundle) bool {
		return slices.ContainsFunc(c.copies[b.Id], func(h held) bool { return !h.node.refused.Before(since) })
	}
	for _, k := range c.cat.Checkpoints {
		id := k.Record.Id
		if local[id] && catalog.Secure(k) && c.maySpare(k) && (!backlog || id != c.lastSave().GetId()) && slices.ContainsFunc(k.Record.Bundles, inTheWay) {
			c.shedCopies(k, local)
			c.relieved = c.now
			return
		}
	}
	if !c.tight && len(c.cat.Carried(c.whole)) > 0 {
		c.tight, c.relieved, c.again = true, c.now, true
		c.event(&pb.Event{Kind: "keep", Detail: "the nodes lack room, so in the middle of a round of names they keep only its newest checkpoint, which carries the others' versions"})
	}
}

// maySpare is false for copies that a restore is reading, or would need because the store is down.
func (c *Coordinator) maySpare(k *pb.Checkpoint) bool {
	if next, _ := c.cat.Choose(c.whole); k == next && c.storeError != "" {
		return false
	}
	return k.Record.Id != c.cat.Run.GetChosen() || !c.restoring()
}

func (c *Coordinator) shedCopies(k *pb.Checkpoint, local map[uint64]bool) {
	if len(c.shed) == 0 && catalog.Secure(k) { // once in a run, since it may go on at every checkpoint
		c.event(&pb.Event{Kind: "keep", Id: k.Record.Id, Step: k.Record.Step,
			Detail: "the nodes lack room, so they give up their copies of checkpoints that the store has; a restore of those reads the store"})
	}
	c.shed[k.Record.Id], c.unlooked[k.Record.Id], local[k.Record.Id] = true, c.now, false
}

// keepUnlooked puts back into local the copies that are given up because the store has them, until a look has shown that it still does.
// One that finds a purge leaves the checkpoint insecure, which keeps them until it is mended. Saves do not wait for a store that fails or hangs.
func (c *Coordinator) keepUnlooked(local map[uint64]bool) {
	for _, id := range slices.Sorted(maps.Keys(c.unlooked)) {
		switch k, since := c.cat.Find(id), c.unlooked[id]; {
		case !catalog.Secure(k):
		case !c.maySpare(k):
			delete(c.shed, id)
			local[id] = true
		case !c.lookedAt(k, since) && c.storeError == "" && c.since(since) < timing.StoreRead:
			local[id] = true
			continue
		}
		delete(c.unlooked, id)
	}
}

// crowdsOut reports whether n should drop its copy of another node's bundle, of an attempt that only the store may save.
func (c *Coordinator) crowdsOut(n *node, h *pb.Holding) bool {
	t := c.timelines[h.Seq]
	if t == nil || !t.storeOnly || h.Run != c.cat.Running().GetId() || c.committedBundle(h.Bundle) != nil {
		return false
	}
	return !slices.ContainsFunc(n.run(h.Run).GetAttempts(), func(a *pb.AttemptReport) bool { return a.Bundle.GetId() == h.Bundle })
}

// makeRoom takes out of local the checkpoints whose copies have to go, and takes the next step after a shortage.
func (c *Coordinator) makeRoom(local map[uint64]bool) {
	c.followStore()
	c.followMemory()
	c.forgetShortage()
	c.noteStuck()
	if len(c.unlooked) > 0 { // room is about to be made
		c.short, c.firstRefusal, c.relieved = false, time.Time{}, c.now
	}
	defer c.keepUnlooked(local)
	var held []*pb.Checkpoint
	for _, k := range c.cat.Checkpoints {
		if id := k.Record.Id; c.shed[id] && (catalog.Secure(k) || c.expendable(k)) {
			local[id] = false
		} else if (c.short || c.tooMany > 0) && local[id] && k.Saved() && c.anyCopy(k) {
			held = append(held, k)
		}
	}
	c.relieve(local)
	held = slices.DeleteFunc(held, func(k *pb.Checkpoint) bool { return !local[k.Record.Id] })
	short := c.short
	if c.short = false; short && len(held) > 0 {
		c.tooMany, c.eased, c.caps = len(held), c.now, c.sumOfCaps()
	}
	count := len(held)
	giveUp := func(test func(*pb.Checkpoint) bool) bool {
		before := count
		for _, k := range held {
			if count >= c.tooMany && test(k) && c.maySpare(k) {
				c.shedCopies(k, local)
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
	// With an idle store, what the nodes hold is older than the newest durable checkpoint, and only new saves will free it.
	case (len(held) == 0 || c.cat.Drain.Id == 0 && c.cat.NextDrain(c.whole) == nil) && c.storeError == "" && c.partnersFull && !c.noRoomForPartners():
		c.cramped, c.crampedBy, c.misplaced, c.stale, c.tooMany = true, held, true, true, 0
		for _, a := range c.attempts {
			c.timelines[a.seq].storeOnly = true
		}
		c.event(&pb.Event{Kind: "keep", Detail: "the other domains have no room for a checkpoint, so this run's are saved through the store; " +
			"give the job's domains more equal numbers of nodes, raise the agents' --disk, or mend the disks that fail"})
	default:
		return
	}
	c.eased, c.caps, c.again = c.now, c.sumOfCaps(), true
	for seq := range c.timelines {
		c.easedSeq = max(c.easedSeq, seq)
	}
}

// followStore has a run that saves through the store try two domains for as long as the store fails.
func (c *Coordinator) followStore() {
	if down := c.storeError != ""; c.cramped && down || c.trying && !down {
		c.cramped, c.trying, c.misplaced, c.stale = !down, down, true, true
	}
}

// forgetShortage tries the usual way again once the nodes may have more room, since others may have filled their disks only for a while.
func (c *Coordinator) forgetShortage() {
	const retry = 12 * time.Hour // finding the shortage again costs a few skips
	freed := c.cramped && len(c.crampedBy) > 0 && !slices.ContainsFunc(c.crampedBy, c.anyCopy)
	if (c.cramped || c.tooMany > 0 || c.owedLess > 0) && (freed || c.since(c.eased) > retry || c.sumOfCaps() > c.caps+c.caps/8) {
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
	return (k.Lost() || k.PassedOver && !c.leavesUnstored()) && !c.cat.Pinned(k.Record.Id)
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
