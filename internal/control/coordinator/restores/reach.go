package restores

import (
	"slices"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/runs"
	"halyard.example/kedge/internal/control/coordinator/tasks"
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
	task           *tasks.Task
	passed, failed bool
}

// inReach returns the test of checkpoints for a round's choice, or nil while that is being found out.
func (rs *Restores) inReach(run *pb.Run, r *round) catalog.Whole {
	if !rs.doubtsReach {
		return rs.copies.Whole
	}
	if r.trials == nil {
		r.trials = trials{}
	}
	rs.cutOff = map[uint64]int{}
	open := map[uint64]bool{}
	for _, k := range rs.cat.Candidates() {
		if id := k.Record.Id; rs.copies.Whole(k) {
			rs.cutOff[id], open[id] = rs.tryBundles(run, k, r)
		}
	}
	whole := func(k *pb.Checkpoint) bool { return rs.copies.Whole(k) && rs.cutOff[k.Record.Id] == 0 }
	chosen, passed := rs.cat.Choose(whole)
	if open[chosen.GetRecord().GetId()] {
		return nil
	}
	if !slices.ContainsFunc(passed, rs.copies.Whole) {
		rs.reachState = reachState{}
	}
	return whole
}

// tryBundles counts those of k's bundles that only nodes have, and that their readers cannot get. It also reports whether more may follow.
func (rs *Restores) tryBundles(run *pb.Run, k *pb.Checkpoint, r *round) (failed int, open bool) {
	for position, b := range k.Record.Bundles {
		if copies.Written(k, position) {
			continue
		}
		all := r.trials[b.Id]
		if all == nil || slices.ContainsFunc(all, (*trial).void) {
			all = nil
			for _, reader := range rs.readersOf(run, k, b) {
				all = append(all, rs.startTrial(reader, k, position))
			}
			r.trials[b.Id] = all
		}
		switch {
		case all == nil:
			open = open || rs.term.Since(r.asked) < rs.term.RestoreWait()
		case slices.ContainsFunc(all, rs.hasFailed) && rs.fleet.AwaitsLiving(r.asked) && rs.lossy(b, all):
			open = true
			for _, t := range all {
				t.failed = false // which makes it void
			}
		case slices.ContainsFunc(all, rs.hasFailed):
			failed++
		case slices.ContainsFunc(all, func(t *trial) bool { return !t.passed }):
			open = true
		}
	}
	return failed, open
}

// lossy reports whether a holder or reader of b loses packets. A trial may then fail by chance.
func (rs *Restores) lossy(b *pb.Bundle, all []*trial) bool {
	return slices.ContainsFunc(all, func(t *trial) bool { return t.task.Node.Afflicted() }) ||
		slices.ContainsFunc(rs.copies.Holders(b), func(h copies.Held) bool { return h.Node.Afflicted() })
}

// void reports whether a trial has ended with no verdict, as when its node went away.
func (t *trial) void() bool { return t.task.Ended() && !t.passed && !t.failed }

func (rs *Restores) hasFailed(t *trial) bool {
	return t.failed || !t.passed && rs.term.Since(t.task.Moved()) > rs.term.RestoreWait()+rs.fleet.ReconnectTime()
}

// readersOf returns the nodes of the ranks that take the places of a bundle's, or nil if some of those have yet to come.
func (rs *Restores) readersOf(run *pb.Run, k *pb.Checkpoint, b *pb.Bundle) (nodes []*fleet.Node) {
	var known []runs.Part
	for saved := range ranks.All(b.Ranks) {
		scale := func(rank uint32) uint32 { return uint32(uint64(rank) * uint64(run.Size) / uint64(k.Record.Size)) }
		for rank := scale(saved); rank < max(scale(saved+1), scale(saved)+1); rank++ {
			has := func(p runs.Part) bool { return ranks.Contains(p.Ranks, rank) }
			if slices.ContainsFunc(known, has) {
				continue
			}
			i := slices.IndexFunc(rs.runs.Parts(), has)
			if i < 0 {
				return nil
			}
			known, nodes = append(known, rs.runs.Parts()[i]), append(nodes, rs.runs.Parts()[i].Node)
		}
	}
	return nodes
}

func (rs *Restores) startTrial(reader *fleet.Node, k *pb.Checkpoint, position int) *trial {
	t := &trial{task: &tasks.Task{Kind: pb.Task_STAGE, Node: reader, Checkpoint: k, Position: position}}
	t.task.Finish = func(report *pb.TaskReport) {
		if report != nil { // damage is for the restore to find
			t.passed = report.Error == "" || report.Corrupt
			t.failed = !t.passed
		}
	}
	rs.tasks.Start(t.task)
	return t
}
