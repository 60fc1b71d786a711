package supervisor

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
)

// Outcome is how a job ended. Its value is the exit status of `kedge run`.
type Outcome int

const (
	Finished Outcome = 0
	GaveUp   Outcome = 70 // EX_SOFTWARE: the same command would fail again
	Stopped  Outcome = 75 // EX_TEMPFAIL: the same command resumes the job
)

// Result is the end of a job.
type Result struct {
	Outcome      Outcome
	Reason       string
	Launches     int
	Durable      *pb.CheckpointInfo // the newest checkpoint; nil if the job has none
	Requeue      bool               // another allocation would help, and nobody asked for a stop
	Halted       bool               // by the user
	Starved      bool               // it ran out of nodes
	Ousted       bool               // another supervisor has the job now
	Elsewhere    bool               // another allocation's nodes have its checkpoints, so this one has nothing to drain
	Heir         string             // the allocation that has taken it over
	Keepers      string             // or the one that keeps its checkpoints, and runs no model
	Forsaken     string             // keepers from which it has had to take them back
	Left         *pb.Left           // a checkpoint newer than Durable, which stays on the nodes' disks
	Undecided    bool               // it has finished, if its last checkpoint is saved during the drain
	earlierHalt  *int64             // as in stopper
	earlierHalts *uint64            // likewise
	forHeir      bool               // it stopped only for a hand-over
	again        bool               // or for a relaunch
	last         *pb.Outcome        // of the job's last checkpoint call, if that was saved
	lastKept     bool               // that checkpoint is durable, though the job was taken back from it
	missed       []int64            // the steps of pins that were skipped
	barren       string             // the part of Reason that says why it is not requeued
	advanced     bool               // it has saved a later step
	began        *pb.CheckpointInfo // the newest checkpoint at the first launch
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

// IsBarren reports whether the allocation has run out of time with no later step saved.
func (r Result) IsBarren() bool { return r.barren != "" }

// HeedStraySignal takes in that nobody has asked for the stop. It then counts as one for time.
func (r *Result) HeedStraySignal() {
	if r.Requeue = r.advanced; !r.advanced {
		r.barren = "; it saved no later step"
		r.Reason += r.barren
	}
}

// CreditLastSave takes back that an allocation saved nothing, if its save ended during the last drain.
func (r *Result) CreditLastSave() {
	isLater := func(id uint64, step int64) bool {
		return id > r.began.GetId() && (r.began == nil || step != r.began.Step)
	}
	if r.barren != "" && r.Launches > 0 && (isLater(r.Durable.GetId(), r.Durable.GetStep()) || isLater(r.Left.GetId(), r.Left.GetStep())) {
		r.Reason, r.barren, r.Requeue = strings.Replace(r.Reason, r.barren, "", 1), "", true
	}
}

// HeedHalt calls off the requeue of a job that the user has halted, even while it was stopping for another reason.
// It takes a status's HaltUnixMs, which ends with the epoch, and its Halts, which the store may have missed.
func (r *Result) HeedHalt(unixMs int64, count uint64) {
	newer := unixMs != 0 && r.earlierHalt != nil && unixMs != *r.earlierHalt
	more := r.earlierHalts != nil && count > *r.earlierHalts
	*r = r.halted(newer || more)
}

// halted returns the result of a job that has stopped, and that the user may have halted since.
func (r Result) halted(is bool) Result {
	if is && r.Requeue {
		r.Requeue, r.Halted, r.Reason = false, true, r.Reason+", and then "+haltReason
	}
	return r
}

// LeaveUndrained takes in that the deadline has ended the wait for the last drain. A job that
// has got nothing into the store is not requeued, since it would redo the same work for ever.
func (r *Result) LeaveUndrained(why error, last *pb.Status) {
	complete := r.Outcome == Finished || r.Undecided
	if r.Requeue = (r.Requeue || complete) && facts.NewestDurable(last).GetId() > r.began.GetId(); complete {
		r.Outcome = Stopped
	}
	r.Reason += ", but " + why.Error()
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
