package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
)

// fellBack leaves a run that reads step 1, and returns what brings back step 2, which is ten minutes ahead.
func fellBack(t *testing.T, round *pb.RoundReport) (s *story, run *pb.RunReport, comeBack func()) {
	s = newStory(t)
	s.claim("first", "a", "b", "c", "d", "e")
	run = s.launch("run1")
	s.save(run, 0, 1)
	s.pass(10 * time.Minute)
	s.save(run, 2, 3)
	s.c.Disconnect(3, s.now)
	s.c.Disconnect(4, s.now)
	s.ups[0].Report.Runs = nil
	run = s.launch("run2")
	run.Rounds = []*pb.RoundReport{round}
	s.pass(40 * time.Second)
	require.EqualValues(t, 1, s.c.cat.Round(0).GetChoice().GetStep())
	return s, run, func() {
		for _, i := range []int{2, 3} {
			s.c.Connect(uint64(i+1), proto.CloneOf(s.ups[i]), s.now)
		}
		s.pass(2 * time.Second)
	}
}

func (s *story) newer() *pb.Newer { return s.c.reporter.Status(true).Run.Newer }

func TestRanksThatKnowNothingBeginAgainWithACheckpointThatHasComeBack(t *testing.T) {
	s, run, comeBack := fellBack(t, &pb.RoundReport{Untold: 1})
	comeBack()
	require.EqualValues(t, errcode.Overtaken, s.c.cat.Round(0).Choice.ErrorCode)
	require.Nil(t, s.newer())
	run.Rounds = []*pb.RoundReport{{Round: 1, Untold: 1}}
	s.pass(5 * time.Second)
	require.EqualValues(t, 2, s.c.cat.Round(1).GetChoice().GetStep())
	require.Empty(t, s.c.cat.Round(1).Choice.Error)
}

func TestOnlyAnotherLaunchTakesItFromRanksThatMayKnowOfTheOlder(t *testing.T) {
	for name, round := range map[string]*pb.RoundReport{
		"probed":       {Told: 1},
		"other blocks": {Untold: 1, Wish: &pb.Wish{}},
	} {
		s, _, comeBack := fellBack(t, round)
		require.Nil(t, s.newer(), name)
		comeBack()
		require.Empty(t, s.c.cat.Round(0).Choice.Error, name)
		require.EqualValues(t, 2, s.newer().GetStep(), name)
		require.InDelta(t, 10*time.Minute.Milliseconds(), s.newer().GainMs, float64(30*time.Second.Milliseconds()), name)
	}
}

func TestARestoreThatHasSucceededIsNeverGivenUp(t *testing.T) {
	s, run, comeBack := fellBack(t, &pb.RoundReport{Told: 1})
	comeBack()
	run.Rounds[0].Restored = 1
	s.pass(time.Second)
	s.ask(&pb.Command{Verb: pb.Command_ABANDON, AfterRun: run.Id})
	require.True(t, s.c.cat.Round(0).Choice.Restored)
	require.Nil(t, s.newer())
}

func TestARestoreThatItsLauncherHasAbandonedNeverSucceeds(t *testing.T) {
	s, run, comeBack := fellBack(t, &pb.RoundReport{Told: 1})
	comeBack()
	s.ask(&pb.Command{Verb: pb.Command_ABANDON, AfterRun: "another"})
	require.False(t, s.newer().Abandoned)
	s.ask(&pb.Command{Verb: pb.Command_ABANDON, AfterRun: run.Id})
	require.True(t, s.newer().Abandoned)
	run.Rounds[0].Restored = 1
	s.pass(time.Minute)
	require.False(t, s.c.cat.Round(0).Choice.Restored)
	s.pass(2 * time.Minute) // the launcher has died
	require.EqualValues(t, errcode.Unreachable, s.c.cat.Round(0).Choice.ErrorCode)
}
