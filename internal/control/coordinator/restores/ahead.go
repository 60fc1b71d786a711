package restores

import (
	"slices"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/format/arrays"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

// readAhead has the nodes of a run that is starting fetch the checkpoint that its restore would take now.
// Nothing depends on it: the restore makes its own choice, and verifies what it finds.
type readAhead struct {
	launch  *pb.Command // nil if no run is awaited
	guess   *pb.Checkpoint
	waiting []errand
	started []*tasks.Task
	fetches map[int]*tasks.Task // by position, for a run of another size: see fetch
}

// errand is what one node reads ahead of one bundle.
type errand struct {
	node     string
	position int
	ranks    []*pb.Span
}

// ReadAhead takes in a STAGE command, in place of any earlier one.
func (rs *Restores) ReadAhead(launch *pb.Command) error {
	if launch.Size == 0 {
		return errcode.New(errcode.Invalid, "the command lacks the number of ranks: run one version of kedge on all nodes")
	}
	rs.restartReadAhead(launch)
	return nil
}

func (rs *Restores) restartReadAhead(launch *pb.Command) {
	rs.endReadAhead()
	rs.ahead = readAhead{launch: launch}
}

func (rs *Restores) endReadAhead() {
	for _, t := range rs.ahead.started {
		rs.tasks.End(t, nil)
	}
	rs.ahead = readAhead{}
}

func (rs *Restores) stepReadAhead() {
	a := &rs.ahead
	if a.launch == nil {
		return
	}
	k, _ := rs.cat.Choose(rs.copies.Whole)
	if run := rs.cat.Run; run != nil && run.Id != a.launch.AfterRun {
		if run.Restored != 0 || run.Continues {
			rs.endReadAhead()
			return
		} else if run.Chosen != 0 {
			k = rs.cat.Find(run.Chosen)
		}
	}
	if k != a.guess {
		if rs.awaitsHolders(k) {
			return
		}
		rs.restartReadAhead(a.launch)
		a.guess, a.waiting, a.fetches = k, errands(a.launch, k.GetRecord()), map[int]*tasks.Task{}
	}
	a.waiting = slices.DeleteFunc(a.waiting, rs.startErrand)
}

// awaitsHolders reports whether a new leader has yet to hear from nodes that may hold k. It would send their bundles' readers to the store.
func (rs *Restores) awaitsHolders(k *pb.Checkpoint) bool {
	return !rs.fleet.Gathered() && slices.ContainsFunc(k.GetRecord().GetBundles(), func(b *pb.Bundle) bool { return len(rs.copies.Holders(b)) == 0 })
}

func errands(launch *pb.Command, record *pb.Record) (all []errand) {
	if record == nil {
		return nil
	}
	owners, _ := ranks.Owners(record.Bundles, record.Size) // checked at the commit
	if int(launch.Slots) == len(record.Bundles) {
		return errandsBySlot(launch, record, owners)
	} else if record.Size != launch.Size && !resized(launch, record) {
		return nil
	}
	for _, stage := range launch.Stages {
		wanted := stage.Ranks
		if record.Size != launch.Size {
			wanted = likelyRanks(wanted, launch.Size, record.Size)
		}
		for _, position := range PositionsOf(owners, wanted) {
			all = append(all, errand{stage.Node, position, wanted})
		}
	}
	return all
}

// resized reports whether a run seems to have another number of ranks than a checkpoint that it can restore all the same.
func resized(launch *pb.Command, record *pb.Record) bool {
	return record.Size != launch.Size && arrays.Portable(record.Atlas)
}

// errandsBySlot is for as many nodes as have saved. A script's srun may have counts of its own, as a coupled
// model's does, and is likely to deal its ranks as it did before.
func errandsBySlot(launch *pb.Command, record *pb.Record, owners []int32) (all []errand) {
	positions := slices.Compact(owners) // in the order of their ranks
	for _, stage := range launch.Stages {
		if int(stage.Slot) < len(positions) {
			position := int(positions[stage.Slot])
			all = append(all, errand{stage.Node, position, record.Bundles[position].Ranks})
		}
	}
	return all
}

// likelyRanks returns the saved ranks that had the same share of their job as these have of theirs.
// Which cells a rank wants is known only once it has started, but most programs deal them out in order.
func likelyRanks(spans []*pb.Span, size, saved uint32) []*pb.Span {
	var likely []uint32
	for rank := range ranks.All(spans) {
		from, to := uint64(rank)*uint64(saved), (uint64(rank)+1)*uint64(saved)
		for old := from / uint64(size); old*uint64(size) < to; old++ {
			likely = append(likely, uint32(old))
		}
	}
	slices.Sort(likely)
	return ranks.Spans(slices.Compact(likely))
}

// startErrand reports whether it could.
func (rs *Restores) startErrand(e errand) bool {
	a := &rs.ahead
	n, k := rs.fleet.Named(e.node), a.guess
	if n == nil || !n.Live() {
		return false
	}
	if b := k.Record.Bundles[e.position]; resized(a.launch, k.Record) && rs.onlyInStore(k, e.position) {
		if a.fetches[e.position] == nil && fleet.Roomy(n, b) {
			a.fetches[e.position] = rs.inspector.Fetch(n, k, e.position)
			a.started = append(a.started, a.fetches[e.position])
		}
		if t := a.fetches[e.position]; t != nil && !t.Ended() {
			return false
		}
	}
	t := &tasks.Task{Kind: pb.Task_STAGE, Node: n, Checkpoint: k, Position: e.position, Ranks: e.ranks}
	t.Finish = func(report *pb.TaskReport) {
		if report == nil { // its node may come back
			a.waiting = append(a.waiting, e)
		}
	}
	rs.tasks.Start(t)
	a.started = append(a.started, t)
	return true
}

// onlyInStore reports whether a bundle that nodes may keep is on none.
func (rs *Restores) onlyInStore(k *pb.Checkpoint, position int) bool {
	b := k.Record.Bundles[position]
	return len(rs.copies.Holders(b))+len(rs.copies.Caches.Of(b)) == 0 && copies.Written(k, position) && rs.copies.IsLocal(k.Record.Id)
}

// adoptReadAhead ends the guessing, now that ranks say which cells of k they want. Bundles that are on their way from the store go on.
func (rs *Restores) adoptReadAhead(k *pb.Checkpoint, r *resharding) {
	rs.ahead.started = slices.DeleteFunc(rs.ahead.started, func(t *tasks.Task) bool {
		goesOn := t.Kind == pb.Task_FETCH && t.Checkpoint == k && !t.Ended()
		if goesOn {
			r.fetches[t.Position] = &fetch{task: t}
			r.loads[t.Node]++
		}
		return goesOn
	})
	rs.endReadAhead()
}
