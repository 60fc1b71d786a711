package coordinator

import (
	"slices"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

// A holder may have its session, and yet be out of its readers' reach. Once a restore has failed for that, later ones first have
// each reader get a little of its bundle. The failure itself is no reason to fall back, since the link may have been mended since.
type reachState struct {
	doubtsReach bool
	cutOff      map[uint64]int // by checkpoint: the bundles that failed the latest trial
}

// trials are those of one round, by bundle. Each of its readers has one.
type trials map[uint64][]*trial

type trial struct {
	task           *task
	passed, failed bool
}

// inReach returns the test of checkpoints for a round's choice, or nil while that is being found out.
func (c *Coordinator) inReach(run *pb.Run, r *round) catalog.Whole {
	if !c.doubtsReach {
		return c.whole
	}
	if r.trials == nil {
		r.trials = trials{}
	}
	c.cutOff = map[uint64]int{}
	open := map[uint64]bool{}
	for _, k := range c.cat.Candidates() {
		if id := k.Record.Id; c.whole(k) {
			c.cutOff[id], open[id] = c.tryBundles(run, k, r)
		}
	}
	whole := func(k *pb.Checkpoint) bool { return c.whole(k) && c.cutOff[k.Record.Id] == 0 }
	chosen, passed := c.cat.Choose(whole)
	if open[chosen.GetRecord().GetId()] {
		return nil
	}
	if !slices.ContainsFunc(passed, c.whole) {
		c.reachState = reachState{}
	}
	return whole
}

// tryBundles counts those of k's bundles that only nodes have, and that their readers cannot get. It also reports whether more may follow.
func (c *Coordinator) tryBundles(run *pb.Run, k *pb.Checkpoint, r *round) (failed int, open bool) {
	for position, b := range k.Record.Bundles {
		if inStore(k, position) {
			continue
		}
		all := r.trials[b.Id]
		if all == nil || slices.ContainsFunc(all, (*trial).void) {
			all = nil
			for _, reader := range c.readersOf(run, k, b) {
				all = append(all, c.startTrial(reader, k, position))
			}
			r.trials[b.Id] = all
		}
		switch {
		case all == nil:
			open = open || c.since(r.asked) < c.restoreWait()
		case slices.ContainsFunc(all, c.hasFailed):
			failed++
		case slices.ContainsFunc(all, func(t *trial) bool { return !t.passed }):
			open = true
		}
	}
	return failed, open
}

// void reports whether a trial has ended with no verdict, as when its node went away.
func (t *trial) void() bool { return t.task.ended && !t.passed && !t.failed }

func (c *Coordinator) hasFailed(t *trial) bool {
	return t.failed || !t.passed && c.since(t.task.moved) > c.restoreWait()+c.reconnectTime()
}

// readersOf returns the nodes of the ranks that take the places of a bundle's, or nil if some of those have yet to come.
func (c *Coordinator) readersOf(run *pb.Run, k *pb.Checkpoint, b *pb.Bundle) (nodes []*node) {
	var known []part
	for saved := range ranks.All(b.Ranks) {
		scale := func(rank uint32) uint32 { return uint32(uint64(rank) * uint64(run.Size) / uint64(k.Record.Size)) }
		for rank := scale(saved); rank < max(scale(saved+1), scale(saved)+1); rank++ {
			has := func(p part) bool { return ranks.Contains(p.Ranks, rank) }
			if slices.ContainsFunc(known, has) {
				continue
			}
			i := slices.IndexFunc(c.parts, has)
			if i < 0 {
				return nil
			}
			known, nodes = append(known, c.parts[i]), append(nodes, c.parts[i].node)
		}
	}
	return nodes
}

func (c *Coordinator) startTrial(reader *node, k *pb.Checkpoint, position int) *trial {
	t := &trial{task: &task{kind: pb.Task_STAGE, node: reader, checkpoint: k, position: position}}
	t.task.finish = func(report *pb.TaskReport) {
		if report != nil { // damage is for the restore to find
			t.passed = report.Error == "" || report.Corrupt
			t.failed = !t.passed
		}
	}
	c.startTask(t.task)
	return t
}
