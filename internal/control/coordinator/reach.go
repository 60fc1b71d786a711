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

// trials are those of one round, by bundle.
type trials map[uint64]*trial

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
		t := r.trials[b.Id]
		if t == nil || t.task.ended && !t.passed && !t.failed {
			t = c.startTrial(run, k, position)
			r.trials[b.Id] = t
		}
		switch {
		case t == nil:
			open = open || c.since(r.asked) < c.restoreWait()
		case t.passed:
		case t.failed || c.since(t.task.moved) > c.restoreWait()+c.reconnectTime():
			failed++
		default:
			open = true
		}
	}
	return failed, open
}

// startTrial returns nil if the rank that would read the start of the bundle has yet to come.
func (c *Coordinator) startTrial(run *pb.Run, k *pb.Checkpoint, position int) *trial {
	first := uint64(k.Record.Bundles[position].Ranks[0].First)
	rank := uint32(first * uint64(run.Size) / uint64(k.Record.Size))
	i := slices.IndexFunc(c.parts, func(p part) bool { return ranks.Contains(p.Ranks, rank) })
	if i < 0 {
		return nil
	}
	t := &trial{task: &task{kind: pb.Task_STAGE, node: c.parts[i].node, checkpoint: k, position: position}}
	t.task.finish = func(report *pb.TaskReport) {
		if report != nil { // damage is for the restore to find
			t.passed = report.Error == "" || report.Corrupt
			t.failed = !t.passed
		}
	}
	c.startTask(t.task)
	return t
}
