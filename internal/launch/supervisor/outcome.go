package supervisor

import (
	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/ending"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/waits"
)

var finished = Result{Outcome: Finished, Reason: "the job finished"}

func (s *supervisor) end(r Result) {
	s.result, s.result.Launches = r, s.launches
	s.enter(settling)
}

// settle lets a checkpoint that the job took as it left be saved, so that the
// drain takes that one.
func (s *supervisor) settle() {
	run := s.run()
	if lost := s.layout.lost(s.Status); s.result.Outcome == Finished && len(lost) > 0 && !s.Watched && (run == nil || run.Failed) {
		s.clean = false // a script may have hidden its launcher's status
		s.fail(describeLoss(lost)+", and not every rank is known to have closed Kedge", false)
		return
	}
	if s.unsettled(run) {
		return
	}
	s.noteEnd()
	switch {
	case s.result.Outcome != Finished:
	case s.stop.advised && !s.Watched, len(s.Signals) > 0: // either may be heard of only after the exit
		s.result = s.stop.result()
	case s.signalled.any:
		s.result = stoppedBy(s.stop.cause, "%s", signalledReason(s.layout.Scripted))
	case s.stop.cutShort && !s.evidence().witnessed(): // Slurm has signalled the ranks together with the agents
		s.result = stoppedBy(ending.Preemption, "the job left as it was preempted")
	default:
		s.doubtFinish()
	}
	if s.launchAgain() || s.passOn() {
		return
	}
	s.result.Launches, s.result.Hindered = s.launches, s.lackedStore || s.Status == nil
	if s.stop.cutShort && s.result.wantsAnother() && s.result.Cause != ending.Nodes {
		s.result.Cause = ending.Preemption
	}
	s.giveBack()
	for _, m := range s.last.GetMissedPins() {
		s.result.missed = append(s.result.missed, m.Step)
	}
	if missed := len(s.result.missed); missed > 0 {
		s.result.Reason += "; it missed " + health.Count(missed, "pin")
	}
	if !leaveToKeepers(s) {
		s.out.Result = &s.result
	}
}

// unsettled reports whether there is more to hear of the job's end.
func (s *supervisor) unsettled(run *pb.RunStatus) bool {
	call, lost := s.evidence().lastCall(), len(s.layout.lost(s.Status))
	open := run.GetOpenAttempts() > 0 || call != nil && call.Outcome == nil
	unheard := lost < len(s.layout.slots) && !s.evidence().witnessed()
	brief := s.Now.Sub(s.since) < waits.SettleWait
	switch {
	case s.launches == 0:
		return false
	case s.silence.isUnder(waits.SettleWait):
		return true
	case !s.clean: // an attempt that a rank left before its call stays open for a long time
		return lost == 0 && brief && (s.Status == nil || run.GetConnected() > 0)
	case s.layout.Scheduled && (s.Watched || !s.stop.advised) && (s.Now.Sub(s.since) < waits.BlameWait || brief && !allSpokeSince(s.Observation, s.since)): // a signal may have reached the ranks before the agents
		return true
	case brief && len(s.layout.down(s.Status)) > lost: // it may yet count as lost
		return true
	case brief && !s.Watched && (run == nil || run.Failed) && !allSpokeSince(s.Observation, s.since): // a script may hide what a node's death has caused
		return true
	case (unheard || (open || s.unclosed(run)) && lost == 0) && !s.pressed() && s.headway.Still(s.Now, s.since) < s.NodeWait:
		return true
	}
	return brief && (unheard || open && lost > 0 || run.GetConnected() > 0)
}

// pressed reports whether the deadline ends the wait for news. A job that has finished gains nothing by that while the store
// has all that is saved: no drain could start. With one domain that is always so, and its open save is the last drain.
func (s *supervisor) pressed() bool {
	stopped := s.stop.advised && !s.Watched || len(s.Signals) > 0 || s.signalled.any || s.stop.cutShort && !s.evidence().witnessed()
	undrained := facts.Newest(s.last) != facts.NewestDurable(s.last) || s.stop.pins+s.stop.owed > 0
	return s.stop.late(s.Observation) && (stopped || undrained || s.outOfTime() || s.unclosed(s.last.GetRun()))
}

func (s *supervisor) outOfTime() bool {
	return s.headway.StuckAfter(s.stop.deadline, s.Now, s.since, s.Status)
}

// unclosed reports whether ranks are still connected. A watched job's are its watchers, which
// have saved its last set, and whose leaving a busy node may cut short.
func (s *supervisor) unclosed(run *pb.RunStatus) bool {
	return run.GetConnected() > 0 && !s.Watched
}

