package attempts

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

// stepAttempts skips the attempts that cannot commit and commits, in order, those that can.
func (at *Attempts) stepAttempts(room Room) {
	at.attempts, at.roomBeat = nil, 0
	run := at.cat.Running()
	if run == nil {
		return
	}
	at.followStoreSave()
	at.judgeMemory(nil)
	at.settleDropped(run)
	for _, p := range at.runs.Parts() {
		for _, o := range p.MissedPins {
			if o.Seq <= run.SettledSeq || !hasAttempt(p.RunReport, o.Seq) { // or else it is skipped below
				at.missPin(o)
			}
		}
	}
	oldest := true
	attempts := at.gatherAttempts(run)
	for i, a := range attempts {
		at.timePieces(a)
		if a.skip == nil && at.cat.Outcome(a.seq) == nil {
			a.skip = at.abandoned(a)
		}
		if a.skip != nil && a.captured > 0 || a.captured >= int(run.Size) {
			at.judgeMemory(a)
		}
		if a.skip == nil && oldest && at.cat.Outcome(a.seq) == nil {
			if a.skip = cmp.Or(at.discontinued(run, a), at.overtakenInQueue(a, attempts[i+1:]), outOfIDs(at.cat)); a.skip == nil && at.tryCommit(run, a, room) {
				continue
			}
		}
		if a.skip == nil && at.cat.Outcome(a.seq) == nil {
			at.attempts, oldest = append(at.attempts, a), false
			continue
		}
		if at.cat.Outcome(a.seq) == nil {
			at.skip(a, room)
		}
		if oldest {
			at.term.Log(&pb.Entry{Op: &pb.Entry_Settle{Settle: a.seq}})
		}
	}
	at.settleForgotten(run)
	unsaved := at.confirmer.FirstUnsavedSeq()
	maps.DeleteFunc(at.timelines, func(seq uint64, _ *timeline) bool { return seq <= run.SettledSeq && seq < unsaved })
}

// outOfIDs returns why nothing can be committed, if the store has been down since the epoch ran low on IDs.
func outOfIDs(cat catalog.Catalog) *pb.Skip {
	if err := cat.IDs().Need(); err != nil {
		return &pb.Skip{Cause: "store", Detail: err.Error()}
	}
	return nil
}

func (at *Attempts) skip(a *Attempt, room Room) {
	zonesAfterSkip(at, a, room)
	outcome := &pb.Outcome{Seq: a.seq, Step: a.step, Skip: at.blame(a, withRule(a.skip, room.Waiting())).Of(a.pin)}
	at.term.Log(&pb.Entry{Op: &pb.Entry_Skip{Skip: outcome}})
	// In a backlog, an outcome can be forgotten before its nodes hear it, and is then logged again.
	if t := a.times; !t.skipped {
		t.skipped = true
		at.announceSkip(outcome, a.pin)
		at.noteSkipped(a, outcome.Skip, room)
		room.NoteShortage(a, outcome.Skip)
	}
}

// settleDropped gives up what an earlier epoch did. A node that was told to drop the
// copies of those attempts was told this too, but their owners may still wait for them.
func (at *Attempts) settleDropped(run *pb.Run) {
	if run.Origin == run.Number {
		return
	}
	for _, n := range at.fleet.Live() {
		if l := n.Lineage(); l.GetOrigin() == run.Origin && l.SkippedSeq > run.SettledSeq {
			at.term.Log(&pb.Entry{Op: &pb.Entry_Settle{Settle: l.SkippedSeq}})
		}
	}
}

// settleForgotten ends a rank's wait for the drain of a checkpoint that an earlier
// epoch saved, and of which no node has brought this one a record.
func (at *Attempts) settleForgotten(run *pb.Run) {
	if run.Origin == run.Number || len(at.attempts) > 0 || at.fleet.AwaitsNodes() && at.term.Since(at.term.RunBegun()) < at.term.RestoreWait() {
		return
	}
	for _, p := range at.runs.Parts() {
		if p.DurableSeq > run.SettledSeq {
			at.term.Log(&pb.Entry{Op: &pb.Entry_Settle{Settle: p.DurableSeq}})
		}
	}
}

