package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/timesheet"
)

const successorSession = 99

// offered has a job that has saved twice and ended, and a successor that is ready.
func offered(t *testing.T) *story {
	s, replicate := slowSaves(t)
	replicate()
	s.c.Connect(successorSession, &pb.Up{Successor: true, Hello: &pb.Hello{Name: "c", Domain: "c", Allocation: "second"}}, s.now)
	s.c.Command(1, &pb.Command{Verb: pb.Command_TAKE_OVER, From: "first", To: "second"})
	s.pass(4 * time.Second)
	return s
}

func handOver(s *story) *pb.Answer {
	s.c.Command(2, &pb.Command{Verb: pb.Command_HAND_OVER, From: "first", To: "second", Id: s.c.cat.Epoch()})
	s.pass(10 * time.Second)
	require.NotNil(s, s.answers[2])
	return s.answers[2]
}

func TestTheJobStaysIfItsSuccessorHasLostANode(t *testing.T) {
	s := offered(t)
	s.c.Disconnect(successorSession, s.now)
	require.Contains(t, handOver(s).Error, "no longer ready")
	s.launch("run2")
	s.pass(time.Minute)
	require.Equal(t, "run2", s.c.cat.Running().GetId())
}

func TestNoRunBeginsInAnEpochThatHasHandedOver(t *testing.T) {
	s := offered(t)
	s.holds = is[*storejob.Cede]
	require.Empty(t, handOver(s).Error)
	s.lead(s.c.cat)
	s.launch("run2")
	s.pass(time.Minute)
	require.Nil(t, s.c.cat.Running())
	require.Len(t, s.held, 2, "each leader tells the store")
}

func TestNoEntryRacesWithTheCession(t *testing.T) {
	s := offered(t)
	s.holds = is[*storejob.Cede]
	require.Empty(t, handOver(s).Error)
	last := s.c.cat.Stored.Number
	s.c.term.Log(&pb.Entry{Op: &pb.Entry_Pin{Pin: s.c.runs.NewestSaved().Id}})
	s.pass(time.Second)
	require.NotNil(t, s.c.cat.Pending)
	require.Equal(t, last, s.c.cat.Stored.Number)
}

func TestEchoesConfirmNothingWhileDonorsMayTakeTheJobBack(t *testing.T) {
	s := offered(t)
	require.Empty(t, handOver(s).Error)
	s.claim("second", "c", "d")
	s.pass(time.Minute)
	s.storeDown = true
	s.capture(s.launch("run2"), replacing)()
	s.pass(time.Minute)
	require.Empty(t, s.c.reporter.List())
}

// arrive starts the successor's epoch, with the old nodes as its donors.
func arrive(s *story) {
	donors := s.ups
	s.claim("second", "c", "d")
	for _, up := range donors {
		for _, id := range up.Records {
			up.Inherited = append(up.Inherited, s.records[id])
		}
		up.Report.Runs = nil
	}
	s.ups = append(s.ups, donors...)
	s.lead(s.c.cat)
	s.pass(5 * time.Second)
}

func TestAHaltKeepsTheJobWhereItIs(t *testing.T) {
	s := offered(t)
	s.c.Command(3, &pb.Command{Verb: pb.Command_STATUS, Supervising: true})
	s.c.Command(4, &pb.Command{Verb: pb.Command_HALT})
	s.pass(5 * time.Second)
	require.Empty(t, s.answers[4].Error)
	require.Contains(t, handOver(s).Error, "halted")
}

func TestADonorGetsBackAJobThatNobodySupervises(t *testing.T) {
	s := offered(t)
	require.Empty(t, handOver(s).Error)
	arrive(s)
	s.pass(time.Minute)
	require.GreaterOrEqual(t, s.ask(&pb.Command{Verb: pb.Command_STATUS}).Status.Handover.UnattendedMs, time.Minute.Milliseconds())
	require.Zero(t, s.ask(&pb.Command{Verb: pb.Command_STATUS, Supervising: true}).Status.Handover.UnattendedMs)
	for i, to := range []string{"a stranger", "first"} {
		require.Nil(t, s.c.cat.Cession)
		s.c.Command(uint64(50+i), &pb.Command{Verb: pb.Command_HAND_OVER, From: "second", To: to, Id: s.c.cat.Epoch()})
		s.pass(10 * time.Second)
	}
	require.Equal(t, "first", s.c.cat.Cession.GetTo())
	require.NotEmpty(t, s.c.cat.Cession.Kept)
}

func TestAJobCanBeHaltedAsItArrives(t *testing.T) {
	s := offered(t)
	require.Empty(t, handOver(s).Error)
	arrive(s)
	require.Empty(t, s.ask(&pb.Command{Verb: pb.Command_HALT}).Error)
	require.True(t, s.c.cat.HasDonors(), "only they have its checkpoints")
}

func TestAHandOverThatTheStoreHoldsUpIsNoTimeInTheQueue(t *testing.T) {
	s := offered(t)
	require.Empty(t, handOver(s).Error)
	queued := s.c.clock.Sheet().SpentMs[timesheet.Queue]
	arrive(s)
	require.NotZero(t, s.c.cat.Drain.Id, "the drain goes on before the new launcher is heard")
	supervise(s, &pb.Launcher{AgeMs: time.Hour.Milliseconds()}, time.Second)
	require.LessOrEqual(t, s.c.clock.Sheet().SpentMs[timesheet.Queue], queued)
}

