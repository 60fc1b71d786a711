package coordinator

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

// While the agents are all in one domain, the store is the second. A checkpoint is then
// committed on its owners' copies alone, drained, and saved with its manifest. No rank
// hears of it until it is durable. One goes at a time, and later calls stay open meanwhile.
type viaStoreState struct {
	oldestUnsaved *pb.Checkpoint
	unsavedSince  time.Time        // when it became the oldest
	unannounced   []*pb.Checkpoint // saved with their manifests, and waiting for the store log
}

// oneDomain reports whether it is clear that no second domain is coming, or none that has room.
func (c *Coordinator) oneDomain() bool {
	if c.noRoomForPartners() {
		return true
	}
	if c.domains > 1 || c.since(c.lastLoss) < c.reconnectTime() {
		return false
	}
	if size := int(c.settings().Nodes); size > 0 && len(c.all) >= size {
		return c.gathered()
	}
	return c.since(c.started) > 2*c.reconnectTime()
}

// needsStore reports whether only the store can be a's second domain: there is no other, no other can be reached, or some
// bundle has all of its copies, but one is lent, and its node can find no peer to stand in.
func (c *Coordinator) needsStore(a *attempt) bool {
	return c.oneDomain() || c.timelines[a.seq].storeOnly || c.walledIn(a) || slices.ContainsFunc(a.pieces, func(p piece) bool {
		return p.Stranded && p.Bundle != nil && !c.safe(p.node, p.Bundle) && c.redundantWith(p.Bundle, p.node, true)
	})
}

// walledIn reports whether a's bundles have stood still for half of --attempt-deadline without reaching another domain, whose nodes may
// answer the leader and nobody else. Unless that is so for most, their own nodes get the blame first, since spares may replace those.
func (c *Coordinator) walledIn(a *attempt) bool {
	if c.storeError != "" || c.since(c.timelines[a.seq].stirred) <= c.configuredDeadline()/2 || !c.held(a) {
		return false
	}
	short := slices.DeleteFunc(slices.Clone(a.pieces), func(p piece) bool { return p.Bundle == nil || c.redundantWith(p.Bundle, p.node, true) })
	blameless := func(p piece) bool { return p.node.late < lateLimit }
	return 2*len(short) > len(a.pieces) || len(short) > 0 && !slices.ContainsFunc(short, blameless)
}

func (c *Coordinator) whyViaStore(a *attempt) string {
	if c.noRoomForPartners() {
		return "with no room for a second copy"
	} else if c.oneDomain() {
		return "with agents in one domain"
	} else if c.walledIn(a) {
		return "while no other domain takes copies"
	}
	return "with a sick disk that no other node can stand in for"
}

// stranded reports whether k waits for the store because some of its copies are lent.
func (c *Coordinator) stranded(k *pb.Checkpoint) bool {
	t := c.timelines[k.Record.Seq]
	return k.Lone() && !k.Saved() && t != nil && t.stranded && k.Record.Run == c.cat.Run.GetOrigin()
}

// rescued reports whether a commit that was stranded has since got onto enough disks.
func (c *Coordinator) rescued(k *pb.Checkpoint) bool {
	return c.stranded(k) && !slices.ContainsFunc(k.Record.Bundles, func(b *pb.Bundle) bool { return !c.safe(c.nodes[b.Holders[0]], b) })
}

// held reports whether every rank's shard of a is in a bundle that a live node holds.
func (c *Coordinator) held(a *attempt) bool {
	count := 0
	for _, p := range a.pieces {
		if p.Bundle != nil && len(c.holders(p.Bundle)) > 0 {
			count += ranks.Count(p.Bundle.Ranks)
		}
	}
	return count >= int(c.cat.Run.Size)
}

// storeBusy reports whether an earlier commit has yet to be saved.
func (c *Coordinator) storeBusy() bool {
	return slices.ContainsFunc(c.cat.Checkpoints, func(k *pb.Checkpoint) bool { return !k.Saved() || awaitsLedger(k) && c.whole(k) })
}

// overtakenInQueue returns a skip if a waits for the store with a later call ready behind it.
func (c *Coordinator) overtakenInQueue(a *attempt, later []*attempt) *pb.Skip {
	switch {
	case a.pin || !c.needsStore(a):
		return nil
	case slices.ContainsFunc(later, c.answersStop):
		return madeWay()
	case a.required || !c.storeBusy() || !slices.ContainsFunc(later, func(b *attempt) bool { return b.skip == nil && c.held(b) }):
		return nil
	}
	return &pb.Skip{Cause: "store", Detail: c.whyViaStore(a) + ", a checkpoint is saved once it is in the store, " +
		"and the store was still taking an earlier one; checkpoint less often"}
}

