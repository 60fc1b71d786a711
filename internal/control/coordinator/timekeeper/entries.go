package timekeeper

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/timesheet"
)

// see takes in an entry that is about to be applied.
func (k *Clock) see(entry *pb.Entry) {
	if begin := entry.GetBegin(); begin != nil {
		k.begin(begin)
	}
	commit, skip, choice := entry.GetCommit(), entry.GetSkip(), entry.GetChoose()
	broken := entry.GetStanding() == pb.Run_BROKEN
	if !k.begun() || commit.GetRecord().GetRun() == 0 && skip == nil && !k.goesBack(choice) && !broken {
		return
	}
	k.catchUp()
	k.news = true
	switch {
	case broken:
		k.noteBreak()
	case commit != nil:
		k.stamp(commit.Record)
	case choice != nil:
		k.sheet.Resume(k.cat.Find(choice.Id).GetRecord())
		if k.sheet.Starting, k.sheet.StartUp = true, timesheet.AllocationChanges; k.recovering() {
			k.sheet.StartUp = timesheet.Relaunches
		}
	case skip.Seq > k.skipped:
		pause, slowdown := k.costOf(skip.Seq)
		k.sheet.Move(timesheet.Work, timesheet.Checkpoints, k.wholeMs(pause+slowdown))
		k.skipped = skip.Seq
	}
}

// goesBack reports whether a verdict makes the run give up its work since a checkpoint.
func (k *Clock) goesBack(verdict *pb.Choice) bool {
	if !verdict.GetRestored() {
		return false
	}
	for _, p := range k.runs.Parts() {
		if slices.ContainsFunc(p.Rounds, func(r *pb.RoundReport) bool { return r.Round == verdict.Round && r.Reread }) {
			return false
		}
	}
	return true
}

// open starts the sheet of a job that has none.
func (k *Clock) open() {
	if next, now := k.cat.Next, k.term.Now(); !k.begun() {
		first := &pb.Timesheet{SinceUnixMs: now.UnixMilli(), Partial: next.Job != "", ResetAt: next.ResetAt, Epoch: k.cat.Epoch(), Allocation: next.Allocation}
		first.FailedLaunch = k.sheet.FailedLaunch
		k.sheet, k.at = timesheet.Of(first), now
		if k.hold(); k.term.Since(cmp.Or(k.launcherHeard, now)) < launcherGone {
			k.sheet.StartAfter(k.launcherAgeMs())
		}
	}
}

func (k *Clock) begin(op *pb.Entry_Begin) {
	k.open()
	k.catchUp()
	k.news, k.skipped, k.undated, k.calls = true, 0, nil, map[uint64]int64{}
	s := k.sheet
	if op.Resumes != nil && s.Run == op.Run.Id {
		return
	}
	k.noteEnd()
	s.RunNumber = k.cat.Serial + 1
	if k.cat.Next.Job == "" { // it starts over
		s.Resume(nil)
	}
	s.Run, s.WaitedMs, s.Watched = op.Run.Id, 0, k.launcher.GetWatches()
	if !s.Watched {
		s.SetLagMs = 0
	}
}

// noteBreak dates a failure from the last word of a node that has gone silent, since the other ranks have waited for it since.
func (k *Clock) noteBreak() {
	var silent time.Duration
	for _, p := range k.runs.Absent() {
		silent = max(silent, k.term.Since(p.Node.Reported()))
	}
	silent = min(silent, k.fleet.Pace().Heartbeat+k.fleet.Pace().Patience())
	k.sheet.Fail(min(silent.Milliseconds(), k.sheet.Spent(timesheet.Work)-k.sheet.HeadWorkMs), "a rank died")
}

// stamp books what a checkpoint has cost, and writes in its record how much work it holds.
func (k *Clock) stamp(record *pb.Record) {
	s := k.sheet
	k.noteCalls()
	k.bookWaits()
	pause, slowdown := k.costOf(record.Seq)
	s.Move(timesheet.Work, timesheet.Checkpoints, k.wholeMs(pause+slowdown))
	// The slowdown came before the call, and the pause after it.
	held := min(max(k.calls[record.Seq]-slowdown.Milliseconds()-s.SetLagMs, s.HeadWorkMs), s.Spent(timesheet.Work))
	held -= k.bookStartUp(record, held)
	record.WorkMs = &held
	s.Commit(k.cat.LastId+1, held)
	if s.Parted = k.cat.Run.Stop; s.Watched {
		k.undated = &undatedSet{record.Step, k.calls[record.Seq]}
	}
}

