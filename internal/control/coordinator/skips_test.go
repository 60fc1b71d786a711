package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

func TestASkippedPinSaysSo(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	s.launch("run1").Attempts = []*pb.AttemptReport{{Seq: 1, Step: 7, Pin: true, Skip: &pb.Skip{Cause: "memory", Detail: "no room"}}}
	s.pass(3 * time.Second)
	require.Equal(t, pb.PinMissed+"no room", s.outcomes()[0].Skip.Detail)
	require.EqualValues(t, 7, s.events("pin-missed")[0].Step)
}

func TestAMissedPinStandsUntilItsStepIsPinnedOrItIsGivenUp(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.call(run, 1, 0)
	// The leader has settled these with no word of the flag.
	run.MissedPins = []*pb.Outcome{{Seq: 7, Step: 7, Skip: &pb.Skip{}}, {Seq: 8, Step: 8, Skip: &pb.Skip{}}}
	s.pass(3 * time.Second)
	s.claim("second", "a", "b")
	require.Len(t, s.c.reporter.Status(true).MissedPins, 2)

	s.capture(s.launch("run2"), replacing, func(a *pb.AttemptReport) { a.Step, a.Pin = 7, true })()
	s.pass(time.Minute)
	s.c.Command(1, &pb.Command{Verb: pb.Command_UNPIN, Id: s.c.cat.LastId})
	s.pass(5 * time.Second)
	require.Len(t, s.c.reporter.Status(true).MissedPins, 1)
	s.c.Command(2, &pb.Command{Verb: pb.Command_UNPIN, Missed: true})
	s.pass(5 * time.Second)
	s.claim("third", "a", "b")
	require.Empty(t, s.c.reporter.Status(true).MissedPins)
}

func TestTheNextRecordCarriesAMissedPinPastAStoreThatIsDown(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.call(run, 1, 0)
	s.storeDown = true
	run.Attempts = append(run.Attempts, &pb.AttemptReport{Seq: 2, Step: 2, Pin: true, Skip: &pb.Skip{Cause: "memory"}})
	id := s.call(run, 3, 0).Id
	holdings := s.ups[0].Report.Holdings
	s.claim("first", "a", "b")
	s.ups[0].Inherited, s.ups[0].Report.Holdings = []*pb.Record{s.records[id]}, holdings
	s.lead(s.c.cat)
	s.pass(5 * time.Second)
	require.Len(t, s.c.reporter.Status(true).MissedPins, 1)
}

func TestTheDeadlineSparesASaveThatMovesAndThenFollowsItsTime(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	replicate := s.capture(run)
	for range 32 {
		run.Attempts[0].Progress++
		s.pass(10 * time.Second)
	}
	replicate()
	s.pass(5 * time.Second)
	require.NotZero(t, s.c.cat.Outcome(1).GetId())

	s.capture(run)
	s.pass(15 * time.Minute)
	require.Nil(t, s.c.cat.Outcome(2))
	s.pass(2 * time.Minute)
	require.Equal(t, "deadline", s.c.cat.Outcome(2).Skip.Cause)
}

func TestAFirstSaveThatStandsStillIsCutOff(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	s.capture(s.launch("run1"), func(a *pb.AttemptReport) { a.Progress = 1 })
	s.pass(122 * time.Second)
	require.Equal(t, "deadline", s.c.cat.Outcome(1).Skip.Cause)
}

func TestADeadNodeKeepsTheBlameAfterItLeavesTheRoster(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		s := newStory(t)
		s.claim("first", "a", "b", "c")
		run := s.launch("run1")
		run.Size = 2
		s.ups[2].Report.Runs = []*pb.RunReport{{Id: "run1", Job: "job", Size: 2, Ranks: []*pb.Span{{First: 1, Count: 1, Stride: 1}}, Connected: 1}}
		s.pass(5 * time.Second)
		s.c.Disconnect(3, s.now)
		s.ups = s.ups[:2]
		s.pass(time.Second)
		s.c.fleet.Forget(func(*fleet.Node) bool { return true })
		if newLeader {
			s.lead(s.c.cat)
		}
		run.Attempts = []*pb.AttemptReport{{Seq: 1, Skip: &pb.Skip{Cause: "memory"}}, {Seq: 2}}
		s.pass(125 * time.Second)
		require.Len(t, s.events("skipped"), 2)
		for _, e := range s.events("skipped") {
			require.Equal(t, "c", e.Node)
		}
		require.Zero(t, s.c.fleet.Named("a").Lateness())
		require.Equal(t, "c", fleet.Names(s.c.fleet.Departed()))
		require.Len(t, s.events("node-down"), 1)
	}
}

