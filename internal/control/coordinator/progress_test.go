package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestARestoreLastsForAsLongAsItMoves(t *testing.T) {
	s, run, _ := relaunched(t)
	run.Rounds = []*pb.RoundReport{{Tiers: &pb.TierBytes{}}}
	for range 2000 {
		run.Rounds[0].Tiers.Store += 20e6
		s.pass(time.Second)
	}
	require.True(t, s.c.restores.UnderWay())
	require.True(t, s.c.reporter.Status(true).Run.Waiting)
	s.pass(10 * time.Second)
	require.False(t, s.c.reporter.Status(true).Run.Waiting)
	s.pass(2 * time.Minute)
	require.False(t, s.c.restores.UnderWay())
}

func TestADrainAndANewRunWaitForALastCheckpointThatMoves(t *testing.T) {
	s, replicate := slowSaves(t)
	s.c.Command(1, &pb.Command{Verb: pb.Command_DRAIN})
	s.launch("run2")
	for range 200 {
		s.ups[0].Report.Runs[0].Attempts[1].Progress++
		s.pass(5 * time.Second)
	}
	replicate()
	s.requireDrainAnswersTheSecond()
	require.Equal(t, "run2", s.c.cat.Run.Id)
}

func TestARankThatWaitsForAnotherRanksCallDoesNotWaitForKedge(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	run.Waiting, run.LowSeq, run.Attempts = true, 1, []*pb.AttemptReport{{Seq: 1}}
	s.pass(3 * time.Second)
	require.False(t, s.c.reporter.Status(true).Run.Waiting)
	run.LowSeq++
	s.pass(time.Second)
	require.True(t, s.c.reporter.Status(true).Run.Waiting)
}
