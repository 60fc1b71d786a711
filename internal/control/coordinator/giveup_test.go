package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/format/pb"
)

func TestANewEpochWaitsForNoNodeThatWasGivenUp(t *testing.T) {
	s, _ := drainedOnce(t)
	s.claim("first", "a")
	s.launch("run2").Rounds = []*pb.RoundReport{{}}
	s.pass(5 * time.Second)
	require.Nil(t, s.c.cat.Run)
	s.c.Command(9, &pb.Command{Verb: pb.Command_GIVE_UP, AssumeDead: []string{"b", "unknown"}})
	s.pass(4 * time.Second)
	require.EqualValues(t, 1, s.c.cat.Round(0).GetChoice().GetStep())
}

func TestTheWaitForANewerCheckpointFollowsItsNodesProspects(t *testing.T) {
	for name, test := range map[string]struct {
		command *pb.Command
		wait    time.Duration
	}{
		"expected": {&pb.Command{}, 30 * time.Second},
		"replaced": {&pb.Command{Wait: true, AssumeDead: []string{"c", "d"}}, 12 * time.Second},
		"removed":  {&pb.Command{AssumeDead: []string{"c", "d"}}, 0},
	} {
		s := newStory(t)
		s.claim("first", "a", "b", "c", "d")
		run := s.launch("run1")
		s.save(run, 0, 1)
		s.now = s.now.Add(115 * time.Second)
		s.save(run, 2, 3)
		run.Connected = 0
		s.c.Disconnect(3, s.now)
		s.c.Disconnect(4, s.now)
		test.command.Verb = pb.Command_GIVE_UP
		s.c.Command(1, test.command)
		s.launch("run2").Rounds = []*pb.RoundReport{{}}
		began := s.now
		for s.c.cat.Round(0) == nil && s.now.Sub(began) < time.Minute {
			s.pass(time.Second)
		}
		require.EqualValues(t, 1, s.c.cat.Round(0).GetChoice().GetStep(), name)
		require.InDelta(t, test.wait.Seconds(), s.now.Sub(began).Seconds(), 3, name)
		require.Equal(t, "saved", s.c.reporter.List()[1].State, "they may yet return")
	}
}

func TestARunThatOutlivesItsEpochSavesWhileNodesAreAwaited(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c")
	run := s.launch("run1")
	s.save(run, 0, 1)
	run.Number, run.Attempts[0] = s.c.cat.Run.Number, &pb.AttemptReport{Seq: 1, Step: 1, Skip: &pb.Skip{Cause: "void"}}
	s.ups = s.ups[:2]
	s.restart()
	s.pass(4 * time.Second)
	s.save(run, 0, 1)
	require.False(t, s.c.cat.Recalled)
	require.NotZero(t, s.outcomes()[len(s.outcomes())-1].Id)
}

func TestRanksThatFollowANodeThatIsBackAlreadyAreNotBlamed(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	run.Size = 2 // the other rank died with b and the leader
	s.pass(5 * time.Second)
	run.Connected, run.Died, run.Dead = 0, 1, run.Ranks
	s.lead(s.c.cat)
	s.pass(5 * time.Second)
	require.Empty(t, s.events("rank-died"))
}

func TestANewEpochWaitsForAnnouncedNodesOnlyIfTheLogMayHaveMissedThem(t *testing.T) {
	for _, announced := range []uint32{2, 3} {
		s := newStory(t)
		s.claim("first", "a", "b")
		s.hello.Settings.Nodes = announced
		s.save(s.launch("run1"), 0, 1)
		s.claim("first", "a", "b")
		s.hello.Settings.Nodes = 3
		s.pass(20 * time.Second)
		require.Equal(t, announced == 2, s.c.cat.Recalled)
		s.pass(15 * time.Second)
		require.True(t, s.c.cat.Recalled)
	}
}

// sounds has the first node tell of its paths from the others.
func (s *story) sounds(quiet bool, names ...string) {
	s.ups[0].Report.Paths = nil
	for _, name := range names {
		s.ups[0].Report.Paths = append(s.ups[0].Report.Paths, &pb.Path{From: name, Quiet: quiet})
	}
}

func TestARestoreWaitsForHoldersThatOtherNodesStillHear(t *testing.T) {
	holders := []string{"c", "d"}
	for name, test := range map[string]struct {
		then func(*story)
		step int64
	}{
		"one connects": {func(s *story) { s.c.Connect(3, proto.CloneOf(s.ups[2]), s.now) }, 2},
		"they die":     {func(s *story) { s.sounds(true, holders...) }, 1},
		"never":        {func(s *story) { s.pass(5 * time.Minute) }, 1},
		"removed":      {func(s *story) { s.c.Command(2, &pb.Command{Verb: pb.Command_GIVE_UP, AssumeDead: holders}) }, 1},
	} {
		s := newStory(t)
		s.claim("first", "a", "b", "c", "d")
		run := s.launch("run1")
		s.save(run, 0, 1)
		s.save(run, 2, 3)
		run.Connected = 0
		s.c.Disconnect(3, s.now)
		s.c.Disconnect(4, s.now)
		s.sounds(false, holders...)
		s.c.Command(1, &pb.Command{Verb: pb.Command_GIVE_UP, Wait: true, AssumeDead: holders})
		s.launch("run2").Rounds = []*pb.RoundReport{{}}
		s.pass(5 * time.Minute)
		require.Nil(t, s.c.cat.Round(0), name)
		test.then(s)
		s.pass(5 * time.Second)
		require.Equal(t, test.step, s.c.cat.Round(0).GetChoice().GetStep(), name)
	}
}

func TestANewEpochWaitsForTheRecordHoldersThatOtherNodesStillHear(t *testing.T) {
	for _, away := range [][]string{{"c", "d"}, {"d"}} {
		s, all := newStory(t), []string{"a", "b", "c", "d"}
		s.claim("first", all...)
		s.save(s.launch("run1"), 0, 1)
		s.finishTasks(func(*tasks.Task) *pb.TaskReport { return &pb.TaskReport{} })
		s.claim("first", all[:len(all)-len(away)]...)
		s.sounds(false, away...)
		s.launch("run2").Rounds = []*pb.RoundReport{{}}
		s.pass(5 * time.Minute)
		require.Equal(t, len(away) == 2, s.c.cat.Round(0) == nil, "a record is in two domains, and %v are away", away)
		s.sounds(true, away...)
		s.pass(5 * time.Second)
		require.EqualValues(t, 1, s.c.cat.Round(0).GetChoice().GetStep())
	}
}