// halfDrained leaves a job that was halted on new nodes of one domain. The drain of its older checkpoint is going to stop at the manifest.
func halfDrained(t *testing.T) (s *story, older *pb.Checkpoint) {
	s = offered(t)
	require.Empty(t, handOver(s).Error)
	arrive(s)
	s.ups[1].Hello.Domain = s.ups[0].Hello.Domain
	s.lead(s.c.cat)
	older = s.c.cat.Checkpoints[0]
	s.holds = func(job storejob.Job) bool {
		manifest, ok := job.(*storejob.WriteManifest)
		return ok && manifest.Record.Id == older.Record.Id
	}
	require.Empty(t, s.ask(&pb.Command{Verb: pb.Command_HALT}).Error)
	return s, older
}

func failFetches(t *tasks.Task) *pb.TaskReport {
	if t.Kind == pb.Task_FETCH {
		return &pb.TaskReport{Error: "no room"}
	}
	return &pb.TaskReport{}
}

func TestTheFilesOfAnUnfinishedDrainReleaseNoDonor(t *testing.T) {
	s, older := halfDrained(t)
	s.finishTasks(failFetches)
	require.Equal(t, []bool{true}, older.Written)
	require.True(t, s.c.cat.HasDonors())
	s.release()
	s.finishTasks(failFetches)
	require.True(t, older.Durable())
	require.False(t, s.c.cat.HasDonors())
}

func TestCleanEndsADrainForTheDonorsBeforeItsCheckpointGoes(t *testing.T) {
	s, older := halfDrained(t)
	s.finishTasks(failFetches)
	s.c.Command(70, &pb.Command{Verb: pb.Command_CLEAN})
	s.finishTasks(failFetches)
	require.Equal(t, older.Record.Id, s.c.cat.Drain.Id)
	require.NotNil(t, s.c.cat.Find(older.Record.Id))
	s.release()
	s.finishTasks(failFetches)
	require.Empty(t, s.answers[70].Error)
}

func TestAnOutageDoesNotUseUpTheWaitForDonors(t *testing.T) {
	s := offered(t)
	require.Empty(t, handOver(s).Error)
	arrive(s)
	donors := s.ups[2:]
	s.ups, s.holds = s.ups[:2], func(storejob.Job) bool { return true }
	s.ups[0].Report.Holdings = donors[0].Report.Holdings[:1]
	s.launch("run2").Rounds = []*pb.RoundReport{{}}
	s.lead(s.c.cat)
	s.pass(2 * time.Minute)
	s.release()
	s.pass(5 * time.Second)
	for _, up := range donors {
		s.ups = append(s.ups, up)
		s.c.Connect(uint64(len(s.ups)), up, s.now)
	}
	s.pass(5 * time.Second)
	require.EqualValues(t, 2, s.c.cat.Round(0).GetChoice().GetStep())
}

func TestDonorsThatAreAwayWithTheOnlyCopiesGetTwentyWaits(t *testing.T) {
	s := offered(t)
	require.Empty(t, handOver(s).Error)
	arrive(s)
	require.Empty(t, s.ask(&pb.Command{Verb: pb.Command_HALT}).Error)
	s.c.Disconnect(3, s.now)
	s.c.Disconnect(4, s.now)
	s.pass(19 * s.c.term.RestoreWait())
	require.True(t, s.c.cat.HasDonors())
	s.pass(2 * s.c.term.RestoreWait())
	require.False(t, s.c.cat.HasDonors())
	require.Equal(t, []string{"first"}, s.c.cat.Stored.MissedDonors)
}

func TestAHandOverIsNotSecuredBeforeTheStoreIsChecked(t *testing.T) {
	s := offered(t)
	require.Empty(t, handOver(s).Error)
	arrive(s)
	s.ups[1].Hello.Domain = s.ups[0].Hello.Domain
	s.lead(s.c.cat)
	s.finishTasks(failFetches)
	s.finishTasks(failFetches)
	status := s.ask(&pb.Command{Verb: pb.Command_STATUS}).Status.Handover
	require.Contains(t, status.Waiting, "has yet to settle")
	require.False(t, status.Secured)
}

func TestANewLeaderKeepsTheDonorsThatWereGivenTheJobBack(t *testing.T) {
	for _, givenBack := range []bool{false, true} {
		s := offered(t)
		require.Empty(t, handOver(s).Error)
		arrive(s)
		s.ups[1].Hello.Domain = s.ups[0].Hello.Domain // so that the store takes all
		if givenBack {
			require.Empty(t, s.ask(&pb.Command{Verb: pb.Command_GIVE_BACK, From: "second"}).Error)
		}
		s.lead(s.c.cat)
		require.Empty(t, s.ask(&pb.Command{Verb: pb.Command_FORGO, From: "first"}).Error)
		s.finishTasks(failFetches)
		s.pass(time.Minute)
		s.finishTasks(failFetches)
		require.Equal(t, givenBack, s.c.cat.HasDonors())
	}
}
