package supervisor

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/ending"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/waits"
)

// Lost nodes are rarely the job's fault, so they get this many times MaxFailures. So do crashes after
// checkpoints that repeat a step, since a program may give all its checkpoints the same one.
const nodeFailureFactor = 10

// retreat is how far crash loops have driven the job back.
type retreat struct {
	times    int
	from, to int64  // steps: the furthest that it had got, and the last that it went back to
	target   uint64 // the checkpoint of that step
}

func (s *supervisor) seekBlame(e Exit) {
	s.failed, s.probe = e, probe{pending: s.probe.pending}
	s.enter(blaming)
}

func (s *supervisor) blame() {
	lost := s.layout.lost(s.Status)
	switch {
	case len(lost) > 0:
		s.fail(describeLoss(lost), false)
	case s.silence.isUnder(waits.SettleWait):
	case s.silence.isUnder(s.NodeWait) && s.stop.reason == "" && s.failed.isFinal(s.NoRetry): // it stands, unless a node was lost
	case s.Status == nil:
		s.fail(s.failed.Failure+", and the cluster does not answer", false)
	case s.rival(s.Status.Run):
		s.say("failure", "%s", s.failed.Failure)
		s.replaced()
	case s.Now.Sub(s.since) < waits.BlameWait || len(s.layout.down(s.Status)) > 0:
	case !allSpokeSince(s.Observation, s.since) && (s.failed.isFinal(s.NoRetry) || s.crashes > 0 || s.MaxFailures == 1): // only a first relaunch is worth a guess
	case s.signalled.fatal: // as if it had ended the agents too
		s.fail(s.failed.Failure+", after a signal to the job's steps", false)
	case s.Status.Fork != "":
		s.end(Result{Outcome: GaveUp, Reason: s.Status.Fork})
	case s.failed.Final:
		s.end(Result{Outcome: GaveUp, Reason: s.failed.Failure})
	case s.misfit() == "" && len(s.sparesDown()) > 0:
		s.fail(s.failed.Failure+", and the job has "+describeLoss(s.sparesDown()), false)
	case slices.Contains(s.NoRetry, s.failed.Code): // a rehearsal gives the flag too, so the user may not know of it
		s.end(Result{Outcome: GaveUp, Reason: s.failed.Failure + ", which is not to be retried"})
	case s.misfit() != "":
		s.end(Result{Outcome: GaveUp, Reason: "the job may not begin: " + s.misfit()})
	case s.refused():
		s.end(refusal(s.run()))
	case s.stop.reason == "" && s.evidence().mismatch() != "":
		s.giveUpRestoring()
	case s.run().GetEnded(): // a command has ended it, and a rank has heard of that first
		s.replaced()
	case s.layout.Scheduled && s.stop.reason == "" && s.probe.answered.IsZero():
		s.askProbe()
	case s.probe.failure != "":
		s.fail(s.failed.Failure+", and Slurm cannot start a step: "+s.probe.failure, false)
	default:
		s.fail(s.failed.Failure, s.relaunch == "" && !s.failed.Unstarted)
	}
}

func (e Exit) isFinal(noRetry []int) bool { return e.Final || slices.Contains(noRetry, e.Code) }

// allSpokeSince reports whether each node that is up has been heard from since then. One that
// has died in silence is listed as up for seconds, and its ranks' peers may crash much sooner.
func allSpokeSince(o Observation, since time.Time) bool {
	return time.Duration(o.Status.GetUnheardMs())*time.Millisecond <= o.Now.Sub(since)
}

// fenced reports whether the job goes on with a run that has ended. If a command ended it, that may
// have been the program's own rollback, after which it opens a new run before its next checkpoint.
func (s *supervisor) fenced() bool {
	return slices.Contains(s.Status.FencedRuns, s.ownRun) && (s.Status.Run.GetId() != s.ownRun || s.evidence().lastCall().GetOutcome().GetSkip().GetCause() == "replaced")
}

// replaced acts on a run that can save nothing more. Its program need not have noticed.
func (s *supervisor) replaced() {
	if !s.rival(s.Status.Run) {
		s.memos.cut()
		s.fail("its run was ended by a command, another run or a restart of the cluster, and could save nothing more", false)
		return
	}
	s.out.Result = &Result{Outcome: GaveUp, Launches: s.launches, Place: ending.Ousted,
		Reason: fmt.Sprintf("another `kedge run` has taken over this store as %s; give each job a store of its own", s.Status.Run.Id)}
}

// misfit returns why a node has turned the last launch away, if one has, and no run began or the script is at fault.
func (s *supervisor) misfit() string {
	return s.evidence().turnedAway(func(run string) bool {
		return s.run() == nil && !isDoubtful(run) || strings.HasPrefix(run, rankenv.UnplacedPrefix)
	})
}

