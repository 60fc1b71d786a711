package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/timesheet"
)

// seconds is what each account should have. One that is left out must be empty.
type seconds map[timesheet.Account]float64

func requireSheet(s *story, failures int, within float64, want seconds) {
	s.Helper()
	sheet := timesheet.Of(s.c.reporter.Status(true).Timesheet)
	for number, name := range pb.Timesheet_Account_name {
		account := timesheet.Account(number)
		if spent, some := want[account]; some {
			require.InDelta(s, spent, float64(sheet.Spent(account))/1000, within, "%s in %v", name, sheet.SpentMs)
		} else {
			require.Zero(s, sheet.Spent(account), "%s in %v", name, sheet.SpentMs)
		}
	}
	require.EqualValues(s, failures, sheet.Failures)
}

// working leaves a run that has worked for 100 s, with a checkpoint after 60 whose pause took 3.
func working(t *testing.T) (*story, *pb.RunReport) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.pass(time.Minute)
	s.capture(run, func(a *pb.AttemptReport) { a.PauseUs = 3e6 })()
	s.pass(40 * time.Second)
	return s, run
}

// resume launches a run in place of the last, and has it restore in 5 s.
func resume(s *story) {
	s.ups[0].Report.Runs = nil
	run := s.launch("run2")
	run.Rounds = []*pb.RoundReport{{}}
	s.pass(5 * time.Second)
	run.Rounds[0].Restored = 1
	s.pass(time.Second)
	require.NotZero(s, s.c.cat.Run.Restored)
}

// powerCut ends all nodes, and starts them again after a while.
func powerCut(s *story, off time.Duration, allocation string) {
	before, back := s.ups, s.now.Add(off)
	s.claim(allocation, "a", "b")
	for i, up := range s.ups {
		up.Report.Holdings, up.Records = before[i].Report.Holdings, before[i].Records
		for _, id := range up.Records {
			up.Inherited = append(up.Inherited, s.records[id])
		}
	}
	s.now = back
	s.lead(s.c.cat)
}

func supervise(s *story, launcher *pb.Launcher, d time.Duration) {
	for range d / time.Second {
		s.c.Command(1, &pb.Command{Verb: pb.Command_STATUS, Launcher: launcher})
		s.pass(time.Second)
		launcher.AgeMs += 1000
	}
}

func TestAFailureCostsTheWorkSinceTheCallAndTheRelaunch(t *testing.T) {
	s, run := working(t)
	run.Connected, run.Died = 0, 1
	s.pass(15 * time.Second)
	resume(s)
	requireSheet(s, 1, 2, seconds{timesheet.Work: 60, timesheet.Checkpoints: 3, timesheet.Redone: 38, timesheet.Relaunches: 20})
	require.InDelta(t, 58_000, s.c.clock.Sheet().LastFailures[0].LostMs, 2000)
}

func TestStartingOverCountsAsRedone(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	for _, id := range []string{"run1", "run2"} {
		run := s.launch(id)
		s.pass(20 * time.Second)
		run.Connected, run.Died = 0, 1
	}
	s.launch("run3")
	s.pass(10 * time.Second)
	require.InDelta(t, 40.0/50, s.verdict().Redone, 0.05)
	require.Zero(t, s.verdict().OwnCost)
}

func TestTheTimesheetOutlivesAPowerCut(t *testing.T) {
	for allocation, want := range map[string]seconds{
		"first":  {timesheet.NodeWaits: 600, timesheet.Relaunches: 5},
		"second": {timesheet.Queue: 600, timesheet.AllocationChanges: 5},
	} {
		s, _ := working(t)
		powerCut(s, 10*time.Minute, allocation)
		resume(s)
		want[timesheet.Work], want[timesheet.Checkpoints], want[timesheet.Redone] = 60, 3, 38
		requireSheet(s, 1, 5, want) // a lease is that old at most
	}
}

func TestACheckpointProvesWorkOfWhichTheStoreNeverHeard(t *testing.T) {
	s, run := working(t)
	s.holds = func(job storejob.Job) bool { return !is[*storejob.Check](job) }
	s.pass(200 * time.Second)
	s.capture(run)()
	s.pass(5 * time.Second)
	s.holds, s.held = nil, nil
	powerCut(s, 10*time.Minute, "first")
	resume(s)
	requireSheet(s, 1, 3, seconds{timesheet.Work: 297, timesheet.Checkpoints: 3, timesheet.NodeWaits: 606, timesheet.Relaunches: 5})
}

func TestACleanStopRedoesNothingAndTheQueueStandsApart(t *testing.T) {
	s, run := working(t)
	s.ask(&pb.Command{Verb: pb.Command_HALT})
	worked := float64(s.c.clock.Sheet().SpentMs[timesheet.Work]) / 1000
	s.capture(run)()
	s.pass(9 * time.Second)
	run.Connected = 0
	supervise(s, &pb.Launcher{AgeMs: 120_000}, 30*time.Second)
	powerCut(s, time.Hour, "second")
	supervise(s, &pb.Launcher{AgeMs: 20_000}, 300*time.Second)
	resume(s)
	requireSheet(s, 0, 5, seconds{timesheet.Work: worked, timesheet.Checkpoints: 3, timesheet.Queue: 3580, timesheet.AllocationChanges: 10 + 30 + 20 + 300 + 5})
}