func TestNodesThatDieWithTheLeaderLeaveAnEvent(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c", "d")
	s.pass(5 * time.Second)
	all := s.ups
	for _, s.ups = range [][]*pb.Up{all[:2], all[:2], all} {
		s.lead(s.c.cat)
		s.pass(5 * time.Second)
	}
	for _, kind := range []string{"node-down", "node-up"} {
		require.Len(t, s.events(kind), 1)
		require.Equal(t, "c, d", s.events(kind)[0].Detail)
	}
}

func TestTheDeathOfARankLeavesOneEvent(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.pass(3 * time.Second)
	run.Connected, run.Died, run.Dead = 0, 1, run.Ranks
	s.pass(3 * time.Second)
	s.lead(s.c.cat)
	s.pass(3 * time.Second)
	require.Len(t, s.events("rank-died"), 1)
	require.Contains(t, s.events("rank-died")[0].Detail, "rank 0 of run run1")
}

func TestARestoreInANewEpochWaitsForMissingNodesOnce(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c", "d")
	run := s.launch("run1")
	s.call(run, 1, 0)
	s.finishTasks(drained)
	newest := s.call(run, 2, 0).Id
	s.claim("first", "c", "d")
	s.ups[0].Inherited = []*pb.Record{s.records[newest]}
	s.lead(s.c.cat)
	s.launch("run2").Rounds = []*pb.RoundReport{{}}
	for range 35 {
		s.ups[0].Report.Runs[0].ActiveForMs += 1000
		s.pass(time.Second)
	}
	require.EqualValues(t, 1, s.c.cat.Round(0).GetChoice().GetStep())
}

func TestARankThatFollowsTheLeadersRackIsNotBlamed(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c")
	run := s.launch("run1")
	run.Size = 2
	s.pass(5 * time.Second)
	run.Connected, run.Died, run.Dead = 0, 1, run.Ranks
	s.ups = s.ups[:2]
	s.lead(s.c.cat)
	s.pass(5 * time.Second)
	require.Len(t, s.events("node-down"), 1)
	require.Empty(t, s.events("rank-died"))
}

func TestOnlyAPinOfTheSameStateMakesAMissedOneGood(t *testing.T) {
	for name, c := range map[string]struct {
		later, restores bool
		missed          int
	}{"resumed from it": {restores: true}, "started over": {missed: 1}, "started over from a later step": {later: true, restores: true, missed: 1}} {
		s := newStory(t)
		s.claim("first", "a", "b")
		run := s.launch("run1")
		if s.saveOne(run, func(a *pb.AttemptReport) { a.Pin = true }); c.later {
			s.saveOne(run)
		}
		if c.restores {
			run, _ = s.resume("run2")
		} else {
			s.ups[0].Report.Runs = nil
			run = s.launch("run2")
		}
		run.Attempts = []*pb.AttemptReport{{Seq: 1, Step: 1, Pin: true, Skip: &pb.Skip{Cause: "memory"}}}
		s.pass(10 * time.Second)
		require.Len(t, s.c.reporter.Status(true).MissedPins, c.missed, name)
		s.saveOne(run, replacing, func(a *pb.AttemptReport) { a.Step, a.Pin = 1, true })
		require.Empty(t, s.c.reporter.Status(true).MissedPins, name)
	}
}

func TestAPinThatWaitsForADeadNodeIsMissedWithItsRun(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	run.Size = 2
	s.pass(5 * time.Second)
	s.capture(run, func(a *pb.AttemptReport) { a.Pin = true })()
	run.Connected, run.Died = 0, 1
	s.launch("run2")
	s.pass(30 * time.Second)
	require.Equal(t, "run2", s.c.cat.Run.Id)
	require.Len(t, s.c.cat.MissedPins(), 1)
}