// unplaced reports whether a Slurm script has ranks on a spare, though its run's name did not give that away.
// After a relaunch they might be an earlier launch's, and a lone process may be on the script's own node.
func (s *supervisor) unplaced(run *pb.RunStatus) bool {
	if !s.layout.Scheduled || s.layout.Direct || s.launches > 1 || run.GetSize() < 2 {
		return false
	}
	slots := topology.Positions(s.layout.slots)
	return slices.ContainsFunc(s.Status.Nodes, func(n *pb.NodeStatus) bool {
		_, working := slots[n.Hello.GetName()]
		return n.Connected > 0 && !working
	})
}

// refused reports whether the run's checkpoints are refused for a reason that a relaunch would not change.
func (s *supervisor) refused() bool {
	const cause = "unrestored"
	return s.run().GetSkipped() > 0 && s.Status.Totals.GetSkips()[cause] > s.before.GetTotals().GetSkips()[cause]
}

func refusal(run *pb.RunStatus) Result {
	return Result{Outcome: GaveUp, Reason: "the job's checkpoints are refused: " + run.SkipDetail}
}

// noteOutage remembers that a launch which has a checkpoint to restore may have failed for want of the store.
func noteOutage(s *supervisor) {
	if s.phase == running || s.phase == blaming {
		ran, _ := s.evidence().endings()
		restoring := s.narrator.resumed == 0 && (s.Watched || !ran) && facts.LastSaved(s.before) != nil
		s.lackedStore = restoring && (s.lackedStore || missesStore(s.Status) && (s.Watched || s.run() != nil))
	}
}

// missesStore reports whether the store is down, and a restore would not take a checkpoint that only the nodes have.
func missesStore(status *pb.Status) bool {
	return facts.StoreIsDown(status) && facts.Choice(status).GetState() != pb.StateSaved
}

// fail counts a failure, and relaunches, falls back or gives up. One that the store may have caused is no crash.
func (s *supervisor) fail(cause string, crash bool) {
	if s.awaitsStore = crash && s.lackedStore; s.awaitsStore {
		cause, crash = cause+", and the store was down during its restore", false
	}
	s.say("failure", "%s", cause)
	s.failure = Failure{Run: s.ownRun, Cause: cause}
	s.noteEnd()
	s.mourned = s.layout.lost(s.Status)
	progress := facts.Progressed(s.before, s.last)
	s.memos.fail(crash, progress)
	// Ranks can outlive a launcher that was killed.
	s.strays = s.out.Kill || s.unclosed(s.run()) || len(s.mourned) > 0 || s.Status == nil || s.strays && !progress
	if progress && facts.Newest(s.last).GetStep() != facts.Newest(s.before).GetStep() {
		s.repeats = 0
	} else if progress && crash {
		s.repeats++
	}
	if progress {
		s.crashes, s.failures = 0, 0
		s.court.GotOn(s.Now)
	} else {
		s.failures++
		if crash {
			s.crashes++
		}
	}
	if crash && s.court.accuse(s.evidence().crash(s.failed), !progress) {
		s.pulse.longest = s.pulse.unhung
	}
	// A job shrinks only for a node that it cannot get past.
	if crash && !progress && s.court.Stranded() != "" && s.sizer.sizes != nil && s.sizer.wouldDrop(s.Status, []string{s.court.Stranded()}, hopeless, terms{}) {
		s.court.ShrinkFor(s.crashes-s.court.Forgiven() >= s.MaxFailures)
		s.court.announce()
	}
	if s.stop.reason != "" || s.crashes-s.court.Forgiven() < s.MaxFailures && max(s.failures, s.repeats) < nodeFailureFactor*s.MaxFailures {
		s.enter(placing)
		return
	}
	since := "and never saved a checkpoint"
	if c := facts.Choice(s.Status); c != nil {
		since = fmt.Sprintf("without getting past step %d (checkpoint %d)", c.Step, c.Id)
	} else if len(s.Status.GetCheckpoints()) > 0 {
		since = "with no checkpoint that it can restore"
	}
	loop := fmt.Sprintf("the job failed %s in a row %s", health.Count(max(s.failures, s.repeats), "time"), since)
	// The next allocation makes a bad node a spare. A job that has got nowhere here gets that chance once, lest it go round the queue for ever.
	node, hadSpares := s.court.Stranded(), s.Spares > 0 || s.Nodes != nil
	worthAnother := facts.Progressed(s.first, s.last) || facts.Newest(s.last) != nil && !s.court.IsOnTrial(node)
	if node != "" && hadSpares && worthAnother {
		s.court.EvictStranded()
		s.court.announce()
		s.end(stoppedBy(ending.Nodes, "%s, beginning on %s, for which no spare is left", loop, node))
		return
	} else if node != "" && hadSpares {
		cause += fmt.Sprintf(". The failures began on %s, which no spare could replace", node)
	}
	s.court.Abandon()
	s.court.announce()
	if !crash || !s.fallBack(loop) {
		advice := "Look at its output"
		// A launch that the leader never let begin, as with another rank count, did not fail for its checkpoint.
		if s.run() != nil && facts.LastSaved(s.Status) != nil {
			advice += ", or go back with `kedge rollback`"
		}
		s.end(Result{Outcome: GaveUp, Reason: fmt.Sprintf("%s; the last time, %s. %s", loop, cause, advice)})
	}
}

