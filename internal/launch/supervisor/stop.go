package supervisor

import (
	"fmt"
	"time"

	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/ending"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/waits"
)

// A job does not read the advice to stop if, over IgnoredFor, it saves this many checkpoints that it
// called after all its ranks had the advice. It may have decided on one before, and one may be its last.
const ignoredSaves = 3

// HaltReason is that of a stop for a halt.
const HaltReason = "asked by `kedge halt`"

// stopper decides when a job is advised to stop, and when it is made to.
type stopper struct {
	started, given time.Time
	deadline       time.Time // the earlier of the one given and the allocation's end
	wait           time.Duration
	watched        bool // the job hears no advice, and is ended after its next set
	sameNodes      bool // its last checkpoint may stay on the nodes' disks

	halt          facts.Halt
	allocationEnd *time.Time // as last seen
	cutShort      bool       // that has moved earlier, as by a preemption

	workLeft

	heir    string  // the allocation that waits for the job to stop, if any
	keepers standby // that would take its last checkpoint
	keeping bool    // this allocation is such a one, and drains all the time

	reason  string // empty until a stop is due
	cause   ending.Cause
	forHeir bool // it has no other reason
	again   bool // likewise, but it is to be launched again here
	advised bool // the job may have seen the advice
	since   time.Time
	runID   string // at that time
	lastID  uint64
	script  bool // a save since then was by a watcher or a later run, as of `kedge files save`, which advice does not reach
}

// update returns the reason for a stop at the moment that one falls due. step is
// the longest that the job has gone without calling the library.
func (s *stopper) update(o Observation, run *pb.RunStatus, step time.Duration) string {
	s.follow(o)
	s.takeStock(o.Status, run)
	s.advised = s.advised || run.GetStop() || o.Status != nil && s.halt.Advised() // a script may have begun another run
	if s.watched {
		s.wait = max(s.wait, 2*step)
	}
	if s.reason != "" && s.runID == "" && run != nil { // the stop began with no status
		s.runID, s.lastID = run.Id, run.LastId
	}
	if s.reason != "" && run.GetLastId() > s.lastID {
		s.lastID, s.script = run.LastId, s.watched || run.Id != s.runID
	}
	switch {
	case s.reason != "" && !s.isProvisional():
		return ""
	case len(o.Signals) > 0:
		s.reason, s.cause = fmt.Sprintf("got a signal (%v)", o.Signals[0]), ending.CauseOf(o.Signals[0])
	case run.GetStop() && !s.isProvisional() || s.halt.Heard():
		s.reason, s.cause = HaltReason, ending.Halt
	case s.due(o.Now, step):
		s.reason = fmt.Sprintf("the deadline is in %v", s.deadline.Sub(o.Now).Round(time.Second))
		if s.keepers.allocation != "" {
			s.reason += ", and the keepers of " + s.keepers.allocation + " stand by"
		} else if s.drainTakes > 0 && !s.skipsDrain() {
			s.reason += fmt.Sprintf(", and a drain takes %v", s.drainTakes.Round(time.Millisecond))
		}
		if s.endLead() > s.margin() {
			s.reason += fmt.Sprintf(", with saves of %v", s.saveTakes.Round(time.Millisecond))
		}
		if s.pins > 0 {
			s.reason += fmt.Sprintf(", with %s to drain first", health.Count(s.pins, "pin"))
		}
		if s.owed > 0 && s.unstalled > 0 {
			s.reason += fmt.Sprintf(", with %s owed to the store", health.Count(s.owed, "checkpoint"))
		}
		s.cause = ending.Time
	case s.heir != "" && !s.forHeir:
		s.begin(o.Now, run)
		s.reason, s.cause, s.forHeir, s.again = s.heir+" is ready to take over", ending.Time, true, false
		return s.reason
	default:
		return ""
	}
	if !s.isProvisional() { // or else the stop goes on, for its new reason
		s.begin(o.Now, run)
	}
	s.forHeir, s.again = false, false
	return s.reason
}

func (s *stopper) begin(now time.Time, run *pb.RunStatus) {
	s.since, s.runID, s.lastID, s.script = now, run.GetId(), run.GetLastId(), false
}

// isProvisional reports whether the stop gives way to any other reason.
func (s *stopper) isProvisional() bool { return s.forHeir || s.again }

// callOff ends such a stop.
func (s *stopper) callOff() {
	if s.isProvisional() {
		s.reason, s.cause, s.forHeir, s.again, s.advised = "", ending.LeftEarly, false, false, false
	}
}

// follow keeps up with the end of the allocation.
func (s *stopper) follow(o Observation) {
	if s.deadline = s.given; s.given.IsZero() || !o.AllocationEnd.IsZero() && o.AllocationEnd.Before(s.given) {
		s.deadline = o.AllocationEnd
	}
	if last, end := s.allocationEnd, o.AllocationEnd; last != nil && !end.IsZero() && (last.IsZero() || end.Before(*last)) {
		s.cutShort = true
	}
	s.allocationEnd = new(o.AllocationEnd)
}

// late reports whether any more waiting would put the last drain at risk.
func (s *stopper) late(o Observation) bool {
	return len(o.Signals) > 1 || !s.deadline.IsZero() && !o.Now.Before(s.deadline.Add(-s.drainLead())) && o.Now.Sub(s.since) >= s.margin()/2
}

// overdue says why a job that was advised to stop cannot be waited for, if so. The cluster is stuck if its store has long taken no byte.
func (s *stopper) overdue(o Observation, run *pb.RunStatus, stuck bool) string {
	switch waited := o.Now.Sub(s.since); {
	case len(o.Signals) > 1:
		return "got a second signal"
	case s.late(o):
		return "the last drain has to start now"
	case s.script:
		return "it has saved its last checkpoint"
	case run.GetSavesSinceStop() >= ignoredSaves && waited >= waits.IgnoredFor:
		return "it goes on saving checkpoints; to stop cleanly, have it call kedge_advise"
	case run.GetWaiting() && (run.LastId > 0 || run.OpenAttempts > 0) && !stuck: // as for its last checkpoint to be durable
	case waited >= s.wait:
		return fmt.Sprintf("it is still running %v after the advice to stop (--stop-wait)", s.wait)
	}
	return ""
}

func (s *stopper) result() Result {
	return Result{Outcome: Stopped, Reason: s.reason, Cause: s.cause, forHeir: s.forHeir, again: s.again}
}

// left returns for how long the job may yet compute, or 0 if it has no deadline.
func (s *stopper) left(now time.Time) time.Duration {
	if s.deadline.IsZero() {
		return 0
	}
	return max(s.deadline.Sub(now)-s.drainLead(), 1)
}
