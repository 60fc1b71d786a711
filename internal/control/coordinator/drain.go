package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/pb"
)

const (
	drainsPerNode = 2
	// A stream may be shed while it has done less than one part in shedBelow.
	shedBelow = 5
	// A run that is told to stop may have one checkpoint waiting, one under way, and one to come. If it makes more, it has not listened.
	lastCalls = 3
)

type drainState struct {
	drainMoved  time.Time
	drainError  string
	failedWrite failedWrite
	stoodStill  time.Duration // how long, in all, drains that were writing stood still before they were left, since one last ended
	lastDrain   time.Duration
	lastStall   time.Duration // a part of that
	stalls      stallMeter
	headStart   bool // the last drain found bundles in the store, as a rollback's does, so lastDrain is no measure of a drain
	streams     streams
	manifesting []uint64 // the checkpoints whose manifests are being written
	ordered     uint64   // the checkpoint that order is for
	order       []int
	servedWait  bool   // somebody waited for the last drain that began
	lastServed  uint64 // the newest checkpoint whose drain somebody waited for
	keepState
}

// stepDrain keeps the store busy with the checkpoint that matters most.
func (c *Coordinator) stepDrain() {
	if !c.cat.Recalled || !c.cat.JobStored() {
		return
	}
	c.stepRollbacks()
	c.finishUnlogged()
	k := c.cat.Find(c.cat.Drain.Id)
	urgent := c.urgentDrain()
	if urgent != nil && urgent == k && !c.cat.Drain.Final {
		c.setDrain(k, true)
		c.servedWait = true
	}
	if k != nil && c.cat.Drain.Final && c.endsTheJob(k, urgent) {
		c.overtaken++
		c.setDrain(k, false)
	}
	if k == nil && c.cat.Drain.Id != 0 || k != nil && c.giveUp(k, urgent) {
		c.setDrain(nil, false)
		k = nil
	}
	if k == nil {
		if k = c.cat.NextDrain(c.whole); urgent != nil && !c.takesItsTurn(k, urgent) {
			k = urgent
		}
		if k == nil {
			c.drainError = ""
		}
		// Small checkpoints drain faster than they are deleted, and would fill the store.
		if k == nil || c.unswept > 1 {
			return
		}
		c.setDrain(k, urgent != nil)
		c.servedWait = k == urgent
		c.event(&pb.Event{Kind: "drain", Id: k.Record.Id, Step: k.Record.Step})
	}
	done, _ := c.drainedBytes(k)
	c.stalls.reach(done, c.now)
	switch {
	case k.Health.Unsearched:
	case slices.Contains(k.Written, false):
		c.drainBundles(k)
	case catalog.Filled(k) && c.cat.Announced(k):
		c.writeManifest(k)
	}
}

// drainedBytes returns how much of k the store has taken, and its size.
func (c *Coordinator) drainedBytes(k *pb.Checkpoint) (done, all int64) {
	partial := map[int]int64{}
	for _, t := range c.tasks {
		if t.kind == pb.Task_DRAIN && t.checkpoint == k && !k.Written[t.position] {
			partial[t.position] = max(partial[t.position], t.done)
		}
	}
	for _, bytes := range partial {
		done += bytes
	}
	for position, b := range k.Record.Bundles {
		if all += b.Bytes; k.Written[position] {
			done += b.Bytes
		}
	}
	return done, all
}

// finishUnlogged ends the drains of earlier epochs that have all their bundles. They do not wait their turn, since a newer one's may take an hour.
func (c *Coordinator) finishUnlogged() {
	for _, k := range c.cat.Checkpoints {
		if c.cat.Unlogged(k) && c.cat.Announced(k) && c.whole(k) {
			c.writeManifest(k)
		}
	}
}

// takesItsTurn reports whether next, being pinned or owed, goes before what ranks wait for. A job that
// asks after every checkpoint would otherwise never give it a turn. An operator, or a run that is stopping, is not held up.
func (c *Coordinator) takesItsTurn(next, urgent *pb.Checkpoint) bool {
	if next == nil || !c.servedWait || c.cannotWait(urgent) {
		return false
	}
	return c.cat.Drain.PinTurn && !c.cat.DrainOf(next, c.whole).PinTurn
}

// keepsItsTurn reports whether the drain of k, being pinned or owed, goes on although ranks wait for another. Their waits
// overtake it only once, or one that takes longer than the time between two would never end. A drain that fails holds nobody up.
func (c *Coordinator) keepsItsTurn(k, urgent *pb.Checkpoint) bool {
	return k.Record.Id < c.lastServed && c.drainError == "" && !c.cannotWait(urgent) && c.mustDrain(k.Record.Id)
}