// giveUpRestoring does not try a restore again that would fail in the same way. An older checkpoint may yet fit.
func (s *supervisor) giveUpRestoring() {
	s.say("failure", "%s", s.failed.Failure)
	why := "the program cannot restore the checkpoint: " + s.evidence().mismatch()
	s.failure, s.strays = Failure{Run: s.ownRun, Cause: why}, s.strays || s.unclosed(s.run())
	if s.failures++; !s.fallBack(why) {
		s.end(Result{Outcome: GaveUp, Reason: why + ". A relaunch would fail in the same way"})
	}
}

// counted returns f with the failures in a row, which a save ends.
func (f Failure) counted(inARow int, before, last *pb.Status) Failure {
	if inARow > 0 && !facts.Progressed(before, last) {
		f.InARow = inARow
	}
	return f
}

// fallBack goes back to an earlier step than any that has failed, if it may. What
// it leaves is pinned, since the fault may lie elsewhere.
func (s *supervisor) fallBack(loop string) bool {
	left := s.failedOn()
	if left == nil {
		return false
	}
	if s.retreat.times == 0 || left.Step > s.retreat.from {
		s.retreat = retreat{from: left.Step, to: left.Step}
	}
	earlier := func(c *pb.CheckpointInfo) bool { return c.Step < min(left.Step, s.retreat.to) }
	// No try is spent on a checkpoint that has the same NaNs.
	cleaner := func(c *pb.CheckpointInfo) bool { return earlier(c) && lastBlowUp(c) < lastBlowUp(left) }
	to := cmp.Or(facts.WayBack(s.Status, cleaner), facts.WayBack(s.Status, earlier))
	if to == nil || s.retreat.times >= s.FallBack {
		return false
	}
	s.say("rollback", "%s; going back to %s, and pinning the newer ones", loop, facts.Describe(to))
	s.retreat.times, s.retreat.to, s.crashes, s.failures, s.repeats = s.retreat.times+1, to.Step, 0, 0, 0
	s.retreat.target = to.Id
	s.out.Rollback = &pb.Command{Verb: pb.Command_ROLLBACK, Id: to.Id, PinNewer: true}
	s.memos.cut()
	s.enter(retreating)
	return true
}

// failedOn returns the checkpoint that the job does not get past. That may be a lost one, which no restore may go behind.
func (s *supervisor) failedOn() *pb.CheckpointInfo {
	for _, c := range slices.Backward(s.Status.GetCheckpoints()) {
		if !c.PassedOver && (c.State != pb.StateLost || s.run().GetRestoredId() == 0) {
			return c
		}
	}
	return nil
}

// lastBlowUp returns the ID of the newest blow-up that a checkpoint comes after, or 0.
func lastBlowUp(c *pb.CheckpointInfo) (id uint64) {
	for _, b := range c.BlowUps {
		id = max(id, b.Id)
	}
	return id
}

func (s *supervisor) awaitRollback() {
	switch {
	case s.RolledBack != nil && s.RolledBack.Failure != "" && s.Status != nil &&
		facts.WayBack(s.Status, func(c *pb.CheckpointInfo) bool { return c.Id == s.retreat.target }) == nil:
		// The rollback has found the damage, and costs no try.
		damaged := fmt.Sprintf("checkpoint %d (step %d) is not whole", s.retreat.target, s.retreat.to)
		if s.retreat.times--; !s.fallBack(damaged) {
			s.end(Result{Outcome: GaveUp, Reason: "the job keeps failing, and cannot go back: " + damaged + ", and nor is any earlier one"})
		}
	case s.RolledBack != nil && s.RolledBack.Failure != "":
		s.end(Result{Outcome: GaveUp, Reason: "the job keeps failing, and so did the rollback: " + s.RolledBack.Failure})
	case s.RolledBack != nil || s.stop.reason != "":
		s.enter(placing)
	case s.headway.Still(s.Now, s.since) > s.NodeWait:
		s.end(Result{Outcome: GaveUp, Reason: fmt.Sprintf("the job keeps failing, and the rollback made no progress for %v", s.NodeWait)})
	}
}

func describeLoss(nodes []string) string { return "lost " + facts.List(nodes) }
