package coordinator

import (
	"maps"
	"slices"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// collect applies retention, and works out which bundles stay on the nodes.
func (c *Coordinator) collect() {
	// Until the store log has a reset, a later epoch would go on from what the nodes hold.
	if c.behind = c.behindNodes(); c.behind || c.cat.Stored.ResetAt != c.cat.Next.ResetAt {
		c.local, c.needed = nil, nil // so that no record or copy is dropped
		return
	} else if !c.cat.Recalled {
		return
	}
	for _, entry := range versionsFromCopies(c.cat, c.copies) {
		c.log(entry)
	}
	c.holdClean()
	c.extendRule()
	if entry := c.cat.Unthinning(); entry != nil {
		c.log(entry)
	}
	retention := c.retention()
	if !c.gathered() {
		retention.Waiting = c.kept.Waiting // some are not whole yet
	}
	c.kept = retention
	c.thinDrain()
	for _, id := range retention.Collect {
		if !c.gathered() {
			retention.Local[id] = true // a node that has yet to connect may ask to keep more
			continue
		}
		k := c.cat.Find(id)
		if !c.shed[id] && c.cat.AwaitsPin(k, c.whole) && c.restMayCome(k) {
			retention.Local[id] = true
			continue
		}
		if !c.cat.HasSaved {
			c.collected[callOf(k)] = true
		}
		if slices.Contains(retention.Forgone, id) {
			c.event(&pb.Event{Kind: "keep", Id: id, Step: k.Record.Step, Detail: "the rule names this checkpoint, but the store is too slow, and the nodes have no room for it to wait"})
		}
		if k.Dir != "" {
			c.sweepDue = true
			c.unswept++
		}
		c.log(&pb.Entry{Op: &pb.Entry_Collect{Collect: id}})
	}
	// A purge between two allocations may have left the nodes' copies as the only ones.
	for _, k := range c.cat.Checkpoints {
		if id := k.Record.Id; c.local[id] && !retention.Local[id] && id > c.cat.Released && catalog.EpochOf(id) < c.cat.Epoch() && catalog.Secure(k) {
			retention.Local[id] = !c.lookedAt(k, c.started)
		}
	}
	c.makeRoom(retention.Local)
	bundles := 0 // a checkpoint gains them when its manifest is found
	for _, k := range c.cat.Checkpoints {
		bundles += len(k.Record.Bundles)
	}
	if c.local == nil || !maps.Equal(c.local, retention.Local) || bundles != c.neededFor {
		c.local, c.needed, c.neededFor = retention.Local, map[uint64]bool{}, bundles
		for _, k := range c.cat.Checkpoints {
			for _, b := range k.Record.Bundles {
				if c.local[k.Record.Id] {
					c.needed[b.Id] = true
				}
			}
		}
		maps.DeleteFunc(c.rotten, func(bundle uint64, _ []string) bool { return c.committedBundle(bundle) == nil })
	}
	c.inDoubt, c.missingPins, c.lacking = c.recordsMayBeAway(), c.cat.MissingPins(), c.lackedByStore()
}

// restMayCome reports whether nodes that have just begun to join, or that k names and are away, may make it whole.
func (c *Coordinator) restMayCome(k *pb.Checkpoint) bool {
	away := func(name string) bool { return c.nodes[name] == nil || !c.nodes[name].live() }
	return slices.ContainsFunc(c.live, func(n *node) bool { return c.since(n.changed) < c.restoreWait() }) ||
		c.anyCopy(k) && slices.ContainsFunc(k.Record.Bundles, func(b *pb.Bundle) bool { return slices.ContainsFunc(b.Holders, away) })
}

// lackedByStore returns the bundles for want of which durable checkpoints are lost. A release does not cover
// them, since a node that was away then may bring the last good copy.
func (c *Coordinator) lackedByStore() map[uint64]bool {
	lacking := map[uint64]bool{}
	for _, k := range c.cat.Checkpoints {
		if !k.Lost() || !k.InStore() || c.shed[k.Record.Id] {
			continue
		}
		for position, b := range k.Record.Bundles {
			if b.Id == k.Health.LostBundle || catalog.IsBad(k, position) {
				lacking[b.Id] = true
			}
		}
	}
	return lacking
}

// behindNodes reports whether a node has a record from what is this epoch's future, as after
// the store was put back from a backup. The epoch then makes way for a later one, which adopts the record.
func (c *Coordinator) behindNodes() bool {
	newest := c.cat.LastId
	for _, n := range c.live {
		for _, id := range n.up.Records {
			newest = max(newest, id)
		}
	}
	if newest == c.cat.LastId {
		return false
	}
	if own := c.cat.Epoch(); !c.vacating && c.storeUsable() {
		c.vacating = true
		c.askStore(&storejob.Vacate{Own: own, After: catalog.EpochOf(newest)})
	}
	return true
}

// recordsMayBeAway reports whether nodes that have not spoken may keep the only records of copies
// here. The copies then stay until this epoch saves, or the store log has given them up for want of room.
func (c *Coordinator) recordsMayBeAway() bool {
	return c.cat.Next.Job != "" && !c.cat.HasSaved && (c.anyAbsent() || c.cat.Next.Unheard) && !catalog.PassedOverUnknown(c.cat.Stored)
}

// accountedFor reports whether a copy is known to be of no checkpoint that this epoch has yet to hear of.
func (c *Coordinator) accountedFor(h *pb.Holding) bool {
	if run := c.cat.Run; run != nil && run.Id == h.Run && run.Origin == run.Number {
		return true
	}
	// No restore goes behind a secure checkpoint, and a pin would have left a notice.
	return c.committedBundle(h.Bundle) != nil || c.collected[call{h.Run, h.Seq}] ||
		slices.ContainsFunc(c.cat.Checkpoints, func(k *pb.Checkpoint) bool {
			return k.Record.RunId == h.Run && k.Record.Seq > h.Seq && catalog.Secure(k) && !k.PassedOver
		})
}

// holdsUnknown reports whether n has a copy that stays only because its record may be away.
func (c *Coordinator) holdsUnknown(n *node) bool {
	return slices.ContainsFunc(n.up.Report.GetHoldings(), func(h *pb.Holding) bool { return !c.stays(h) && !c.accountedFor(h) })
}

// stays reports whether a copy is of a checkpoint that stays on the nodes.
func (c *Coordinator) stays(h *pb.Holding) bool {
	return c.needed[h.Bundle] || c.lacking[h.Bundle] || slices.ContainsFunc(c.missingPins, func(p *pb.PinnedCall) bool { return p.RunId == h.Run && p.Seq == h.Seq })
}

// garbage reports whether a copy is of no checkpoint that stays on the nodes,
// and of no attempt that could still commit.
func (c *Coordinator) garbage(h *pb.Holding) bool {
	if c.needed == nil || c.stays(h) || c.inDoubt && !c.accountedFor(h) {
		return false
	}
	if run := c.cat.Running(); run.GetId() == h.Run {
		return h.Seq <= run.SettledSeq || c.cat.Outcome(h.Seq) != nil
	}
	if c.cat.Ended(h.Run) {
		return c.runConfirmed() // until then, a later epoch may be saving the very run that this one has ended
	}
	// Until a run has begun, a late node may yet bring a record that names the copy.
	if c.cat.Run == nil && c.cat.Released == 0 || c.reported[h.Run] {
		return false
	}
	due, seen := c.strays[h.Run]
	if !seen {
		due = c.now.Add(timing.Stray)
		c.strays[h.Run] = due
	}
	return c.now.After(due)
}