// cannotWait reports whether urgent is for an operator, or for a run that is stopping.
func (c *Coordinator) cannotWait(urgent *pb.Checkpoint) bool {
	return c.cat.Run.GetStop() || urgent == c.cat.RollbackSource() || slices.ContainsFunc(c.requests, func(r *request) bool { return r.draining == urgent.Record.Id })
}

// mustDrain reports whether a checkpoint is pinned or owed, so that a newer one is no substitute.
func (c *Coordinator) mustDrain(id uint64) bool {
	return c.cat.Pinned(id) || slices.Contains(c.cat.Owed(c.whole), id)
}

// urgentDrain returns the source of a rollback, or else the newest checkpoint that a rank or an operator waits for.
func (c *Coordinator) urgentDrain() *pb.Checkpoint {
	if k := c.cat.RollbackSource(); c.cat.Drainable(k) && c.whole(k) {
		return k
	}
	var id uint64
	for _, p := range c.parts {
		if p.DurableSeq != 0 {
			id = max(id, c.cat.Outcome(p.DurableSeq).GetId())
		}
	}
	for _, r := range c.requests {
		id = max(id, r.draining)
	}
	if k := c.cat.Find(id); c.cat.Drainable(k) && c.whole(k) {
		return k
	}
	return nil
}

// endsTheJob reports whether urgent may be the job's last checkpoint, and makes the drain of k needless. A deadline allows for one drain, not two.
func (c *Coordinator) endsTheJob(k, urgent *pb.Checkpoint) bool {
	id := k.Record.Id
	if urgent.GetRecord().GetId() <= id || !k.Saved() || catalog.Filled(k) || c.mustDrain(id) {
		return false
	}
	if c.connectedRanks() > 0 {
		return c.cat.Run.Stop && c.overtaken < lastCalls
	}
	return slices.ContainsFunc(c.requests, func(r *request) bool { return r.draining == urgent.Record.Id && r.command.Wait })
}

// giveUp reports whether to leave the drain in hand. A final drain is not left
// for another, or a job that asks after every checkpoint would never get one.
func (c *Coordinator) giveUp(k, urgent *pb.Checkpoint) bool {
	switch {
	case slices.Contains(c.manifesting, k.Record.Id):
		return false
	case !c.cat.Drainable(k):
		return true
	case urgent != nil && urgent != k && !c.cat.Drain.Final && !c.keepsItsTurn(k, urgent):
		return true
	case !c.whole(k):
		return c.gathered()
	}
	next := c.cat.NextDrain(c.whole)
	still := c.since(c.drainMoved)
	if next == nil || next == k || still <= c.attemptDeadline()+c.stoodStill {
		return false
	}
	// The store may need that long to sync any bundle, so the next drain gets twice the time.
	if slices.ContainsFunc(c.tasks, func(t *task) bool { return t.kind == pb.Task_DRAIN && t.checkpoint == k && t.done > 0 }) {
		c.stoodStill += still
	}
	return true
}

func (c *Coordinator) setDrain(k *pb.Checkpoint, final bool) {
	before := c.cat.Drain
	drain := c.cat.DrainOf(k, c.whole)
	drain.Final, drain.StartedUnixMs = final, before.StartedUnixMs
	if final && k == c.urgentDrain() {
		c.lastServed = max(c.lastServed, drain.Id)
	}
	if drain.Id != before.Id {
		for _, t := range c.tasks {
			if t.kind == pb.Task_DRAIN && !t.checkpoint.InStore() {
				c.endTask(t, nil)
			}
		}
		if k != nil {
			drain.StartedUnixMs = c.now.UnixMilli()
		}
		c.drainMoved = c.now
		c.stalls.begin(c.now)
		clear(c.writers)
	}
	c.log(&pb.Entry{Op: &pb.Entry_Drain{Drain: drain}})
}

func (c *Coordinator) drainBundles(k *pb.Checkpoint) {
	c.shedDrains()
	running := map[int][]*task{}
	for _, t := range c.tasks {
		if t.kind == pb.Task_DRAIN && t.checkpoint == k && !t.ended {
			running[t.position] = append(running[t.position], t)
			if t.moved.After(c.drainMoved) && t.done > 0 {
				c.drainMoved = t.moved
			}
			if c.failedWrite.refutedBy(t, c.drainError) {
				c.drainError = ""
			}
		}
	}
	for _, position := range c.drainOrder(k) {
		if !k.Written[position] && c.slotFree(position) && len(running[position]) == 0 {
			c.drainBundle(k, position, nil)
		}
	}
	// A hedge spends the store's bandwidth twice, so it gets only slots that nothing else can use.
	for _, t := range slices.Clone(c.tasks) {
		if rivals := running[t.position]; len(rivals) == 1 && rivals[0] == t && c.slotFree(t.position) && c.streams.lagging(t, c.tasks, c.now, 2*c.Heartbeat()) {
			c.drainBundle(k, t.position, rivals)
		}
	}
	c.shareRateCap()
}

