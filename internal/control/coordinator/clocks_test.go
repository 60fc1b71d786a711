package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestALeaderWhoseClockIsAheadStillWaitsForNodes(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c")
	run := s.launch("run1")
	s.saveOne(run)
	run.Number, run.Attempts = s.c.cat.Run.Number, nil
	s.ups = s.ups[:2]
	s.restart()
	s.pass(32 * time.Second)
	require.NotEqual(t, s.c.cat.Run.Origin, s.c.cat.Run.Number)
	s.now = s.now.Add(time.Hour)
	run.Number, run.Rounds = s.c.cat.Run.Number, []*pb.RoundReport{{}}
	s.lead(s.c.cat)
	s.pass(20 * time.Second)
	require.Nil(t, s.c.cat.Round(0))
	s.pass(20 * time.Second)
	require.EqualValues(t, 1, s.c.cat.Round(0).GetChoice().GetStep())
}

func TestTheJobsClockIgnoresThoseOfAnEpochsLeaders(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	for i, skew := range []time.Duration{0, 48 * time.Hour, -96 * time.Hour, 48 * time.Hour} {
		s.config.CommitHeard = s.now.Add(skew)
		s.now = s.now.Add(skew + 10*time.Minute)
		s.lead(s.c.cat)
		s.saveOne(run)
		require.EqualValues(t, 10*i, s.c.cat.Find(s.c.cat.LastId).Record.ClockMs/60_000)
	}
}

func TestANewLeaderTimesADrainByTheEpochsClock(t *testing.T) {
	for _, skew := range []time.Duration{5 * time.Hour, -5 * time.Hour} {
		s := newStory(t)
		s.claim("first", "a", "b")
		s.saveOne(s.launch("run1"))
		s.pass(time.Minute)
		s.now, s.config.Skew = s.now.Add(skew), skew
		s.lead(s.c.cat)
		s.finishTasks(succeed)
		require.InDelta(t, 70_000, s.events("durable")[0].TookMs, 15_000)
	}
}
