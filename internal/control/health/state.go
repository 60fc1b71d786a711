package health

import (
	"cmp"
	"fmt"
	"time"

	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/timesheet"
)

// The states of a job besides those of package jobstate.
const (
	Recovering = "recovering" // it has failed, and `kedge run` is relaunching it
	Broken     = "broken"     // it should run, and nothing is known to be launching it
	Idle       = "idle"       // no run is going on, and `kedge run` has not said why
)

// States lists every state of a job.
var States = append([]string{Recovering, Broken, Idle}, jobstate.States...)

const (
	// slowStartMs is how long a job may take from its launch to its first restore or checkpoint.
	slowStartMs = int64(15 * time.Minute / time.Millisecond)
	// launcherGoneMs is how long a `kedge run` may be silent. While no rank runs, it asks the leader many times a second.
	launcherGoneMs = 10_000
)

const startBarred = "the next agents will refuse to start: %s"

// judgeJob sets the job's state, and notes one that stands still when it should run.
func (m *Summary) judgeJob(s *pb.Status) {
	said, failed := s.Notice.GetState(), s.Run.GetFailed() && !s.Run.GetEnded()
	launching := said == jobstate.Running || said == jobstate.Starting
	open := s.Timesheet.GetOpen()
	relaunching := s.Supervised && (failed || open == timesheet.Relaunches || open == timesheet.NodeWaits)
	switch {
	case m.Running && !failed:
		m.State = jobstate.Running
	case said != "" && !launching && (said != Unknown || !failed):
		m.State, m.Told = said, Told(s.Notice, s.NowUnixMs)
		m.note(Critical, StandsStill(said), "%s", m.Told)
	case launching && relaunching:
		m.State = Recovering
		m.note(Critical, s.Timesheet.GetRecoveryMs() > slowStartMs, "the job has not worked for %s, though `kedge run` is relaunching it", Span(s.Timesheet.GetRecoveryMs()))
	case said == jobstate.Starting && (s.Supervised || !hasLapsed(s.Notice, s.NowUnixMs)):
		m.State = jobstate.Starting
	case failed && m.Running:
		m.State = Broken
		m.note(Critical, true, "the run has lost ranks, so nothing can be saved: %d of %d are connected", s.Run.Connected, s.Run.Size)
	case failed:
		m.State = Broken
		m.note(Critical, true, "the run broke off, as a rank or a node died, and no other has begun")
	case launching && s.UnsupervisedMs > launcherGoneMs:
		m.State = Broken
		m.note(Critical, true, "no rank is running, and `kedge run` has been silent for %s, so it may have been killed", Span(s.UnsupervisedMs))
	case launching && s.Run.GetNumber() <= s.Notice.Run:
		m.State = jobstate.Starting
	default:
		m.State = Idle
	}
}

// judgeLaunches notes launches that fail, or that take too long.
func (m *Summary) judgeLaunches(s *pb.Status) {
	var cause string
	if all := s.Timesheet.GetLastFailures(); len(all) > 0 {
		cause = ": " + all[len(all)-1].Detail
	}
	active := m.State == Recovering || m.State == jobstate.Running || m.State == jobstate.Starting || m.State == Idle
	m.note(Warning, m.State == Recovering, "`kedge run` is relaunching the job after a failure%s", cause)
	m.note(Warning, active && s.FailuresInARow > 0, "the job has failed %s in a row without saving a checkpoint", Count(s.FailuresInARow, "time"))
	age := s.NowUnixMs - s.Notice.GetUnixMs()
	m.note(Warning, m.State == jobstate.Starting && age > slowStartMs, "`kedge run` launched the job %s ago, and no rank has restored or saved", Span(age))
}

// hasLapsed reports whether a `kedge run` has ceased to say that it is starting, with no other word.
func hasLapsed(n *pb.Notice, nowMs int64) bool {
	return n.State == jobstate.Starting && nowMs-n.UnixMs > jobstate.StartingLapses.Milliseconds()
}

// StandsStill reports whether a job in this state does so against its owner's will.
func StandsStill(state string) bool {
	return state == jobstate.Waiting || state == jobstate.OutOfNodes || state == jobstate.GaveUp
}

// Told puts a notice into words.
func Told(n *pb.Notice, nowMs int64) string {
	if n.State == jobstate.Starting && !hasLapsed(n, nowMs) {
		return "`kedge run` is starting the job"
	}
	format := cmp.Or(map[string]string{
		jobstate.Starting:   "`kedge run` was starting the job %s ago, and has been silent since, so it may have been killed",
		jobstate.Running:    "`kedge run` launched the job %s ago, and has not said that it ended",
		jobstate.Waiting:    "the job has stood still for %s",
		jobstate.Finished:   "the job finished %s ago",
		jobstate.OutOfNodes: "the job stopped %s ago for want of nodes",
		jobstate.GaveUp:     "`kedge run` gave up %s ago",
	}[n.State], "the job stopped %s ago")
	text := fmt.Sprintf(format, Span(nowMs-n.UnixMs))
	if n.Reason == "" || n.State == jobstate.Running || n.State == jobstate.Finished {
		return text
	}
	return text + ": " + n.Reason
}
