package coordinator

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

func partnersAreFull(a *pb.AttemptReport) {
	a.Skip = &pb.Skip{Cause: "partner", Shortage: pb.Skip_DISK}
}

// obeyDrops has the nodes drop what they were told to, and returns what the first has dropped.
func (s *story) obeyDrops() []uint64 {
	dropped := s.sent[s.ups[0].Hello.Name].Orders.Drop
	for _, bundle := range dropped {
		s.destroy(bundle)
	}
	s.pass(time.Second)
	return dropped
}

func TestAShortageCostsTheCopiesThatTheStoreHasAndThenTheSecondDomain(t *testing.T) {
	s, run := threeDrained(t)
	run.Connected = 1
	s.obeyDrops()
	for _, older := range run.Attempts[1:3] {
		s.capture(run, partnersAreFull)
		s.pass(2 * time.Second)
		require.Equal(t, []uint64{older.Bundle.Id}, s.obeyDrops())
		require.NotEmpty(t, s.sent["a"].Orders.Partners)
	}
	require.Equal(t, []int64{2, 3}, s.steps())
	s.capture(run, partnersAreFull)
	s.pass(2 * time.Second)
	require.Empty(t, s.sent["a"].Orders.Partners)
	s.capture(run)()
	s.ups[1].Report.Holdings = nil
	s.finishTasks(succeed)
	s.pass(5 * time.Second)
	require.Equal(t, []int64{3, 7}, s.steps())
	s.ups[1].Report.Usage = &pb.Usage{DiskCap: 1000}
	s.pass(2 * time.Second)
	require.NotEmpty(t, s.sent["a"].Orders.Partners, "a disk has gained room")
}

func TestAShortageCostsNoCopyThatTheStoreLacks(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.saveOne(run)
	s.saveOne(run)
	for range 4 {
		s.capture(run, partnersAreFull)
		s.pass(2 * time.Second)
	}
	require.Empty(t, s.obeyDrops())
	require.NotEmpty(t, s.sent["a"].Orders.Partners)
}

func TestRoomIsMadeForARequiredCallThatWaitsForIt(t *testing.T) {
	s, run := threeDrained(t)
	s.obeyDrops()
	run.Connected, run.StateBytes, s.ups[1].Report.Usage = 1, 100, &pb.Usage{DiskUsed: 950, DiskCap: 1000}
	s.capture(run, func(a *pb.AttemptReport) { a.Required = true })
	s.ups[1].Report.Usage.Refusals++
	s.pass(s.c.fleet.ReconnectTime() + time.Second)
	require.Equal(t, []uint64{run.Attempts[1].Bundle.Id}, s.obeyDrops())
}

// overlap leaves an allocation whose nodes have the copies of a newer checkpoint, but not its record.
func overlap(t *testing.T, edits ...func(*pb.AttemptReport)) (s *story, unknown uint64) {
	s = newStory(t)
	s.claim("first", "a", "b", "c", "d")
	run := s.launch("run1")
	s.saveOne(run)
	s.finishTasks(succeed)
	s.saveOne(run, edits...)
	holdings := s.ups[0].Report.Holdings[1:]
	for _, allocation := range []string{"second", "third"} {
		s.claim(allocation, "a", "b")
		s.hello.Settings.Nodes = 2
		s.ups[0].Report.Holdings = holdings
		s.pass(time.Minute)
	}
	return s, holdings[0].Bundle
}

func TestCopiesOfWhichOnlyAnEarlierAllocationKnowsStayUntilTheJobSaves(t *testing.T) {
	s, unknown := overlap(t)
	require.Contains(t, s.ask(&pb.Command{Verb: pb.Command_CLEAN}).Error, "nothing was deleted")
	run, _ := s.resume("run2")
	s.pass(time.Minute)
	require.Empty(t, s.obeyDrops())
	require.Len(t, s.c.cat.Stored.Unfinished, 1)
	s.saveOne(run)
	s.pass(10 * time.Second)
	require.Equal(t, []uint64{unknown}, s.obeyDrops())
}

func TestUnknownCopiesOnDisksNeverGoForRoom(t *testing.T) {
	s, _ := overlap(t)
	run, _ := s.resume("run2")
	for range 4 {
		s.capture(run, partnersAreFull)
		s.pass(time.Minute)
	}
	require.Empty(t, s.obeyDrops())
	require.True(t, s.sent["a"].Orders.PastDisk)
}

