// Package timekeeper keeps the job's timesheet: it tells from what the leader sees which account is open.
// Of the leader's decisions, only its patience with a stalled agent depends on it.
package timekeeper

import (
	"cmp"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/restores"
	"halyard.example/kedge/internal/control/coordinator/runs"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/timesheet"
)

// launcherGone is how long a `kedge run` whose job does not work may be silent. One that speaks again loses nothing by it.
const launcherGone = 3 * time.Second

// A leader that takes no step for so many heartbeats, and is not replaced, was suspended with the whole job.
const suspended = 10

// Clock has the sheet as of the last step. The catalog gets a copy when more has happened than that time has passed.
type Clock struct {
	cat      catalog.Catalog
	term     *term.Term
	fleet    *fleet.Fleet
	runs     *runs.Runs
	restores *restores.Restores

	sheet timesheet.Sheet
	at    time.Time // the sheet covers the time up to here
	awake bool      // and this leader has brought it there
	news  bool      // for the catalog

	launcher      *pb.Launcher
	launcherHeard time.Time        // zero until the step after its word
	busy          time.Time        // when anything last tried to run the job, or to drain it
	skipped       uint64           // the current run's last skipped call whose cost is booked
	calls         map[uint64]int64 // the work at each of its open calls
	rest          time.Duration    // of the checkpoints' cost, too little to book
	waiting       int              // nodes of other allocations
	undated       *undatedSet
	blamed        blame
}

// New returns the Clock of a new leader.
func New(tm *term.Term, fl *fleet.Fleet, ru *runs.Runs, rs *restores.Restores) *Clock {
	k := &Clock{cat: tm.Catalog(), term: tm, fleet: fl, runs: ru, restores: rs, calls: map[uint64]int64{}}
	k.sheet = timesheet.Of(timesheet.Newest(k.cat.Next, nil))
	// Two machines' clocks are compared only if this one did not see the sheet arrive.
	if k.at = tm.Config().SheetHeard; k.at.IsZero() {
		k.at = tm.Now().Add(-max(0, tm.Since(time.UnixMilli(k.sheet.UntilUnixMs))))
	}
	tm.Watch(k.see)
	return k
}

// Sheet returns the timesheet, or nil if no run has begun.
func (k *Clock) Sheet() *pb.Timesheet {
	if !k.begun() {
		return nil
	}
	return k.sheet.Message()
}

func (k *Clock) begun() bool {
	return k.sheet.SinceUnixMs != 0 && k.sheet.ResetAt == k.cat.Next.ResetAt
}

// Hear takes in what `kedge run` says of itself, if a command is from that.
func (k *Clock) Hear(launcher *pb.Launcher) {
	if launcher != nil {
		k.launcher, k.launcherHeard = launcher, time.Time{}
	}
}

// Repeat logs the sheet again, so that a new voter can tell its age.
func (k *Clock) Repeat() { k.news = true }

// Step books the time since the last. waiting counts the nodes of allocations that wait to take the job over.
// It reports whether the job has just stopped working, failed or begun a run, which the store should
// hear of at once: its agents may be about to end, and what it last heard would then mislead.
func (k *Clock) Step(waiting int) (urgent bool) {
	if k.launcher != nil && k.launcherHeard.IsZero() {
		k.launcherHeard, k.busy = k.term.Now(), k.term.Now()
	}
	if k.hasFailedLaunch() {
		k.open()
	}
	if !k.begun() || k.sheet.Epoch != k.cat.Epoch() && !k.fleet.Gathered() && !k.outlived() {
		return false
	}
	k.catchUp()
	k.waiting = waiting
	k.hold()
	k.noteCalls()
	k.bookWaits()
	k.dateSet()
	k.noteFailedLaunch()
	if k.givenUp() && !k.rolledBack() {
		k.failLaunch()
	}
	k.explain()
	k.turn()
	k.followRecovery()
	s, logged := k.sheet, k.cat.Next.Timesheet
	// The log entry that ends the last drain may be the agents' last write.
	ending := s.Open == timesheet.AllocationChanges && k.cat.Drain.Id != 0 && s.Wall()-timesheet.Of(logged).Wall() >= timing.Glance.Milliseconds()
	if k.news || ending || s.Open != logged.GetOpen() || s.Failures != logged.GetFailures() {
		s.Version, k.news = s.Version+1, false
		k.term.Log(&pb.Entry{Op: &pb.Entry_Timesheet{Timesheet: s.Message()}})
	}
	stoppedWorking := logged.GetOpen() == timesheet.Work && s.Open != timesheet.Work
	return stoppedWorking || logged.GetFailures() != s.Failures || logged.GetRunNumber() != s.RunNumber
}

