package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"halyard.example/kedge/internal/control/diskless"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// stepRepair mends damaged copies, and brings the retained checkpoints, newest
// first, back to enough domains. It leaves the network to a restore or a save,
// and gives nodes that have just dropped out a moment to return.
func (c *Coordinator) stepRepair() {
	busy := map[uint64]bool{}
	for _, t := range c.tasks {
		if t.repairs && t.done < t.bundle().Bytes/5 && c.saveGoesBefore(t.checkpoint) {
			c.endTask(t, nil)
		}
		if !t.ended && (t.kind == pb.Task_FETCH || t.kind == pb.Task_DRAIN && inStore(t.checkpoint, t.position)) {
			busy[t.bundle().Id] = true
		}
	}
	c.mend(busy)
	c.syncStranded(busy)
	c.stepSearches()
	if c.restoring() || c.since(c.started) < c.reconnectTime() || c.since(c.lastLoss) < c.reconnectTime() {
		return
	}
	for _, k := range slices.Backward(c.cat.Checkpoints) {
		if !k.Saved() || !c.local[k.Record.Id] || c.lost(k) || c.beyondRepair(k) || c.saveGoesBefore(k) {
			continue
		}
		vacancies := sync.OnceValue(func() diskless.Vacancies[*node] { return c.vacancies(k) })
		for _, position := range c.healthOf(k).short {
			b := k.Record.Bundles[position]
			if busy[b.Id] {
				continue
			}
			if n := c.newHolder(b, vacancies); n != nil {
				busy[b.Id] = true
				c.fetch(n, k, position).repairs = true
			}
		}
	}
}

// beyondRepair reports whether k is only a part of a checkpoint that the job has no use for.
func (c *Coordinator) beyondRepair(k *pb.Checkpoint) bool { return c.expendable(k) && !c.whole(k) }

// syncStranded has partners try their disks again for the lent copies of a commit that waits for the store, which may take far longer. An owner tries by itself.
func (c *Coordinator) syncStranded(busy map[uint64]bool) {
	for _, k := range c.cat.Checkpoints {
		if !c.stranded(k) {
			continue
		}
		for position, b := range k.Record.Bundles {
			for _, h := range c.holders(b) {
				if h.Lent && h.node.name() != b.Holders[0] && !busy[b.Id] && c.rested(h.node, pb.Task_FETCH, 1) {
					busy[b.Id] = true
					c.fetch(h.node, k, position)
				}
			}
		}
	}
}

// saveGoesBefore reports whether k's repair should leave the links to an open checkpoint, which then makes the job
// safe in half of the time that the two would take together. One that stands still, or follows a skip, may never do so.
func (c *Coordinator) saveGoesBefore(k *pb.Checkpoint) bool {
	if len(c.attempts) == 0 || c.cat.Pinned(k.Record.Id) {
		return false
	}
	seq := c.attempts[0].seq
	t := c.timelines[seq]
	return t != nil && c.since(t.stirred) < c.reconnectTime() && c.cat.Outcome(seq-1).GetSkip() == nil
}

// newHolder returns a rested partner of a holder, in a domain that lacks b. Going
// by partners spreads the repair as evenly as the saves. A diskless partner seldom has the room, so there any node may take it.
func (c *Coordinator) newHolder(b *pb.Bundle, vacancies func() diskless.Vacancies[*node]) *node {
	holders := c.holders(b)
	var best *node
	for _, h := range holders {
		for _, n := range h.node.partners {
			if !c.domainHas(n, b, holders) && n.live() && c.since(n.failed) > timing.TaskRetry && (best == nil || !roomy(best, b) && roomy(n, b)) {
				best = n
			}
		}
	}
	if best != nil && best.memoryRoom() > 0 {
		return c.holderInMemory(b, vacancies())
	} else if best != nil && c.rested(best, pb.Task_FETCH, 1) {
		return best
	} else if best != nil {
		return nil
	}
	// Every domain in reach has a copy, so what is missing is a synced one.
	for _, h := range holders {
		if !h.Synced && !h.node.hello.Diskless && !h.node.diskTrouble() && c.rested(h.node, pb.Task_FETCH, 1) {
			return h.node
		}
	}
	return nil
}

// domainHas reports whether a copy of b on n would add nothing to those of its holders.
func (c *Coordinator) domainHas(n *node, b *pb.Bundle, holders []held) bool {
	return slices.ContainsFunc(holders, func(h held) bool {
		return h.node.domain() == n.domain() && (h.node == n || !h.Lent) && !c.isDamaged(b.Id, h.node.name())
	})
}

// roomy reports whether n could take b, and then its own and its partner's share of the next checkpoint.
func roomy(n *node, b *pb.Bundle) bool {
	usage := n.up.GetReport().GetUsage()
	return !n.diskTrouble() && (usage.GetDiskCap() == 0 || usage.DiskUsed+3*b.Bytes <= usage.DiskCap)
}

func (c *Coordinator) fetch(n *node, k *pb.Checkpoint, position int) *task {
	t := &task{kind: pb.Task_FETCH, node: n, checkpoint: k, position: position}
	c.startMending(t)
	return t
}

// startMending starts a task that replaces a bad or missing copy: its node's own, or for a drain the store's.
func (c *Coordinator) startMending(t *task) {
	t.finish = func(report *pb.TaskReport) {
		switch {
		case report == nil:
		case report.Corrupt:
			t.node.failed = c.now
			c.noteRotten(t.checkpoint, t.bundle().Id, t.started)
		case report.Error != "" && t.kind == pb.Task_DRAIN:
			c.drainError = fmt.Sprintf("%s could not write a bundle again: %s", t.node.name(), report.Error)
		case report.Error != "":
		case t.kind == pb.Task_DRAIN:
			c.drainError, c.writers[t.bundle().Id] = "", t.node
			c.noteMended(t.checkpoint, t.position)
		default:
			at := place{t.bundle().Id, t.node.name()}
			delete(c.damaged, at)
			c.creditMend(at)
			c.stale = true
		}
	}
	c.startTask(t)
}

// mend replaces the nodes' damaged copies.
func (c *Coordinator) mend(busy map[uint64]bool) {
	byPlace := func(a, b place) int { return cmp.Or(cmp.Compare(a.bundle, b.bundle), strings.Compare(b.node, a.node)) }
	for _, at := range slices.SortedFunc(maps.Keys(c.damaged), byPlace) {
		k, position := c.findBundle(at.bundle)
		switch n := c.nodes[at.node]; {
		case k == nil || n == nil || !n.live() || !c.needed[at.bundle]:
			delete(c.damaged, at)
		case !busy[at.bundle] && !c.isRotten(k, position) && c.rested(n, pb.Task_FETCH, 1):
			busy[at.bundle] = true
			c.fetch(n, k, position)
		}
	}
}