func (at *Attempts) gatherAttempts(run *pb.Run) []*Attempt {
	found := map[uint64]*Attempt{}
	for _, p := range at.runs.Parts() {
		for _, r := range p.Attempts {
			if r.Seq <= run.SettledSeq {
				continue
			}
			a := found[r.Seq]
			if a == nil {
				a = &Attempt{seq: r.Seq, step: r.Step, first: p.Node}
				found[r.Seq] = a
			}
			a.add(Piece{p.Node, r})
			t := at.timelines[r.Seq]
			if t == nil {
				t = &timeline{stirred: at.term.Now(), ready: map[*fleet.Node]time.Duration{}, done: map[*fleet.Node]time.Duration{},
					served: map[*fleet.Node]time.Duration{}, progress: map[*fleet.Node]int64{}, moved: map[*fleet.Node]time.Time{}}
				at.timelines[r.Seq] = t
			}
			a.times = t
			t.called = term.Earliest(t.called, p.Node.Reported().Add(-time.Duration(r.AgeMs)*time.Millisecond))
			t.pauseUs, t.slowdownUs = max(t.pauseUs, r.PauseUs+r.StallUs), max(t.slowdownUs, r.SlowdownUs)
			if r.Progress > t.progress[p.Node] {
				at.saves.Add(r.Progress-t.progress[p.Node], at.term.Now())
				t.progress[p.Node] = r.Progress
				at.noteProgress(p.Node, r.Seq)
			}
		}
	}
	return slices.SortedFunc(maps.Values(found), bySeq)
}

// noteProgress counts a node's progress for its later attempts too, since their bundles wait in line behind this one.
func (at *Attempts) noteProgress(n *fleet.Node, seq uint64) {
	for other, t := range at.timelines {
		if other >= seq && !t.skipped {
			t.moved[n], t.stirred = at.term.Now(), at.term.Now()
		}
	}
}

func hasAttempt(r *pb.RunReport, seq uint64) bool {
	return slices.ContainsFunc(r.Attempts, func(a *pb.AttemptReport) bool { return a.Seq == seq })
}

// abandoned returns a skip if one of the run's nodes will never take part in a.
func (at *Attempts) abandoned(a *Attempt) *pb.Skip {
	if a.captured >= int(at.cat.Run.Size) {
		return nil
	}
	for _, p := range at.runs.Parts() {
		if p.LowSeq > a.seq && len(p.Ranks) > 0 && !hasAttempt(p.RunReport, a.seq) {
			return &pb.Skip{Cause: "rank", Node: p.Node.Name(), Detail: fmt.Sprintf(
				"ranks %s on %s took no part in checkpoint call %d: they exited, or could not reach their agent", ranks.String(p.Ranks), p.Node.Name(), a.seq)}
		}
	}
	return nil
}

// tryCommit commits the oldest open attempt if it is complete, or sets its skip
// if it has run out of time. Only the oldest is ever given up, so the settled
// seq always covers it and no leader can commit it later.
func (at *Attempts) tryCommit(run *pb.Run, a *Attempt, room Room) bool {
	t := a.times
	ready := 0
	for _, p := range a.pieces {
		if at.copies.Safe(p.Node, p.Bundle) {
			ready += ranks.Count(p.Bundle.Ranks)
			if _, known := t.ready[p.Node]; !known {
				t.ready[p.Node] = at.term.Since(t.called)
			}
		}
	}
	at.noteCrawls(a)
	switch {
	case ready >= int(run.Size) && !run.Stop && room.LeaderFull():
		if !a.required || min(at.term.Since(t.called), at.term.Since(t.drained)) > at.term.AttemptDeadline() {
			a.skip = &pb.Skip{Cause: "store", Detail: "the leader has no memory for the record of another checkpoint until one reaches the store; " +
				"lower --keep, or see in `kedge status` why the store is slow"}
		}
		return false
	case ready >= int(run.Size) && !t.storeOnly:
		committed := at.commit(run, a, t, at.copies.Safe)
		if committed {
			at.noteLate(t)
			at.roles.NoteTwoDomains()
		}
		return committed
	case at.needsStore(a) && at.Held(a) && !at.StoreBusy():
		committed := at.commit(run, a, t, func(_ *fleet.Node, b *pb.Bundle) bool { return len(at.copies.Holders(b)) > 0 })
		if committed {
			t.stranded = !at.roles.OneDomain() && !t.storeOnly
			at.term.Log(&pb.Entry{Op: &pb.Entry_ViaStore_{ViaStore: &pb.Entry_ViaStore{Id: at.cat.LastId, Lone: true}}})
		}
		return committed
	}
	at.followRoom(a, room)
	at.noteUnsent(a, room)
	zonesDuringWait(at, a, room)
	a.skip = at.overdue(a, t, ready, room)
	return false
}

