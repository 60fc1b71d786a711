package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

// attempt is one checkpoint call of the current run, as the live nodes report it now.
type attempt struct {
	seq      uint64
	step     int64
	first    *node // the one that step is from
	pin      bool
	required bool
	label    string
	skip     *pb.Skip
	pieces   []piece
	captured int // ranks in sealed bundles
}

type piece struct {
	node *node
	*pb.AttemptReport
}

// timeline outlives an attempt's reports, until it is saved.
type timeline struct {
	called     time.Time
	pauseUs    int64
	slowdownUs int64
	skipped    bool
	debt       debt
	storeOnly  bool      // partners are told to drop their copies, so those do not count
	stranded   bool      // it was committed without copies that may yet come
	costly     bool      // a later call was skipped while it was open
	blamed     time.Time // when its laggards were last counted for that
	ready      map[*node]time.Duration
	progress   map[*node]int64     // the most that each has reported
	moved      map[*node]time.Time // when that, or an earlier attempt's, last rose
	stirred    time.Time           // the latest of those, or when the first report came
}

// after is false for an earlier leader's commit, which has no timeline.
func (t *timeline) after(when time.Time) bool { return t != nil && t.called.After(when) }

// stepAttempts skips the attempts that cannot commit and commits, in order, those that can.
func (c *Coordinator) stepAttempts() {
	c.attempts = nil
	run := c.cat.Running()
	if run == nil {
		return
	}
	c.followStoreSave()
	c.judgeMemory(nil)
	c.settleDropped(run)
	for _, p := range c.parts {
		for _, o := range p.MissedPins {
			if o.Seq <= run.SettledSeq || !hasAttempt(p.RunReport, o.Seq) { // or else it is skipped below
				c.missPin(o)
			}
		}
	}
	oldest := true
	attempts := c.gatherAttempts(run)
	for i, a := range attempts {
		if a.skip == nil && c.cat.Outcome(a.seq) == nil {
			a.skip = c.abandoned(a)
		}
		if a.skip != nil && a.captured > 0 || a.captured >= int(run.Size) {
			c.judgeMemory(a)
		}
		if a.skip == nil && oldest && c.cat.Outcome(a.seq) == nil {
			if a.skip = cmp.Or(c.discontinued(run, a), c.overtakenInQueue(a, attempts[i+1:])); a.skip == nil && c.tryCommit(run, a) {
				continue
			}
		}
		if a.skip == nil && c.cat.Outcome(a.seq) == nil {
			c.attempts, oldest = append(c.attempts, a), false
			continue
		}
		if c.cat.Outcome(a.seq) == nil {
			c.skip(a)
		}
		if oldest {
			c.log(&pb.Entry{Op: &pb.Entry_Settle{Settle: a.seq}})
		}
	}
	c.settleForgotten(run)
	unsaved := c.firstUnsavedSeq()
	maps.DeleteFunc(c.timelines, func(seq uint64, _ *timeline) bool { return seq <= run.SettledSeq && seq < unsaved })
}

func (c *Coordinator) skip(a *attempt) {
	outcome := &pb.Outcome{Seq: a.seq, Step: a.step, Skip: c.blame(a, a.skip).Of(a.pin)}
	c.log(&pb.Entry{Op: &pb.Entry_Skip{Skip: outcome}})
	// In a backlog, an outcome can be forgotten before its nodes hear it, and is then logged again.
	if t := c.timelines[a.seq]; !t.skipped {
		t.skipped = true
		c.announceSkip(outcome, a.pin)
		c.noteSkipped(a, outcome.Skip)
		c.noteShortage(a, outcome.Skip)
	}
}

// settleDropped gives up what an earlier epoch did. A node that was told to drop the
// copies of those attempts was told this too, but their owners may still wait for them.
func (c *Coordinator) settleDropped(run *pb.Run) {
	if run.Origin == run.Number {
		return
	}
	for _, n := range c.live {
		if l := n.lineage; l.GetOrigin() == run.Origin && l.SkippedSeq > run.SettledSeq {
			c.log(&pb.Entry{Op: &pb.Entry_Settle{Settle: l.SkippedSeq}})
		}
	}
}

