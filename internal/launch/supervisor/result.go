package supervisor

import (
	"fmt"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/ending"
)

// Outcome is how a job ended.
type Outcome = ending.Outcome

const (
	Finished = ending.Finished
	GaveUp   = ending.GaveUp
	Stopped  = ending.Stopped
)

// Result is what has become of a job in this allocation. Package ending says what follows from it.
type Result struct {
	Outcome   Outcome
	Cause     ending.Cause // of a stop
	Place     ending.Place
	Reason    string
	Launches  int
	Durable   *pb.CheckpointInfo // the newest checkpoint; nil if the job has none
	Heir      string             // the allocation that has taken it over
	Keepers   string             // or the one that keeps its checkpoints, and runs no model
	Forsaken  string             // keepers from which it has had to take them back
	Left      *pb.Left           // a checkpoint newer than Durable, which stays on the nodes' disks
	Undecided bool               // it has finished, if its last checkpoint is saved during the drain
	Undrained error              // why the last drain was left, at the deadline or since it stood still
	Hindered  bool               // the store or the leader was away, when it would have restored or saved
	forHeir   bool               // it stopped only for a hand-over
	again     bool               // or for a relaunch
	last      *pb.Outcome        // of the job's last checkpoint call, if that was saved
	lastKept  bool               // that checkpoint is durable, though the job was taken back from it
	missed    []int64            // the steps of pins that were skipped
}

// stoppedBy returns a stop.
func stoppedBy(cause ending.Cause, format string, args ...any) Result {
	return Result{Outcome: Stopped, Cause: cause, Reason: fmt.Sprintf(format, args...)}
}

// wantsAnother reports whether the job has stopped for a reason that another allocation may not have.
func (r Result) wantsAnother() bool {
	return r.Outcome == Stopped && r.Heir == "" && r.Cause != ending.Halt && r.Cause != ending.Signal
}

// String is a line for the job's log.
func (r Result) String() string {
	text := map[Outcome]string{Stopped: "stopped, to be resumed by the same command: ", GaveUp: "gave up: "}[r.Outcome] + r.Reason
	if r.Heir != "" {
		text = "handed over: " + r.Reason
	}
	if r.Keepers != "" {
		text += ". Its checkpoints are with the keepers of " + r.Keepers
	}
	if r.Left != nil {
		text += fmt.Sprintf(". Checkpoint %d (step %d) is only on the nodes' disks, so use the same nodes", r.Left.Id, r.Left.Step)
	}
	if r.Durable != nil {
		text += fmt.Sprintf(". Checkpoint %d (step %d) is durable", r.Durable.Id, r.Durable.Step)
	}
	return text
}

// Event is a step that Run took.
type Event struct {
	Time time.Time
	// One of agents, launch, resume, saving, failure, rollback, spare, evict, blame, clear, resize, wait, watch, halt, hand-over, drain, flags and requeue.
	Kind  string
	Text  string
	Run   string   // of a launch
	Nodes []string // of a launch, in rank order, or those that are evicted, blamed or cleared
}

// halted returns the result of a job that has stopped, and that the user may have halted since.
func (r Result) halted(is bool) Result {
	if is && r.wantsAnother() {
		r.Cause, r.Reason = ending.Halt, r.Reason+", and then "+HaltReason
	}
	return r
}

// LeaveUndrained takes in that the last drain is not going to end. Success needs a durable checkpoint, so a job that has finished counts as stopped.
func (r *Result) LeaveUndrained(why string) {
	if r.Outcome == Finished || r.Undecided {
		r.Outcome, r.Cause, r.Undecided = Stopped, ending.Time, false
	}
	r.Reason += why
}

// Confirm judges a finished job by the status after its last drain. It returns what the log has yet to say of missed pins.
func (r *Result) Confirm(status *pb.Status) (events []Event, err error) {
	r.lastKept = slices.ContainsFunc(status.Checkpoints, func(c *pb.CheckpointInfo) bool { return c.Id == r.last.GetId() && c.State == pb.StateDurable })
	told := r.missed
	r.missed = nil
	for _, m := range status.MissedPins {
		if r.missed = append(r.missed, m.Step); !slices.Contains(told, m.Step) {
			events = append(events, Event{Kind: "saving", Text: fmt.Sprintf("step %d: %s", m.Step, m.Detail)})
		}
	}
	return events, r.shortfall()
}

// shortfall returns an error if the store lacks something of a job that has finished and was drained.
func (r Result) shortfall() error {
	switch {
	case r.Durable.GetId() < r.last.GetId():
		return errcode.New(errcode.Lost, "the job finished, but its last checkpoint, %d (step %d), was lost before it reached the store; run again to redo it", r.last.Id, r.last.Step)
	case r.WentBack() && !r.lastKept:
		return errcode.New(errcode.Lost, "the job finished, but was taken back to step %d before its last checkpoint, %d (step %d), reached the store; run again to go on from there",
			r.Durable.Step, r.last.Id, r.last.Step)
	case len(r.missed) > 0:
		return errcode.New(errcode.Unsafe, "the job finished, but the pins of steps %v were skipped; the log says why. "+
			"To get them, roll back and run again, or give them up with `kedge unpin --missed`", r.missed)
	}
	return nil
}

// WentBack reports whether the newest checkpoint does not go on from the job's last, as after a rollback.
func (r Result) WentBack() bool {
	return r.last != nil && r.Durable.GetId() > r.last.Id && (r.Durable.Parent < r.last.Id || r.Durable.Step < r.last.Step)
}