func TestARunLeavesTheStoreOnceItsDisksRecover(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.ups[0].Report.DiskTrouble, s.ups[1].Report.DiskTrouble = "it fails", "it fails"
	s.pass(5 * time.Second)
	s.capture(run, partnersAreFull)
	s.pass(time.Minute)
	require.True(t, s.c.roles.Cramped())
	s.ups[1].Report.DiskTrouble = ""
	s.pass(5 * time.Second)
	require.False(t, s.c.roles.Cramped())
}

func TestAnUnknownPinsCopiesNeverGoForRoom(t *testing.T) {
	s, _ := overlap(t, func(a *pb.AttemptReport) { a.Pin = true })
	s.loseDisks()
	run, _ := s.resume("run2")
	for range 3 {
		s.capture(run, partnersAreFull)
		s.pass(10 * time.Second)
	}
	require.Empty(t, s.obeyDrops())
}

func TestARestoreWaitsForAnnouncedNodesThatTheRosterHasForgotten(t *testing.T) {
	s, _ := overlap(t)
	s.claim("fourth", "a", "b")
	s.hello.Settings.Nodes = 4
	s.launch("run2").Rounds = []*pb.RoundReport{{}}
	s.pass(20 * time.Second)
	require.Empty(t, s.c.cat.Run.GetRounds())
	s.pass(time.Minute)
	require.EqualValues(t, 1, s.c.cat.Round(0).GetChoice().GetStep())
}

func TestAPinThatOnlyANoticeNamesIsListedAndCanBeGivenUp(t *testing.T) {
	s, _ := overlap(t)
	id := s.c.cat.Checkpoints[0].Record.Id + 1
	s.ups[0].Notices = &pb.Notices{Pins: []*pb.PinnedCall{{Id: id, RunId: "run1", Seq: 2}}, Epoch: s.c.cat.Next.Epochs[0]}
	drain := &pb.Command{Verb: pb.Command_DRAIN, Wait: true}
	require.Contains(t, s.ask(drain).Error, "kedge unpin")
	require.Empty(t, s.ask(&pb.Command{Verb: pb.Command_UNPIN, Id: id}).Error)
	require.Empty(t, s.ask(drain).Error)
}

func TestASaveThatIsWithheldGivesUpNothingOfAnEarlierAllocation(t *testing.T) {
	s, unknown := overlap(t)
	run, _ := s.resume("run2")
	s.storeDown = true
	s.saveOne(run)
	s.pass(time.Minute)
	require.Empty(t, s.obeyDrops())
	require.Len(t, s.c.cat.Next.Unfinished, 1)
	s.storeDown = false
	s.lead(s.c.cat)
	s.pass(time.Minute)
	require.Equal(t, []uint64{unknown}, s.obeyDrops())
}

func TestARefusalCostsADurableCheckpointsCopiesAndNoCall(t *testing.T) {
	s, run := threeDrained(t)
	run.Connected = 1
	s.obeyDrops()
	replicate := s.capture(run)
	s.ups[1].Report.Usage = &pb.Usage{Refusals: 1}
	s.pass(2 * time.Second)
	require.Equal(t, []uint64{run.Attempts[1].Bundle.Id}, s.obeyDrops())
	s.pass(10 * time.Second)
	require.Empty(t, s.obeyDrops(), "one refusal costs one checkpoint's copies")
	replicate()
	s.pass(5 * time.Second)
	require.Empty(t, s.events("skipped"))
	require.Len(t, s.events("saved"), 4)
}

func TestARefusalCostsNoCopiesWhileAnotherPartnerMayTakeTheBundle(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c")
	run := s.launch("run1")
	s.saveOne(run)
	s.finishTasks(succeed)
	s.capture(run)
	s.ups[1].Report.Usage = &pb.Usage{Refusals: 1}
	s.pass(time.Second)
	require.Empty(t, s.events("keep"))
	s.ups[0].Report.Usage = &pb.Usage{Refusals: 1, OwnRefusals: 1}
	s.pass(time.Second)
	require.Len(t, s.events("keep"), 1)
}

func TestDrainsWaitForASweepThatIsBehind(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.pass(5 * time.Second)
	run.Connected = 1
	s.holds = is[*storejob.Sweep] // and it never ends
	for range 10 {
		s.saveOne(run)
		s.finishTasks(succeed)
	}
	require.EqualValues(t, 10, s.c.cat.Totals.Saved)
	require.LessOrEqual(t, s.c.cat.Totals.Durable, uint64(5))

	run.Connected = 0
	s.pass(time.Second)
	s.finishTasks(succeed)
	require.True(t, s.c.cat.Find(s.c.cat.LastId).Durable(), "but not a job's last")
}