func TestTheLossGrowsWhileANodeIsAwayAndNothingIsRedoneIfItReturns(t *testing.T) {
	s, run := saving(t)
	before := s.verdict().Runtime
	s.c.Disconnect(3, s.now)
	s.pass(time.Second)
	for range 20 {
		s.pass(time.Second)
		now := s.verdict().Runtime
		require.Greater(t, now.LostMs, before.LostMs)
		require.Greater(t, now.Ms, before.Ms)
		before = now
	}
	s.c.Connect(3, s.ups[2], s.now)
	s.capture(run)()
	s.pass(time.Minute)
	require.InDelta(t, 21_000, s.verdict().Runtime.LostMs, 1000)
	require.Zero(t, s.verdict().Redone)
	require.Equal(t, "c went down", s.c.clock.Sheet().LastFailures[0].Detail)
}

func TestANewLeaderWhoseClockDiffersKeepsTheTime(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, time.Hour} {
		s, _ := working(t)
		s.now, s.config.SheetHeard = s.now.Add(skew), time.UnixMilli(s.c.cat.Next.Timesheet.UntilUnixMs).Add(skew)
		s.lead(s.c.cat)
		s.pass(20 * time.Second)
		requireSheet(s, 0, 2, seconds{timesheet.Work: 117, timesheet.Checkpoints: 3})
	}
}

func TestWaitsCostAProgramButNotOneThatIsWatched(t *testing.T) {
	for watches, want := range map[bool]seconds{false: {timesheet.Work: 37, timesheet.Checkpoints: 23}, true: {timesheet.Work: 60}} {
		s := newStory(t)
		s.claim("first", "a", "b")
		run := s.launch("run1")
		supervise(s, &pb.Launcher{Watches: watches}, 30*time.Second)
		s.capture(run, func(a *pb.AttemptReport) { a.PauseUs = 3e6 })()
		s.pass(25 * time.Second)
		run.WaitedMs = 20_000
		s.pass(5 * time.Second)
		requireSheet(s, 0, 2, want)
	}
}

func TestAWatchedProgramFailsThoughItsWatchersClose(t *testing.T) {
	s, run := working(t)
	run.Connected = 0
	s.pass(time.Second)
	supervise(s, &pb.Launcher{Watches: true, AgeMs: 100_000, FailedRun: "run1"}, 10*time.Second)
	resume(s)
	requireSheet(s, 1, 2, seconds{timesheet.Work: 60, timesheet.Checkpoints: 3, timesheet.Redone: 38, timesheet.Relaunches: 16})
}

func TestAResetStartsTheTimesheetAgain(t *testing.T) {
	s, _ := working(t)
	s.ups[0].Report.Runs = nil
	require.Empty(t, s.ask(&pb.Command{Verb: pb.Command_RESET}).Error)
	require.Nil(t, s.verdict().Runtime)
	s.launch("run2")
	s.pass(11 * time.Second)
	requireSheet(s, 0, 1, seconds{timesheet.Work: 10})
	require.False(t, s.verdict().Runtime.Partial)
}

func TestAJobOfAnEarlierReleaseSaysFromWhenItIsCounted(t *testing.T) {
	s, _ := working(t)
	for _, record := range s.records {
		record.WorkMs = nil
	}
	powerCut(s, time.Hour, "second")
	s.c.cat.Next.Timesheet = nil
	s.lead(s.c.cat)
	began := s.now
	resume(s)
	s.pass(20 * time.Second)
	requireSheet(s, 0, 2, seconds{timesheet.Work: 20, timesheet.AllocationChanges: 5})
	require.True(t, s.verdict().Runtime.Partial)
	require.InDelta(t, began.UnixMilli(), s.verdict().Runtime.SinceUnixMs, 2000)
}

func TestAStoreThatHangsInADrainIsAWarningAndAnEvent(t *testing.T) {
	s, _ := saving(t)
	s.holds = func(storejob.Job) bool { return true }
	s.pass(12 * time.Second)
	require.Contains(t, s.verdict().Problems[0], "so the drain has stalled")
	require.Zero(t, s.verdict().DrainLeftMs)
	s.release()
	s.pass(12 * time.Second)
	require.Len(t, s.events("store-down"), 1)
	require.Len(t, s.events("store-up"), 1)
}

func TestASuspensionStandsApart(t *testing.T) {
	s, _ := working(t)
	s.now = s.now.Add(time.Hour)
	s.pass(time.Second)
	requireSheet(s, 0, 2, seconds{timesheet.Work: 97, timesheet.Checkpoints: 3, timesheet.Queue: 3600})
}

