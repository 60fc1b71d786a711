package supervisor

import (
	"time"

	"halyard.example/kedge/internal/format/pb"
)

// A relaunch that nothing has failed for is a stop, which is called off once the job has ended. So no work is lost.

// relaunchRequests follows `kedge relaunch`.
type relaunchRequests struct {
	heard *int64 // the last; one in the first status was meant for another supervisor
}

// take returns a reason, if the status has a new request.
func (r *relaunchRequests) take(status *pb.Status) string {
	if status == nil {
		return ""
	}
	fresh := r.heard != nil && status.RelaunchUnixMs != 0 && status.RelaunchUnixMs != *r.heard
	if r.heard == nil || fresh {
		r.heard = new(status.RelaunchUnixMs)
	}
	if fresh {
		return "asked by `kedge relaunch`"
	}
	return ""
}

// stopForRelaunch does nothing to a job that is stopping already.
func (s *stopper) stopForRelaunch(now time.Time, run *pb.RunStatus, why string, out *Decision) {
	if s.reason == "" {
		s.begin(now, run)
		s.reason, s.again = why, true
		out.say("halt", "stopping the job, to launch it again: %s", why)
	}
}

// launchAgain reports whether a job that has ended had stopped only for a relaunch, and begins that.
func (s *supervisor) launchAgain() bool {
	if !s.result.again {
		return false
	} else if !s.stop.again { // the stop has gained another reason since
		s.result = s.stop.result()
		return false
	}
	s.strays = s.LeavesStrays()
	s.stop.callOff()
	s.memos.cut()
	s.before, s.clean = s.last, false // so that the last run, which was told to stop, no longer counts
	s.crashes, s.failures, s.repeats = 0, 0, 0
	s.enter(placing)
	return true
}