func TestCopiesGoForRoomOnlyAfterALookAtTheStore(t *testing.T) {
	for name, lackRoom := range map[string]func(*story, *pb.RunReport){
		"a skip":    func(s *story, run *pb.RunReport) { s.capture(run, partnersAreFull) },
		"a refusal": func(s *story, run *pb.RunReport) { s.capture(run); s.ups[1].Report.Usage = &pb.Usage{Refusals: 1} },
	} {
		t.Run(name, func(t *testing.T) {
			s, run := threeDrained(t)
			run.Connected = 1
			s.obeyDrops()
			k := s.c.cat.Checkpoints[0]
			s.holds = is[*storejob.Patrol]
			s.purge(k, "00/*")
			lackRoom(s, run)
			s.pass(3 * time.Second)
			require.NotContains(t, s.obeyDrops(), k.Record.Bundles[0].Id)
			s.finishTasks(succeed)
			s.requireInStore(k)
			require.Contains(t, s.obeyDrops(), k.Record.Bundles[0].Id)
		})
	}
}

func TestNoCopiesGoIfTheStoreCannotBeLookedAt(t *testing.T) {
	for _, c := range []struct{ hangs, diskless bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		s, run := threeDrained(t)
		if c.diskless {
			s.loseDisks()
		}
		run.Connected = 1
		s.obeyDrops()
		s.storeDown = true
		s.capture(run, partnersAreFull)
		s.pass(2 * time.Second)
		s.capture(run, partnersAreFull) // for the same want of room, so it costs nothing more
		require.Empty(t, s.obeyDrops())
		if c.hangs {
			s.pass(timing.StoreRead)
		} else {
			s.c.term.NoteStoreFailed(errors.New("it is down"))
			s.pass(time.Second)
		}
		require.Empty(t, s.obeyDrops())
		s.pass(time.Minute)
		require.Empty(t, s.obeyDrops())
	}
}

// loseDisks makes the nodes diskless, under a new leader.
func (s *story) loseDisks() {
	for _, up := range s.ups {
		up.Hello.Diskless, up.Report.Tasks = true, nil
	}
	s.lead(s.c.cat)
	s.pass(5 * time.Second)
}

func TestAStoreThatTakesNoWritesIsLookedAtBeforeCopiesGo(t *testing.T) {
	s, run := threeDrained(t)
	s.loseDisks()
	run.Connected = 1
	s.obeyDrops()
	k := s.c.cat.Checkpoints[0]
	s.holds = func(job storejob.Job) bool { return !is[*storejob.Look](job) }
	s.purge(k, "00/*")
	s.c.term.NoteStoreFailed(errors.New("it is read-only"))
	s.capture(run, partnersAreFull)
	for range 5 {
		require.NotContains(t, s.obeyDrops(), k.Record.Bundles[0].Id)
	}
	require.NotEmpty(t, k.Health.Bad)
}

func TestTheNewestCopiesStayIfTheLookFindsTheStoreDown(t *testing.T) {
	s, _ := drainedOnce(t)
	run := s.ups[0].Report.Runs[0]
	run.Connected, s.storeDown = 1, true
	s.capture(run, partnersAreFull)
	s.pass(2 * time.Second)
	require.Len(t, s.events("keep"), 1)
	s.c.term.NoteStoreFailed(errors.New("it is down"))
	s.pass(2 * timing.StoreRead)
	require.Empty(t, s.obeyDrops())
}

func TestAShortageCostsNoCheckpointThatTheRuleNames(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	require.Empty(t, s.ask(&pb.Command{Verb: pb.Command_KEEP, Rule: "2,1steps:50"}).Error)
	run := s.launch("run1")
	for range 12 {
		s.saveOne(run)
	}
	for range 4 {
		s.pass(3 * time.Minute) // the store stands still
		s.capture(run, partnersAreFull)
	}
	require.Empty(t, s.obeyDrops())
	require.Len(t, s.steps(), 12)
}

func TestAPinIsReadBackBeforeItsCopiesGoEvenUnderANewLeader(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.saveOne(run, func(a *pb.AttemptReport) { a.Pin = true })
	s.finishTasks(succeed)
	s.saveOne(run)
	s.saveOne(run)
	s.lead(s.c.cat)
	s.pass(time.Minute)
	require.Empty(t, s.obeyDrops())
	s.finishTasks(succeed)
	require.Equal(t, []uint64{run.Attempts[0].Bundle.Id}, s.obeyDrops())
}