// LeavesStrays is denied only by a leader that hears all of the ranks' nodes.
func (s *supervisor) LeavesStrays() bool {
	if s.launches == 0 {
		return s.strays
	}
	gone := s.Status != nil && !s.unclosed(s.run()) && len(s.layout.down(s.Status))+len(s.layout.lost(s.Status)) == 0
	return !gone || s.strays && !facts.Progressed(s.before, s.Status)
}

// doubtFinish takes an exit status of 0 for a success only if the last checkpoint is known to be saved. The job
// is not relaunched: if it did finish, that would write its last output twice.
func (s *supervisor) doubtFinish() {
	giveUp := func(why string) {
		s.result = Result{Outcome: GaveUp, Reason: "the job exited with status 0, but " + why}
	}
	ran, failure := s.evidence().endings()
	switch run, call := s.run(), s.evidence().lastCall(); {
	case s.refused():
		s.result = refusal(run)
	case s.misfit() != "":
		giveUp("its ranks were refused: " + s.misfit())
	case s.unclosed(run):
		giveUp("some of its ranks are still running; have its script wait for them")
	case run.GetFailed() && !s.Watched:
		giveUp("ranks left without kedge_close, as after an error. Look at its output; if it did finish, have every rank call kedge_close")
	case failure.GetRestore():
		giveUp(failure.Reason)
	case failure != nil:
		giveUp("in one of its runs, " + failure.Reason + ". Look at its output; a script that exits at a failure, as with set -e, is relaunched")
	case !s.evidence().witnessed():
		giveUp("no agent can say whether its last checkpoint was saved; `kedge list` shows what was")
	case s.Errand:
		s.result.Reason = "the command is done"
	case !ran && s.Unfinished && facts.LastSaved(s.Status) != nil:
		giveUp("it neither restored nor took a checkpoint, and its last run had not come to its end. Look at its output; a job with nothing left to do shows that by restoring and closing")
	case !ran && s.Lenient && (s.Interrupted || s.launches > 1) && facts.LastSaved(s.Status) != nil:
		giveUp("it neither restored nor took a checkpoint, and its script, which was cut short before, would hide a failure. Look at its output; if nothing is left to do, have its outermost shell stop at any failure, as with set -eo pipefail")
	case call == nil && facts.LastSaved(s.Status) != nil: // an earlier run has done the work, which these nodes may lack
		s.result.last = s.Reached
	case call == nil:
	case call.Outcome == nil && s.outOfTime():
		s.result = Result{Outcome: Stopped, Cause: ending.Time, Reason: "the job exited with status 0, but its last checkpoint was not saved by the deadline", Undecided: true}
	case call.Outcome == nil:
		giveUp("its last checkpoint is not saved yet; `kedge status` says why")
		s.result.Undecided = true
	case call.Outcome.Id == 0:
		giveUp("its last checkpoint was skipped: " + call.Outcome.Skip.GetDetail())
		if call.Outcome.Skip.ForWantOfRoom() {
			s.result.Reason += ". With KEDGE_REQUIRED, a call waits for room"
		}
	default:
		s.result.last = call.Outcome
	}
}

// noteEnd remembers whether the job would be unfinished if the launch ended now. One that has not resumed it changes nothing.
func (s *supervisor) noteEnd() {
	if ran, failure := s.evidence().endings(); ran && s.launches > 0 {
		run := s.run()
		crashed := s.failed.Failure != "" && (s.layout.Direct || s.layout.PerRank) // a script may fail after its model's end
		crashed = crashed && len(s.layout.lost(s.Status)) == 0
		s.Unfinished = crashed || run == nil || run.Failed || run.Stop || s.unclosed(run) || failure != nil || s.signalled.any
		if s.Watched { // its watchers' end says nothing of the program's
			s.Unfinished = !s.clean || s.signalled.any
		}
		// What becomes of a later run that only reads, such as a plotter's, changes nothing.
		ended := !s.Unfinished || !s.signalled.any && s.evidence().saverHasEnded(run, failure)
		if c := facts.Newest(s.Status); ended && c.GetId() > s.Reached.GetId() {
			s.Reached = &pb.Outcome{Id: c.Id, Step: c.Step}
		} else if !ended && s.evidence().lastCall() != nil {
			s.Reached = nil
		}
	}
}

func (s *supervisor) Reconsider(r *Result, status *pb.Status) {
	if !r.Undecided || status == nil {
		return
	}
	s.Status, s.last, s.result = status, status, finished
	if s.doubtFinish(); s.result.Outcome == Finished {
		r.Outcome, r.Reason, r.last, r.Undecided = Finished, finished.Reason, s.result.last, false
	}
}