// settleForgotten ends a rank's wait for the drain of a checkpoint that an earlier
// epoch saved, and of which no node has brought this one a record.
func (c *Coordinator) settleForgotten(run *pb.Run) {
	if run.Origin == run.Number || len(c.attempts) > 0 || c.awaitsNodes() && c.since(time.UnixMilli(run.StartedUnixMs)) < c.restoreWait() {
		return
	}
	for _, p := range c.parts {
		if p.DurableSeq > run.SettledSeq {
			c.log(&pb.Entry{Op: &pb.Entry_Settle{Settle: p.DurableSeq}})
		}
	}
}

func (c *Coordinator) gatherAttempts(run *pb.Run) []*attempt {
	found := map[uint64]*attempt{}
	for _, p := range c.parts {
		for _, r := range p.Attempts {
			if r.Seq <= run.SettledSeq {
				continue
			}
			a := found[r.Seq]
			if a == nil {
				a = &attempt{seq: r.Seq, step: r.Step, first: p.node}
				found[r.Seq] = a
			}
			a.add(piece{p.node, r})
			t := c.timelines[r.Seq]
			if t == nil {
				t = &timeline{stirred: c.now, ready: map[*node]time.Duration{}, progress: map[*node]int64{}, moved: map[*node]time.Time{}}
				c.timelines[r.Seq] = t
			}
			t.called = earliest(t.called, p.node.reported.Add(-time.Duration(r.AgeMs)*time.Millisecond))
			t.pauseUs, t.slowdownUs = max(t.pauseUs, r.PauseUs+r.StallUs), max(t.slowdownUs, r.SlowdownUs)
			if r.Progress > t.progress[p.node] {
				c.saves.add(r.Progress-t.progress[p.node], c.now)
				t.progress[p.node] = r.Progress
				c.noteProgress(p.node, r.Seq)
			}
		}
	}
	return slices.SortedFunc(maps.Values(found), bySeq)
}

// noteProgress counts a node's progress for its later attempts too, since their bundles wait in line behind this one.
func (c *Coordinator) noteProgress(n *node, seq uint64) {
	for other, t := range c.timelines {
		if other >= seq && !t.skipped {
			t.moved[n], t.stirred = c.now, c.now
		}
	}
}

func (a *attempt) add(p piece) {
	a.pieces = append(a.pieces, p)
	a.required = a.required || p.Required
	a.label = cmp.Or(a.label, p.Label)
	a.captured += ranks.Count(p.Bundle.GetRanks())
	switch {
	case a.skip != nil:
	case p.Skip != nil:
		a.skip = &pb.Skip{Cause: p.Skip.Cause, Detail: p.Skip.Detail, Node: p.node.name(), Shortage: p.Skip.Shortage}
	case p.Step != a.step:
		a.skip = &pb.Skip{Cause: "step", Node: p.node.name(), Detail: fmt.Sprintf(
			"ranks disagree on the step of checkpoint call %d: ranks %s on %s passed %d, and ranks %s on %s passed %d; every rank must make the same calls",
			a.seq, a.pieces[0].ranks(), a.first.name(), a.step, p.ranks(), p.node.name(), p.Step)}
	}
	if p.Pin && !a.pin {
		a.pin, a.step = true, p.Step // kedge_skip has no step
	}
}

// ranks names the ranks that made the call, as far as that is known.
func (p piece) ranks() string {
	for _, r := range p.node.up.Report.Runs {
		if slices.Contains(r.Attempts, p.AttemptReport) {
			return ranks.String(r.Ranks)
		}
	}
	return ""
}

func hasAttempt(r *pb.RunReport, seq uint64) bool {
	return slices.ContainsFunc(r.Attempts, func(a *pb.AttemptReport) bool { return a.Seq == seq })
}