// answersStop reports whether a is ready, and may be the last checkpoint of a run that was told to stop.
// Every rank has made its call, so none waits for an earlier one.
func (c *Coordinator) answersStop(a *attempt) bool {
	return c.cat.Run.Stop && a.skip == nil && (a.required || c.connectedRanks() == 0) && c.held(a) && c.discontinued(c.cat.Run, a) == nil
}

// holdsUpStop reports whether k and the last checkpoint would take more than the one and a half drains that a deadline allows.
func (c *Coordinator) holdsUpStop(k *pb.Checkpoint) bool {
	if !slices.ContainsFunc(c.attempts, c.answersStop) || k.Record.Pin || c.mustDrain(k.Record.Id) || c.overtaken >= lastCalls {
		return false
	}
	done, all := c.drainedBytes(k)
	return done < all/2
}

func madeWay() *pb.Skip {
	return &pb.Skip{Cause: "store", Detail: "the job is stopping, and its last checkpoint goes to the store in place of this one"}
}

// routeViaStore is given the oldest commit that is not saved. It sends it through the store
// if it has no other way, and takes back a lone one that cannot get there or need not.
func (c *Coordinator) routeViaStore(k *pb.Checkpoint) {
	if c.oldestUnsaved != k {
		c.oldestUnsaved, c.unsavedSince = k, c.now
	}
	var skip *pb.Skip
	switch next := c.cat.Find(k.Record.Id + 1); {
	// A domain whose disks are full can keep no record, and so is as good as none.
	case !k.ViaStore() && (c.oneDomain() || k.Version <= c.confirmed && c.since(c.unsavedSince) > 2*c.reconnectTime()):
		c.log(&pb.Entry{Op: &pb.Entry_ViaStore_{ViaStore: &pb.Entry_ViaStore{Id: k.Record.Id}}})
	case !k.Lone() || catalog.IsRollback(k):
	case c.rescued(k): // its record goes to the keepers after all
		c.log(&pb.Entry{Op: &pb.Entry_ViaStore_{ViaStore: &pb.Entry_ViaStore{Id: k.Record.Id}}})
		c.again = true
	case !c.whole(k) && c.gathered() && c.since(c.lastLoss) > c.reconnectTime():
		skip = &pb.Skip{Cause: "store", Detail: "the only copy of a part of the checkpoint was lost before it reached the store"}
	case next != nil && !k.Record.Pin && c.recorded(next):
		skip = &pb.Skip{Cause: "store", Detail: "a later checkpoint was saved in two domains before this one reached the store"}
	case c.holdsUpStop(k):
		skip, c.overtaken = madeWay(), c.overtaken+1
	}
	if skip != nil {
		c.announceSkip(&pb.Outcome{Seq: k.Record.Seq, Step: k.Record.Step, Skip: skip.Of(k.Record.Pin)}, k.Record.Pin)
		c.log(&pb.Entry{Op: &pb.Entry_Abandon_{Abandon: &pb.Entry_Abandon{Id: k.Record.Id, Skip: skip.Of(k.Record.Pin)}}})
		c.again = true
	}
}

// makeRoomInStore takes in that the store is full. Earlier epochs' unfinished drains stay until the job has saved, unless k cannot be saved without their room.
func (c *Coordinator) makeRoomInStore(k *pb.Checkpoint) {
	unpinned := func(u *pb.Unfinished) bool { return !c.cat.Pinned(u.Id) }
	if k.ViaStore() && !k.Saved() && !catalog.IsRollback(k) && slices.ContainsFunc(c.cat.Next.Unfinished, unpinned) {
		c.log(catalog.Upkeep(&pb.Upkeep{Op: &pb.Upkeep_GiveUpUnfinished{GiveUpUnfinished: true}}))
		c.event(&pb.Event{Kind: "lost", Detail: "the job has no room in the store to save, so what an earlier allocation had begun to drain is deleted, unless it is pinned"})
	}
}

// awaitsLedger reports whether k was saved by the store, and may not be called saved until the store log lists it.
// One that was passed over on the way is not drained any more, so nothing may wait for that.
func awaitsLedger(k *pb.Checkpoint) bool {
	return k.ViaStore() && k.Saved() && !k.Durable() && (k.InStore() || !k.PassedOver)
}
