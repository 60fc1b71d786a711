package ending

import (
	"os"
	"slices"
	"syscall"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/jobstate"
)

// Fate is what becomes of the job.
type Fate int

const (
	Done     Fate = iota + 1 // it has finished
	ByPerson                 // who has stopped it, or set the limit at which it stops
	GoesOn                   // elsewhere, or in a job that is queued
	Told                     // it will not go on, and the user hears of that
)

// Turn is what becomes of a chain whose turn this allocation has.
type Turn int

const (
	Keep   Turn = iota // it is not this allocation's to change
	Pass               // to whichever queued job starts first
	Follow             // the heir, and ends if that is not of the chain
	End                // with the queued jobs cancelled
)

// The events of --notify that an ending may have.
const (
	EventFinished    = "finished"
	EventGaveUp      = "gave-up"
	EventCannotStart = "cannot-start"
	EventStalled     = "stalled"
)

// Verdict is how a `kedge run` ends. It exits with the status of the facts' error, or else with their outcome.
type Verdict struct {
	Fate    Fate
	Requeue bool
	Pause   time.Duration // before the requeued job may start
	Turn    Turn
	Notice  string // the state of the job's last notice; empty if that is another allocation's to write
	Alarm   bool   // `kedge status` is to say that it has given up, though the notice does not
	Event   string // for --notify; empty if there is none
	Spent   bool   // it would go on, if fewer allocations had got nowhere
}

// MostInARow allocations that had what they needed, and reached no later step, end a campaign. One may have had a start that hung.
const MostInARow = 2

// pauses space out the allocations that get nowhere for want of nodes or of the store. After the last, the campaign ends.
// No store may be there to count them, so each is known by the length that Slurm shows for the one before.
var pauses = []time.Duration{5 * time.Minute, 15 * time.Minute, 45 * time.Minute, 2 * time.Hour, 6 * time.Hour, 12 * time.Hour}

const (
	pauseSlack = 150 * time.Second // Slurm counts from when the last allocation has gone, which is a little after the pause was set
	stallPause = 45 * time.Minute  // with this one, the job has stood still for over an hour
)

// Decide is the one place that says how a `kedge run` ends.
func Decide(f Facts) Verdict {
	v := f.fate()
	v.Turn, v.Notice, v.Event = f.turn(v), f.notice(), f.event(v)
	shown := v.Notice == jobstate.GaveUp || v.Notice == jobstate.OutOfNodes || v.Notice == jobstate.Finished
	v.Alarm = v.Fate == Told && !shown && f.runsJob()
	return v
}

func (f Facts) fate() (v Verdict) {
	another := f.Place == WithHolder || f.Place == WithHeir || f.Place == Ousted
	if f.wantsAnother() {
		v.Requeue, v.Pause = f.pace()
		v.Spent = !v.Requeue
	} else {
		v.Requeue = f.Job.Queues() && f.Outcome == Stopped && f.Cause == NotYet && !f.byPerson()
	}
	if f.Unqueued {
		v.Requeue, v.Pause = false, 0
	}
	switch {
	case another, v.Requeue, f.Followed && f.passesTurn(v):
		v.Fate = GoesOn
	case f.Outcome == GaveUp, f.Stalled, f.Err != nil && (f.Launched || !f.byPerson()):
		v.Fate = Told
	case f.Outcome == Finished && f.Err == nil:
		v.Fate = Done
	case f.byPerson(), f.Cause == Dismissal:
		v.Fate = ByPerson
	case !f.Job.Queues() && f.Launched && !slices.Contains([]Cause{Nodes, Outage, Doubt}, f.Cause):
		v.Fate = ByPerson // it has come to the limit that it was given, and the exit status says so
	default:
		v.Fate = Told
	}
	return v
}

func (f Facts) runsJob() bool { return f.Job != Errand && f.Job != Keepers }

