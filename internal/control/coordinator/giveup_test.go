package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