// shedDrains takes back the slots that a stripe has lost, from streams that have barely begun.
// Otherwise a look at too many would slow the stripe for as long as a bundle takes.
func (c *Coordinator) shedDrains() {
	for _, t := range slices.Backward(c.tasks) {
		stripe := c.slots.stripeOf(t.position)
		if t.kind == pb.Task_DRAIN && c.slots.stripes[stripe].tasks > c.slots.limit(stripe) && t.done < t.bundle().Bytes/shedBelow && !t.checkpoint.InStore() {
			c.endTask(t, nil)
		}
	}
}

// drainOrder returns the positions by their bundles' IDs, which are random. In the
// record's order, all the streams would come from one rack and its partner.
func (c *Coordinator) drainOrder(k *pb.Checkpoint) []int {
	if bundles := k.Record.Bundles; c.ordered != k.Record.Id {
		c.ordered, c.order = k.Record.Id, make([]int, len(bundles))
		for position := range c.order {
			c.order[position] = position
		}
		slices.SortFunc(c.order, func(a, b int) int { return cmp.Compare(bundles[a].Id, bundles[b].Id) })
	}
	return c.order
}

// drainBundle orders a holder that is not already at it to write one bundle.
func (c *Coordinator) drainBundle(k *pb.Checkpoint, position int, rivals []*task) {
	n := c.drainer(k.Record.Bundles[position], rivals)
	if n == nil {
		return
	}
	t := &task{kind: pb.Task_DRAIN, node: n, checkpoint: k, position: position}
	t.finish = func(report *pb.TaskReport) {
		switch {
		case report == nil || k.Written[position]:
		case report.Corrupt:
			c.noteRotten(k, t.bundle().Id, t.started)
		case report.Error != "":
			c.drainError = fmt.Sprintf("%s could not write a bundle: %s", n.name(), report.Error)
			c.failedWrite.note(t, c.drainError, c.now)
			c.streams = streams{} // a store that has failed may come back at any speed
			if report.NoRoom {
				c.makeRoomInStore(k)
			}
		default:
			c.log(&pb.Entry{Op: &pb.Entry_Drained_{Drained: &pb.Entry_Drained{Id: k.Record.Id, Position: uint32(position), StoredBytes: report.StoredBytes}}})
			c.drainMoved, c.drainError, c.writers[t.bundle().Id] = c.now, "", n
			c.failedWrite = failedWrite{}
			c.streams.finished(t, c.now)
			for _, rival := range c.tasks {
				if rival.kind == pb.Task_DRAIN && rival.checkpoint == k && rival.position == position {
					c.endTask(rival, nil)
					if rival != t && rival.started.Before(t.started) {
						rival.node.failed = c.now // overtaken, so others go first next time
					}
				}
			}
		}
	}
	c.startTask(t)
}

// drainer prefers the node whose ranks wrote the bundle, so that every node has one to drain, and then the least busy holder.
func (c *Coordinator) drainer(b *pb.Bundle, rivals []*task) *node {
	var best *node
	for _, h := range c.holders(b) {
		n := h.node
		if !c.rested(n, pb.Task_DRAIN, drainsPerNode) || len(rivals) > 0 && rivals[0].node == n {
			continue
		} else if len(b.Holders) > 0 && n.name() == b.Holders[0] && !c.failedLately(n) {
			return n
		}
		if best == nil || n.failed.Before(best.failed) || n.failed.Equal(best.failed) && len(n.tasks) < len(best.tasks) {
			best = n
		}
	}
	return best
}

// failedLately reports whether a task of n failed or was overtaken within the last few drains.
func (c *Coordinator) failedLately(n *node) bool {
	return c.since(n.failed) < max(3*c.lastDrain, c.attemptDeadline())
}

// shareRateCap splits the job's cap evenly among the drain tasks.
func (c *Coordinator) shareRateCap() {
	limit := c.settings().DrainBytesPerS
	if share := max(1, limit/int64(max(c.busy, 1))); limit > 0 && share != c.rateCap {
		c.rateCap = share
		for _, t := range c.tasks {
			t.node.dirty = true
		}
	}
}

func (c *Coordinator) writeManifest(k *pb.Checkpoint) {
	if slices.Contains(c.manifesting, k.Record.Id) || !c.storeUsable() {
		return
	}
	c.manifesting = append(c.manifesting, k.Record.Id)
	c.askStore(&storejob.WriteManifest{Dir: k.Dir, Record: k.Record})
}