// abandoned returns a skip if one of the run's nodes will never take part in a.
func (c *Coordinator) abandoned(a *attempt) *pb.Skip {
	if a.captured >= int(c.cat.Run.Size) {
		return nil
	}
	for _, p := range c.parts {
		if p.LowSeq > a.seq && len(p.Ranks) > 0 && !hasAttempt(p.RunReport, a.seq) {
			return &pb.Skip{Cause: "rank", Node: p.node.name(), Detail: fmt.Sprintf(
				"ranks %s on %s took no part in checkpoint call %d: they exited, or could not reach their agent", ranks.String(p.Ranks), p.node.name(), a.seq)}
		}
	}
	return nil
}

// tryCommit commits the oldest open attempt if it is complete, or sets its skip
// if it has run out of time. Only the oldest is ever given up, so the settled
// seq always covers it and no leader can commit it later.
func (c *Coordinator) tryCommit(run *pb.Run, a *attempt) bool {
	t := c.timelines[a.seq]
	ready := 0
	for _, p := range a.pieces {
		if c.safe(p.node, p.Bundle) {
			ready += ranks.Count(p.Bundle.Ranks)
			if _, known := t.ready[p.node]; !known {
				t.ready[p.node] = c.since(t.called)
			}
		}
	}
	switch {
	case ready >= int(run.Size) && !t.storeOnly:
		committed := c.commit(run, a, t, c.safe)
		if committed {
			c.noteLate(t)
			c.trying = false
		}
		return committed
	case c.needsStore(a) && c.held(a) && !c.storeBusy():
		committed := c.commit(run, a, t, func(_ *node, b *pb.Bundle) bool { return len(c.holders(b)) > 0 })
		if committed {
			t.stranded = !c.oneDomain() && !t.storeOnly
			c.log(&pb.Entry{Op: &pb.Entry_ViaStore_{ViaStore: &pb.Entry_ViaStore{Id: c.cat.LastId, Lone: true}}})
		}
		return committed
	}
	a.skip = c.overdue(a, t, ready)
	return false
}

// commit commits a if every bundle of it is ready.
func (c *Coordinator) commit(run *pb.Run, a *attempt, t *timeline, ready func(*node, *pb.Bundle) bool) bool {
	record := &pb.Record{Step: a.step, Job: run.Job, Size: run.Size, Run: run.Origin, RunId: run.Id, Seq: a.seq, Pin: a.pin, Label: a.label, TakenUnixMs: t.called.UnixMilli()}
	for _, p := range a.pieces {
		if p.Bundle == nil || !ready(p.node, p.Bundle) {
			return false
		}
		b := p.Bundle
		record.Versions = cmp.Or(record.Versions, b.Versions)
		record.Bundles = append(record.Bundles, &pb.Bundle{Id: b.Id, Root: b.Root, Ranks: b.Ranks, Bytes: b.Bytes, Floats: b.Floats, Holders: c.rankHolders(p.node, b)})
	}
	// A striped store deals bundles out by position, so this evens out its bytes.
	slices.SortStableFunc(record.Bundles, func(a, b *pb.Bundle) int { return cmp.Compare(b.Bytes, a.Bytes) })
	if _, err := ranks.Owners(record.Bundles, run.Size); err != nil {
		a.skip = &pb.Skip{Cause: "rank", Detail: fmt.Sprintf("%v; give each process its own rank, and each launch its own run ID", err)}
		return false
	}
	if a.skip = c.chart(run, record, a.pieces); a.skip != nil {
		return false
	}
	if run.Branches {
		record.Parent = run.Restored
	} else if n := len(c.cat.Checkpoints); n > 0 {
		record.Parent = c.cat.Checkpoints[n-1].Record.Id
	}
	c.complete(record, t.called)
	c.cat.InheritHolds(record)
	for _, p := range a.pieces {
		if p.HoldSeq != 0 {
			c.cat.HoldBefore(record, p.HoldSeq, p.Hold)
		}
	}
	c.log(&pb.Entry{Op: &pb.Entry_Commit_{Commit: &pb.Entry_Commit{Record: record, Branches: run.Branches}}})
	c.needConfirmation()
	return true
}
