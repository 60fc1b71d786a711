package launch

import (
	"cmp"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/ops/health"
)

func (s *supervisor) end(r Result) {
	s.result, s.result.Launches = r, s.launches
	s.enter(settling)
}

// settle lets a checkpoint that the job took as it left be saved, so that the
// drain takes that one.
func (s *supervisor) settle() {
	run, waited := s.run(), s.now.Sub(s.since)
	unsure := s.launches > 0 && (s.status == nil || run.GetConnected() > 0)
	// An attempt that a rank left before its call stays open for a long time.
	saving := run.GetOpenAttempts() > 0 && s.clean && !s.stop.late(s.observation)
	if len(s.layout.lost(s.status)) == 0 && (saving && waited < s.NodeWait || unsure && waited < settleWait) {
		return
	}
	if s.result.Outcome == Finished {
		s.doubtFinish()
	}
	// An allocation too short to get anywhere would be requeued for ever.
	if s.result.requeue && !s.result.starved && s.status != nil && (s.launches == 0 || newest(s.status).GetId() <= newest(s.first).GetId()) {
		s.result.requeue = false
		s.result.Reason += "; it saved no checkpoint" + cmp.Or(skips(run), ", so it needs a longer allocation")
	}
	if missed := len(s.missedPins()); missed > 0 {
		s.result.Reason += "; it missed " + health.Count(missed, "pin")
	}
	s.out.result = &s.result
}

// doubtFinish looks for signs that an exit status of 0 was no success. The job is
// not relaunched: if it did finish, that would write its last output twice.
func (s *supervisor) doubtFinish() {
	run := s.run()
	switch {
	case s.refused():
		s.result = refusal(run)
	case run.GetFailed() && len(s.layout.lost(s.status)) == 0:
		s.result = Result{Outcome: GaveUp, Reason: "the job exited with status 0, but ranks left without kedge_close, as after an error. " +
			"Look at its output; if it did finish, have every rank call kedge_close"}
	case run.GetLastId() == 0 && run.GetSkipped() > 0:
		s.result = Result{Outcome: GaveUp, Reason: "the job exited with status 0, but saved no checkpoint" + skips(run)}
	}
	s.result.Launches = s.launches
}

func skips(run *pb.RunStatus) string {
	if run.GetSkipped() == 0 {
		return ""
	}
	return ", as each was skipped: " + run.SkipDetail
}
