// Package ending decides how a `kedge run` ends. It reads no clock and does no I/O.
//
// At the end of each, exactly one of these is true: the job has finished; a person has stopped it; it goes on elsewhere, or in a
// job that is queued; or the user has been told that it will not go on. See journal/one-ending.md.
package ending

import (
	"os"
	"syscall"
	"time"
)

// Facts are all that an ending depends on. Some are learnt only by acting on a verdict, and the caller then asks again.
type Facts struct {
	Job      Job
	Outcome  Outcome
	Cause    Cause // of a stop
	Place    Place
	Err      error // with any outcome but Stopped, it takes the outcome's place
	Launched bool
	Noticed  bool // with no launch, it still owes the store a notice, as after one that says that it waits

	Halted   bool        // at any time, whatever the cause
	Signals  []os.Signal // all so far
	Standing Standing    // needed only after a SIGTERM

	Advanced bool // a later step is safe for the next allocation
	Hindered bool // an outage may have kept it from getting there
	Stalled  bool // the last drain was given up, since nothing moved
	// InARow is how many allocations have got nowhere, with this one, or 0 if the store cannot keep count. It is needed only if GotNowhere.
	InARow int
	Paused time.Duration // for which the job was held in the queue before this allocation

	Unqueued bool // Slurm has refused the requeue
	Followed bool // a successor is known to wait
}

// Job is what the user has arranged for the time after this allocation.
type Job int

const (
	Plain   Job = iota // nothing, or a workflow tool that goes by the exit status
	Requeue            // --requeue
	Chain              // --chain
	Errand             // an operator's command, which is no run of the job
	Keepers            // --as-keepers
)

// Queues reports whether Kedge is to get the job its next allocation.
func (j Job) Queues() bool { return j == Requeue || j == Chain }

// Outcome is how a job ended. Its value is the exit status of `kedge run`.
type Outcome int

const (
	Finished Outcome = 0
	GaveUp   Outcome = 70 // EX_SOFTWARE: the same command would fail again
	Stopped  Outcome = 75 // EX_TEMPFAIL: the same command resumes the job
)

// Cause is why a job has stopped.
type Cause int

const (
	LeftEarly  Cause = iota // it exited with status 0, and has more to do
	Halt                    // by `kedge halt`
	Signal                  // one that asks for a stop, whoever has sent it
	Time                    // the deadline, a warning of the time limit, or an heir
	Preemption              // the allocation was cut short
	Nodes                   // too few are left
	Outage                  // the store, Slurm or the job's last holder does not answer
	NotYet                  // this allocation has started before its turn
	Dismissal               // the job had ended before this allocation began
	Doubt                   // likewise, and nobody knows whether a person meant that
)

// CauseOf returns that of a stop for a signal.
func CauseOf(s os.Signal) Cause {
	if WarnsOfLimit(s) {
		return Time
	}
	return Signal
}

// WarnsOfLimit tells the signals with which schedulers warn of a time limit from those by which a person asks for a stop.
func WarnsOfLimit(s os.Signal) bool { return s == syscall.SIGUSR1 || s == syscall.SIGXCPU }

// Place is where the job is as this allocation ends.
type Place int

const (
	Here        Place = iota // or with nobody
	WithHolder               // another allocation has kept it, or has been given it back
	WithHeir                 // to which this one has handed it
	WithKeepers              // likewise, but they run no model
	Offered                  // to another allocation, and nothing has been heard since
	Ousted                   // another `kedge run` has taken it
)

// IsElsewhere reports whether another allocation's nodes have the checkpoints, so that this one has nothing to drain.
func (p Place) IsElsewhere() bool { return p != Here && p != Ousted }

// HasLastWord reports whether the job's notice and outputs are still this allocation's to write.
func (p Place) HasLastWord() bool { return p == Here || p == WithHolder }

// Standing is what Slurm says of this allocation.
type Standing int

const (
	Unknown Standing = iota
	Running          // so no signal is part of a cancel
	TimeLimit
	Preempted
	NodeFailed
	ScriptFailed
	Cancelled // it is ending the job, and names none of those
	Requeued  // already
)