// byPerson reports whether one has asked for the stop. Daemons and Slurm send SIGTERM too, so a job that is to go on takes Slurm's word on that.
func (f Facts) byPerson() bool {
	asks := func(s os.Signal) bool { return !WarnsOfLimit(s) && (s != syscall.SIGTERM || !f.Job.Queues()) }
	insists := len(f.Signals) > 2 && (f.Standing == Running || f.Standing == Unknown)
	return f.Halted || f.Outcome == Stopped && f.Cause == Halt || f.Standing == Cancelled || insists || slices.ContainsFunc(f.Signals, asks)
}

// wantsAnother reports whether the job has stopped for a reason that another allocation may not have, and Kedge is to get one.
func (f Facts) wantsAnother() bool {
	ours := f.Place == Here || f.Place == WithKeepers || f.Place == Offered
	mayBeCancel := f.Cause == Signal && f.Standing == Unknown
	return f.Job.Queues() && ours && f.Outcome == Stopped && !f.byPerson() && !mayBeCancel && !slices.Contains([]Cause{NotYet, Dismissal, Doubt}, f.Cause)
}

// GotNowhere reports whether the allocation counts towards those in a row that have reached no later step. One that Slurm has cut short does not.
func (f Facts) GotNowhere() bool {
	cutShort := f.Cause == Preemption || slices.Contains([]Standing{Preempted, NodeFailed, ScriptFailed, Requeued}, f.Standing)
	return (f.wantsAnother() || f.Job == Chain && f.Place == WithHeir) && !f.Advanced && !cutShort
}

// pace reports whether the job gets another allocation, and after what pause.
func (f Facts) pace() (again bool, pause time.Duration) {
	hindered := f.Hindered || f.Cause == Nodes || f.Cause == Outage
	switch {
	case !f.GotNowhere(), f.InARow > 0 && f.InARow < MostInARow:
		return true, 0
	case f.InARow > 0 && !hindered, f.InARow >= MostInARow+len(pauses): // the second even if the pauses were left out
		return false, 0
	}
	next := 1 + slices.IndexFunc(pauses, func(p time.Duration) bool { return (f.Paused - p).Abs() < pauseSlack })
	if next == len(pauses) {
		return false, 0
	}
	return true, pauses[next]
}

// passesTurn reports whether a successor may yet get further. It may have better nodes, even after a start that was refused.
func (f Facts) passesTurn(v Verdict) bool {
	ended := f.Outcome != Stopped && (f.Err == nil || f.Launched)
	return f.Job == Chain && !ended && !v.Spent && !f.byPerson() && f.Cause != Dismissal && f.Cause != Doubt
}

func (f Facts) turn(v Verdict) Turn {
	switch {
	case f.Job != Chain, f.Place == Ousted, f.Place == WithHolder && !v.Requeue:
		return Keep
	case f.Place == WithHeir:
		return Follow
	case f.passesTurn(v):
		return Pass
	}
	return End
}

// notice does not depend on what is learnt late, since it is written while the agents still run.
func (f Facts) notice() string {
	missedPins := errcode.CodeOf(f.Err) == errcode.Unsafe // the status tells of those for as long as they stand
	switch {
	case !f.Place.HasLastWord() || !f.Launched && !f.Noticed || !f.runsJob():
		return ""
	case f.Outcome == GaveUp, f.Err != nil && !missedPins && (f.Outcome != Stopped || !f.Job.Queues()):
		return jobstate.GaveUp
	case f.Outcome == Finished:
		return jobstate.Finished
	case f.Cause == Nodes:
		return jobstate.OutOfNodes
	}
	return jobstate.Stopped
}

func (f Facts) event(v Verdict) string {
	switch {
	case f.Job == Keepers && f.Launched && f.Err != nil && v.Fate == Told:
		return EventStalled
	case !f.runsJob():
	case v.Pause == stallPause:
		return EventStalled
	case v.Fate == Done && f.Launched:
		return EventFinished
	case v.Fate == Told && (f.Launched || f.Cause == Doubt):
		return EventGaveUp
	case v.Fate == Told:
		return EventCannotStart
	}
	return ""
}