// bookStartUp books and returns what a watched program's first checkpoint after a restore has taken beyond its usual pace.
// Its start-up shows in no other way. held is the work at record, which may be the first to show that pace.
func (k *Clock) bookStartUp(record *pb.Record, held int64) (ms int64) {
	s, before := k.sheet, k.cat.Find(k.sheet.Head).GetRecord()
	starting, steps := s.Starting, float64(record.Step)-float64(before.GetStep())
	switch s.Starting = false; {
	case !s.Watched || before == nil || steps <= 0:
		return 0
	case starting:
		s.StartUpMs, s.StartUpSteps = s.StartUpMs+held-s.HeadWorkMs, s.StartUpSteps+steps
	default:
		s.StepMs = float64(held-s.HeadWorkMs) / steps
	}
	if s.StepMs == 0 {
		return 0
	}
	ms = s.Move(timesheet.Work, s.StartUp, min(held, int64(max(0, float64(s.StartUpMs)-s.StartUpSteps*s.StepMs))))
	s.StartUpMs, s.StartUpSteps = 0, 0
	for seq := range k.calls {
		k.calls[seq] -= ms
	}
	return ms
}

// undatedSet is a watched program's newest checkpoint, while it is taken to be as much older than its call as the one before.
type undatedSet struct{ step, workAtCall int64 }

// dateSet takes in when that was really written. A set is often known to be finished only once the next begins.
func (k *Clock) dateSet() {
	s, set := k.sheet, k.undated
	if set != nil && k.launcher.GetSetAgeMs() > 0 && k.launcher.SetStep == set.step {
		s.HeadWorkMs = min(k.workAt(k.launcher.SetAgeMs+k.term.Since(k.launcherHeard).Milliseconds()), set.workAtCall)
		s.SetLagMs, k.undated, k.news = set.workAtCall-s.HeadWorkMs, nil, true
	}
}

// workAt returns the work as it stood a short time ago.
func (k *Clock) workAt(agoMs int64) int64 {
	if k.sheet.Open != timesheet.Work {
		agoMs = max(0, agoMs-k.sheet.OpenMs)
	}
	return max(0, k.sheet.Spent(timesheet.Work)-agoMs)
}

// costOf returns the most that a call has cost any node's ranks.
func (k *Clock) costOf(seq uint64) (pause, slowdown time.Duration) {
	for _, p := range k.runs.Parts() {
		for _, a := range p.Attempts {
			if a.Seq == seq {
				pause, slowdown = max(pause, time.Duration(a.PauseUs+a.StallUs)*time.Microsecond), max(slowdown, time.Duration(a.SlowdownUs)*time.Microsecond)
			}
		}
	}
	if k.sheet.Watched {
		return 0, slowdown
	}
	return pause, slowdown
}

// wholeMs carries the rest over, since a pause is often shorter than a millisecond.
func (k *Clock) wholeMs(cost time.Duration) int64 {
	cost += k.rest
	k.rest = cost % time.Millisecond
	return cost.Milliseconds()
}

// noteCalls notes the work at each new call, since the run may wait, end or fail before that is committed.
func (k *Clock) noteCalls() {
	settled := k.cat.Run.GetSettledSeq()
	maps.DeleteFunc(k.calls, func(seq uint64, _ int64) bool { return seq <= settled })
	for _, p := range k.runs.Parts() {
		for _, a := range p.Attempts {
			if _, noted := k.calls[a.Seq]; noted || a.Seq <= settled {
				continue
			}
			k.calls[a.Seq] = k.workAt(a.AgeMs + k.term.Since(p.Node.Reported()).Milliseconds())
		}
	}
}

// bookWaits books the time that ranks have spent in kedge_wait.
func (k *Clock) bookWaits() {
	s, waited := k.sheet, int64(0)
	for _, p := range k.runs.Parts() {
		waited = max(waited, p.WaitedMs)
	}
	if s.Watched || waited <= s.WaitedMs {
		return
	}
	account := timesheet.Checkpoints
	if k.cat.Run.Stop {
		account = timesheet.AllocationChanges
	}
	if s.Open == timesheet.Work { // or else that time is lost already
		s.Move(timesheet.Work, account, min(waited-s.WaitedMs, s.OpenMs))
	}
	s.WaitedMs = waited
}