// hold counts the nodes that the job holds now. Only `kedge run` knows which of those that are down are still its own.
func (k *Clock) hold() {
	own := int(cmp.Or(k.launcher.GetNodes(), k.term.Settings().GetNodes()))
	up := len(k.fleet.Live()) + len(k.fleet.Keepers.Leavers())
	donors := len(k.fleet.Heard()) - up
	if nodes := uint32(max(own, up) + donors + k.waiting); nodes != k.sheet.HeldNodes {
		k.sheet.Hold(nodes)
		k.news = true
	}
}

// catchUp brings the sheet up to now.
func (k *Clock) catchUp() {
	passed := k.term.Since(k.at).Truncate(time.Millisecond)
	if k.sheet.Epoch != k.cat.Epoch() {
		k.bridge(passed)
	} else if k.sheet.Pass(passed.Milliseconds()); passed > suspended*k.fleet.Pace().Heartbeat && k.awake {
		k.sheet.Move(k.sheet.Open, timesheet.Queue, passed.Milliseconds())
		k.sheet.OpenMs, k.news = 0, true
	}
	k.at, k.awake, k.sheet.UntilUnixMs = k.at.Add(passed), true, k.term.Now().UnixMilli()
}

// bridge books the time between the last word of an earlier epoch and this one.
func (k *Clock) bridge(gap time.Duration) {
	s, moved := k.sheet, k.sheet.Allocation != k.cat.Next.Allocation
	if working := s.Open == timesheet.Work; !working || !k.outlived() {
		if working && !s.Parted {
			// It ended at some time between that word and the next renewal of the lease.
			lasted := min(gap, timing.CalmRenewal/2)
			s.Pass(lasted.Milliseconds())
			s.Fail(0, map[bool]string{true: "the allocation ended", false: "the cluster went down"}[moved]+" while the job ran")
			gap -= lasted
		}
		if k.recovering() && !moved {
			s.Turn(timesheet.NodeWaits, 0)
		} else {
			s.Turn(timesheet.Queue, 0)
		}
	}
	s.PassUnwatched(gap.Milliseconds())
	s.Epoch, s.Allocation, k.news = k.cat.Epoch(), k.cat.Next.Allocation, true
}

// outlived reports whether the run of an earlier epoch still has all its ranks.
func (k *Clock) outlived() bool {
	var connected, size uint32
	for _, n := range k.fleet.Live() {
		r := n.Run(k.sheet.Run)
		connected, size = connected+r.GetConnected(), max(size, r.GetSize())
	}
	return size > 0 && connected >= size && !k.cat.Ended(k.sheet.Run)
}

// turn opens the account that fits how the job stands.
func (k *Clock) turn() {
	s := k.sheet
	ranksUp := k.runs.Newcomers() || k.runs.ConnectedRanks() > 0 && !k.runs.Failed()
	if ranksUp || k.cat.Drain.Id != 0 || s.Open == timesheet.Work {
		k.busy = k.term.Now()
	}
	if k.working() {
		s.Turn(timesheet.Work, 0)
		if parts := uint32(len(k.runs.Parts())); parts > s.Nodes || parts > 0 && k.runs.ConnectedRanks() == k.cat.Run.GetSize() {
			s.Employ(parts)
		}
		return
	}
	if k.runs.ConnectedRanks() == 0 {
		k.noteEnd()
	}
	silent := k.term.Since(k.launcherHeard)
	if !k.recovering() && silent < launcherGone && k.launcherSawFailure() { // so it has been relaunching the job all along
		s.Turn(timesheet.Relaunches, s.OpenMs)
	}
	switch {
	case k.recovering() && k.launcher != nil && min(silent.Milliseconds(), s.OpenMs) >= launcherGone.Milliseconds() && !ranksUp:
		s.Turn(timesheet.Queue, silent.Milliseconds())
	case k.recovering() && (k.fleet.Blocker() != "" || !k.cat.Recalled || !ranksUp && k.fleet.Gathered() && len(k.fleet.Live()) < int(s.Nodes)):
		s.Turn(timesheet.NodeWaits, 0)
	case k.recovering():
		s.Turn(timesheet.Relaunches, 0)
	case s.Open != timesheet.Work && k.launcher != nil && k.term.Since(k.launcherHeard) < launcherGone:
		s.Turn(timesheet.AllocationChanges, k.launcherAgeMs())
	case s.Open == timesheet.Queue && k.launcher == nil && k.cat.HasDonors() && !ranksUp: // the launcher will say how long it has waited
	case s.Open == timesheet.Queue && s.FailedRun != "" && !ranksUp: // a drain after a failure changes no allocation
	case k.busy.Equal(k.term.Now()):
		s.Turn(timesheet.AllocationChanges, 0)
	default:
		s.Turn(timesheet.Queue, min(k.term.Since(k.busy), k.term.Since(k.term.Started())).Milliseconds())
	}
}