// commit commits a if every bundle of it is ready.
func (at *Attempts) commit(run *pb.Run, a *Attempt, t *timeline, ready func(*fleet.Node, *pb.Bundle) bool) bool {
	record := &pb.Record{Step: a.step, Job: run.Job, Size: run.Size, Run: run.Origin, RunId: run.Id, Seq: a.seq, Pin: a.pin, Label: a.label, TakenUnixMs: t.called.UnixMilli()}
	for _, p := range a.pieces {
		if p.Bundle == nil || !ready(p.Node, p.Bundle) {
			return false
		}
		b := p.Bundle
		record.Versions = cmp.Or(record.Versions, b.Versions)
		record.Bundles = append(record.Bundles, &pb.Bundle{Id: b.Id, Root: b.Root, Ranks: b.Ranks, Bytes: b.Bytes, PackedBytes: b.PackedBytes, Floats: b.Floats, Holders: at.copies.RankHolders(p.Node, b)})
	}
	record.PinnedInOneRow = a.pin && inRowGivenUp(at, a)
	// Bundles go round the store's directories by position, so this evens out their bytes.
	slices.SortStableFunc(record.Bundles, func(a, b *pb.Bundle) int { return cmp.Compare(b.Bytes, a.Bytes) })
	if _, err := ranks.Owners(record.Bundles, run.Size); err != nil {
		a.skip = &pb.Skip{Cause: "rank", Detail: fmt.Sprintf("%v; give each process its own rank, and each launch its own run ID", err)}
		return false
	}
	if a.skip = at.chart(run, record, a.pieces); a.skip != nil {
		return false
	}
	restored, branches := branchesFrom(run, a)
	if branches {
		record.Parent = restored
	} else if n := len(at.cat.Checkpoints); n > 0 {
		record.Parent = at.cat.Checkpoints[n-1].Record.Id
	}
	at.complete(record, t.called)
	record.KeepRule = at.cat.Next.KeepRule
	if parent := at.cat.Find(record.Parent); !catalog.Unread(parent) {
		record.Follow(parent.Record, at.cat.LastId+1, run.Continues || run.Verdict != nil || parent.Record.Run == run.Origin)
	}
	at.cat.InheritHolds(record)
	for _, p := range a.pieces {
		if p.HoldSeq != 0 {
			at.cat.HoldBefore(record, p.HoldSeq, p.Hold)
		}
	}
	at.term.Log(&pb.Entry{Op: &pb.Entry_Commit_{Commit: &pb.Entry_Commit{Record: record, Branches: branches}}})
	at.confirmer.NeedConfirmation()
	return true
}

func bySeq(a, b *Attempt) int { return cmp.Compare(a.seq, b.seq) }

// complete adds to the next commit's record what follows from its parent.
func (at *Attempts) complete(record *pb.Record, called time.Time) {
	at.cat.CompareFloats(record)
	// Retention goes by the job's own clock. Setting the machine's clock does not
	// move it within an epoch, and from one epoch to the next it can only advance.
	if parent := at.cat.Find(record.Parent); !catalog.Unread(parent) {
		elapsed := record.TakenUnixMs - parent.Record.TakenUnixMs
		if record.Parent == at.lastCommit {
			elapsed = called.Sub(at.lastCalled).Milliseconds()
		} else if heard := at.term.Config().CommitHeard; at.lastCommit == 0 && record.Parent == at.cat.LastId && !catalog.IsRollback(parent) && !heard.IsZero() {
			// This node saw the parent's commit as a voter, by its own clock. The call came at most a deadline before.
			if least := called.Sub(heard).Milliseconds(); elapsed < least || elapsed > least+at.term.AttemptDeadline().Milliseconds() {
				elapsed = least
			}
		}
		record.ClockMs = parent.Record.ClockMs + max(0, elapsed)
	}
	at.lastCommit, at.lastCalled = record.Id, called
}
