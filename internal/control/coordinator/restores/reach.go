package restores

import (
	"slices"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/runs"
	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

// A holder may have its session, and yet be out of its readers' reach. Once a restore has failed for that, later ones first have
// each reader get a little of its bundle. The failure itself is no reason to fall back, since the link may have been mended since.
// Nor is a reader's failed trial: it is made again beside a second node's, and if only that one passes, the fault is the reader's.
type reachState struct {
	doubtsReach bool
	suspects    []suspect      // only they try bundles that the store has
	cutOff      map[uint64]int // by checkpoint: the bundles that failed the latest trial
}

// suspect is a node on which a restore has failed.
type suspect struct {
	node      *fleet.Node
	unreached uint64 // the bundle, or 0
}

// trials are the latest of one round, by bundle.
type trials map[uint64]*batch

// batch is the trials of one bundle that began together.
type batch struct {
	readers  []*trial
	second   *trial // by a witness, which may be one of the readers; nil in the first batch, or if there is none
	unplaced bool   // some of the readers have yet to come
	failed   int    // batches before it
}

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
		rs.blameReaders(chosen, r)
		return nil
	}
	if !slices.ContainsFunc(passed, rs.copies.Whole) {
		rs.reachState = reachState{}
	}
	return whole
}

// tryBundles counts those of k's bundles that only nodes have, and that nobody can get. It also reports whether more may follow.
func (rs *Restores) tryBundles(run *pb.Run, k *pb.Checkpoint, r *round) (failed int, open bool) {
	for position, b := range k.Record.Bundles {
		last, stored := r.trials[b.Id], copies.Written(k, position)
		if last == nil || last.unplaced || slices.ContainsFunc(last.readers, (*trial).void) {
			last = rs.startBatch(run, k, position, r, 0)
		}
		switch second := last.second; {
		case last.unplaced:
			open = open || rs.term.Since(r.asked) < rs.term.RestoreWait()
		case !slices.ContainsFunc(last.readers, rs.hasFailed):
			open = open || slices.ContainsFunc(last.readers, func(t *trial) bool { return !t.passed })
		case second != nil && !second.void() && !rs.hasFailed(second):
			open = true
		case last.failed == 0 || !stored && rs.fleet.AwaitsLiving(r.asked):
			open = true
			if rs.term.Since(last.readers[0].task.Started()) >= timing.TaskRetry {
				rs.startBatch(run, k, position, r, 1)
			}
		case !stored:
			failed++
		}
	}
	return failed, open
}

// startBatch replaces a bundle's trials, and counts so many more failures.
func (rs *Restores) startBatch(run *pb.Run, k *pb.Checkpoint, position int, r *round, failed int) *batch {
	b, next := k.Record.Bundles[position], &batch{failed: failed}
	passed := map[*fleet.Node]bool{}
	if last := r.trials[b.Id]; last != nil {
		next.failed += last.failed
		for _, t := range append(last.readers, last.second) {
			if t != nil {
				passed[t.task.Node] = t.passed
				rs.tasks.End(t.task, nil)
			}
		}
	}
	readers := rs.readersOf(run, k, b)
	missed := slices.ContainsFunc(rs.suspects, func(s suspect) bool { return s.unreached == b.Id })
	if next.unplaced = readers == nil || missed && rs.runs.ConnectedRanks() < run.Size; next.unplaced {
		r.trials[b.Id] = next
		return next
	}
	if copies.Written(k, position) {
		readers = slices.DeleteFunc(readers, func(n *fleet.Node) bool {
			return !slices.ContainsFunc(rs.suspects, func(s suspect) bool { return s.node == n })
		})
	}
	for _, s := range rs.suspects { // on another layout, any node may need any bundle
		if s.unreached == b.Id && s.node.Live() && s.node.Run(run.Id) != nil && !slices.Contains(readers, s.node) {
			readers = append(readers, s.node)
		}
	}
	for _, reader := range readers {
		next.readers = append(next.readers, rs.startTrial(reader, k, position, false))
	}
	if next.failed > 0 && len(readers) > 0 {
		doubted := slices.DeleteFunc(slices.Clone(readers), func(n *fleet.Node) bool { return passed[n] })
		if others := rs.witnesses(b, doubted); len(others) > 0 {
			witness := others[(position+next.failed)%len(others)]
			next.second = rs.startTrial(witness, k, position, true)
		}
	}
	r.trials[b.Id] = next
	return next
}

// witnesses returns the nodes that can best show whether it is these readers' fault that they cannot get b.
// One beside a holder may lie behind the same cut, and so may one beside a reader.
func (rs *Restores) witnesses(b *pb.Bundle, readers []*fleet.Node) []*fleet.Node {
	var holders []*fleet.Node
	for _, h := range rs.copies.Holders(b) {
		holders = append(holders, h.Node)
	}
	best := slices.DeleteFunc(slices.Clone(rs.fleet.Live()), func(n *fleet.Node) bool { return slices.Contains(holders, n) || slices.Contains(readers, n) })
	if len(best) == 0 && len(holders) > 1 { // one that is alone in its domain can read from the others
		return slices.DeleteFunc(slices.Clone(holders), func(n *fleet.Node) bool {
			return slices.Contains(readers, n) || slices.ContainsFunc(holders, func(m *fleet.Node) bool { return m != n && m.Domain() == n.Domain() })
		})
	}
	for _, party := range [][]*fleet.Node{holders, readers} {
		apart := slices.DeleteFunc(slices.Clone(best), func(n *fleet.Node) bool {
			return slices.ContainsFunc(party, func(m *fleet.Node) bool { return m.Domain() == n.Domain() })
		})
		if len(apart) > 0 {
			best = apart
		}
	}
	return best
}

// blameReaders notes in r the nodes that cannot read a bundle of k which another node can.
func (rs *Restores) blameReaders(k *pb.Checkpoint, r *round) {
	for _, b := range k.Record.Bundles {
		if last := r.trials[b.Id]; last != nil && last.second != nil && last.second.passed {
			for _, t := range last.readers {
				if n := t.task.Node; rs.hasFailed(t) && !slices.Contains(r.deaf, n) {
					n.NoteDeaf()
					r.deaf = append(r.deaf, n)
				}
			}
		}
	}
}

// deafReaders returns the error for a round whose checkpoint only its readers cannot reach. It waits until those are called sick, so that a relaunch replaces them.
func (rs *Restores) deafReaders(r *round) error {
	if len(r.deaf) == 0 || slices.ContainsFunc(r.deaf, func(n *fleet.Node) bool { return n.Live() && !rs.fleet.Sick(n) }) {
		return nil
	}
	return errcode.New(errcode.Unreachable, "%s cannot read the newest checkpoint, though other nodes can; mend the network or the mount there, or launch the job on other nodes", fleet.Names(r.deaf))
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

func (rs *Restores) startTrial(reader *fleet.Node, k *pb.Checkpoint, position int, fromOthers bool) *trial {
	t := &trial{task: &tasks.Task{Kind: pb.Task_STAGE, Node: reader, Checkpoint: k, Position: position, FromOthers: fromOthers}}
	t.task.Finish = func(report *pb.TaskReport) {
		if report != nil { // damage is for the restore to find
			t.passed = report.Error == "" || report.Corrupt
			t.failed = !t.passed
		}
	}
	rs.tasks.Start(t.task)
	return t
}