// working reports whether the ranks compute.
func (k *Clock) working() bool {
	run := k.cat.Running()
	if k.givenUp() || run == nil {
		return !k.givenUp() && k.cat.Run == nil && k.outlived()
	}
	// Ranks need not open or close together, but only all of them end a failure.
	enough := run.Standing == pb.Run_WHOLE || run.Standing == pb.Run_PARTIAL && k.runs.ConnectedRanks() > 0 && !k.recovering()
	return hasState(run) && enough && !k.restores.UnderWay()
}

func hasState(run *pb.Run) bool {
	return run.GetContinues() || run.GetRestored() != 0 || run.GetSettledSeq() > 0
}

// givenUp reports whether `kedge run` says that the newest run has failed. A watched program's failure shows in no other way.
func (k *Clock) givenUp() bool { return k.launcher.GetFailedRun() == k.sheet.Run }

// recovering reports whether the job has yet to get over a failure in this allocation.
func (k *Clock) recovering() bool {
	return k.sheet.Open == timesheet.Relaunches || k.sheet.Open == timesheet.NodeWaits
}

// launcherSawFailure reports whether the `kedge run` that last spoke was there at a failure which the job has yet to get over.
func (k *Clock) launcherSawFailure() bool {
	s := k.sheet
	if s.FailedRun == "" || k.launcher == nil {
		return false
	}
	return k.launcherAgeMs() > s.UntilUnixMs-s.LastFailures[len(s.LastFailures)-1].UnixMs
}

// launcherAgeMs is 0 if no `kedge run` has spoken.
func (k *Clock) launcherAgeMs() int64 {
	return k.launcher.GetAgeMs() + k.term.Since(cmp.Or(k.launcherHeard, k.term.Now())).Milliseconds()
}

// noteEnd is for a run that has ended. If it closed as soon after its last checkpoint as reports can tell, it left no work behind.
func (k *Clock) noteEnd() {
	if s := k.sheet; s.FailedRun == "" && k.cat.Run.GetSettledSeq() > 0 && !s.Watched {
		s.Parted = s.Parted || s.Spent(timesheet.Work)-s.HeadWorkMs <= 2*k.fleet.Pace().Report().Milliseconds()
	}
}

func (k *Clock) hasFailedLaunch() bool {
	return k.launcher.GetFailedRun() != "" && k.launcher.FailedRun != k.sheet.FailedLaunch
}

// noteFailedLaunch has a launch that failed before any rank began a run stand for the newest run, so that it counts too.
func (k *Clock) noteFailedLaunch() {
	if s := k.sheet; k.hasFailedLaunch() {
		// A script's runs have names of their own, and one of those may have been counted for this launch.
		if counted := s.FailedRun != "" && s.FailedRun != s.FailedLaunch && k.recovering(); !counted && !k.working() && s.Run != k.launcher.FailedRun {
			if s.Parted { // as the next restore would have booked it
				s.Move(timesheet.Work, timesheet.AllocationChanges, s.Spent(timesheet.Work)-s.HeadWorkMs)
			}
			s.Run, s.Parted = k.launcher.FailedRun, false
		}
		s.FailedLaunch, k.news = k.launcher.FailedRun, true
	}
}

// rolledBack reports whether a rollback has ended the newest run, whose launch then fails through no fault.
func (k *Clock) rolledBack() bool {
	run := k.cat.Run
	return run.GetId() == k.sheet.Run && slices.ContainsFunc(k.cat.Checkpoints, func(c *pb.Checkpoint) bool { return catalog.IsRollback(c) && c.Version > run.GetVersion() })
}

// failLaunch takes back what was booked as a clean end, if the ranks closed before their launch failed.
func (k *Clock) failLaunch() {
	s := k.sheet
	if s.FailedRun == s.Run || s.Parted && k.cat.Run.GetStop() {
		return
	}
	var closed int64
	// A launch that fails in its start-up leaves that where it is. The job needed one anyway, and the next is the failure's cost.
	if s.Parted = false; s.Open == timesheet.AllocationChanges && k.cat.Run.GetId() == s.Run && hasState(k.cat.Run) {
		closed = s.OpenMs
	}
	s.Fail(closed, cmp.Or(k.launcher.Failure, "the job's launch failed"))
}

// explain blames a failure on the run's nodes that are down. Other ranks often die of that before the leader knows of it.
func (k *Clock) explain() {
	if !k.recovering() || !k.fleet.AnyAbsent() {
		return
	}
	var down []*fleet.Node
	if k.runs.Failed() {
		down = k.runs.MissingNodes()
	} else if k.cat.Run == nil {
		down = slices.DeleteFunc(k.fleet.Absent(), (*fleet.Node).Earlier)
	}
	if blame := (blame{k.sheet.Failures, len(down)}); blame.nodes > 0 && (blame.failure != k.blamed.failure || blame.nodes > k.blamed.nodes) {
		k.sheet.Explain(fleet.Names(down) + " went down")
		k.blamed, k.news = blame, true
	}
}

// blame is how many nodes a failure is put down to. They stay named as they return.
type blame struct {
	failure uint64
	nodes   int
}