func TestAWatchedSetHoldsOnlyTheWorkUntilItWasWritten(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	supervise(s, &pb.Launcher{Watches: true}, 100*time.Second)
	s.capture(run)()
	supervise(s, &pb.Launcher{Watches: true, SetStep: 1, SetAgeMs: 51_000}, time.Second)
	s.pass(8 * time.Second)
	run.Connected, run.Died = 0, 1
	s.pass(time.Second)
	resume(s)
	requireSheet(s, 1, 2, seconds{timesheet.Work: 50, timesheet.Redone: 60, timesheet.Relaunches: 6})
}

func TestARunThatOutlivesItsEpochWithHalfOfItsRanksDoesNoWork(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	run.Size, run.Connected = 2, 2
	s.pass(time.Minute)
	run.Number, run.Connected = s.c.cat.Run.Number, 1
	survivor, now := s.ups[0], s.now
	s.claim("first", "a")
	s.ups[0], s.now = survivor, now
	s.lead(s.c.cat)
	s.pass(2 * time.Minute)
	require.NotNil(t, s.c.cat.Running())
	require.InDelta(t, 60_000, s.verdict().Runtime.WorkMs, 5000)
}

func TestALauncherThatIsSilentInARecoveryChangesNoAllocation(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		s, run := working(t)
		launcher := &pb.Launcher{AgeMs: 100_000}
		run.Connected, run.Died = 0, 1
		supervise(s, launcher, 2*time.Second)
		s.pass(8 * time.Second)
		if launcher.AgeMs += 8000; newLeader {
			s.lead(s.c.cat)
		}
		supervise(s, launcher, 20*time.Second)
		resume(s)
		requireSheet(s, 1, 2, seconds{timesheet.Work: 60, timesheet.Checkpoints: 3, timesheet.Redone: 38, timesheet.Relaunches: 35})
		require.InDelta(t, 35_000, s.verdict().Runtime.LastRecoveryMs, 2000)
	}
}

func TestAFailureInAnAllocationsStartUpCostsTheNextStartUp(t *testing.T) {
	s, run := working(t)
	s.ask(&pb.Command{Verb: pb.Command_HALT})
	worked := float64(s.c.clock.Sheet().SpentMs[timesheet.Work]) / 1000
	s.capture(run)()
	s.pass(time.Second)
	run.Connected = 0
	s.pass(time.Second)
	powerCut(s, time.Hour, "second")
	launcher := &pb.Launcher{}
	supervise(s, launcher, 200*time.Second)
	launcher.FailedRun, launcher.Failure = "killed", "lost a rack"
	supervise(s, launcher, 300*time.Second)
	resume(s)
	requireSheet(s, 1, 5, seconds{timesheet.Work: worked, timesheet.Checkpoints: 3, timesheet.Queue: 3600, timesheet.AllocationChanges: 202, timesheet.Relaunches: 305})
	require.Equal(t, "lost a rack", s.c.clock.Sheet().LastFailures[0].Detail)
}

func TestNodeHoursCountTheSparesAndNotTheQueue(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	launcher := &pb.Launcher{Nodes: 3}
	supervise(s, launcher, 20*time.Second)
	run := s.launch("run1")
	supervise(s, launcher, 100*time.Second)
	s.ask(&pb.Command{Verb: pb.Command_HALT})
	s.capture(run)()
	s.pass(time.Second)
	run.Connected = 0
	s.pass(time.Second)
	first := s.verdict().Runtime
	require.InDelta(t, 3*(20+float64(first.Ms)/1000), 3600*first.NodeHours, 4)
	require.InDelta(t, 20+float64(first.WorkMs)/1000, 3600*first.WorkNodeHours, 2)

	powerCut(s, time.Hour, "second")
	supervise(s, &pb.Launcher{Nodes: 5, AgeMs: 10_000}, 50*time.Second)
	require.InDelta(t, 5*60, 3600*(s.verdict().Runtime.NodeHours-first.NodeHours), 10)
	require.False(t, s.verdict().Runtime.NodeHoursEstimated)
}

func TestNodeHoursUnderAnEarlierReleaseAreEstimated(t *testing.T) {
	s, _ := working(t)
	powerCut(s, time.Hour, "second")
	old := s.c.cat.Next.Timesheet
	old.HeldNodes, old.HeldNodeMs, old.WorkNodeMs = 0, 0, 0
	s.lead(s.c.cat)
	s.pass(5 * time.Second)
	r := s.verdict().Runtime
	require.True(t, r.NodeHoursEstimated)
	require.InDelta(t, float64(r.Ms)/1000, 3600*r.NodeHours, 3)
}

func TestNodeHoursCountASuccessorThatWaits(t *testing.T) {
	s := offered(t)
	before := s.verdict().Runtime
	s.pass(time.Minute)
	after := s.verdict().Runtime
	require.Greater(t, after.Ms, before.Ms)
	require.InDelta(t, len(s.ups)+1, 3.6e6*(after.NodeHours-before.NodeHours)/float64(after.Ms-before.Ms), 0.01)
}
