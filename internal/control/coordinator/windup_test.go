package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// loseRopes has `kedge run` ask for the last time, and the first few of its agents lose their ropes.
func loseRopes(s *story, count int) {
	lookAs(s, "one")
	for i, up := range s.ups {
		if up.Hello.Tethered = true; i < count {
			up.Leaving = &pb.Leaving{RopeLost: true}
		}
	}
	s.lead(s.c.cat)
}

func (s *story) windUp() *pb.WindUp { return s.sent[s.ups[len(s.ups)-1].Hello.Name].WindUp }

func TestOneRopeThatHoldsShowsThatTheLauncherLives(t *testing.T) {
	s, _ := working(t)
	require.Nil(t, s.windUp())
	loseRopes(s, len(s.ups)-1)
	s.pass(time.Hour)
	require.Equal(t, pb.WindUp_PRESENT, s.windUp().Launcher)
	require.Equal(t, pb.WindUp_RANKS, s.windUp().Work)
}

func TestALauncherThatAsksLivesWithNoRopes(t *testing.T) {
	s, _ := working(t)
	loseRopes(s, len(s.ups))
	s.pass(3 * time.Second)
	require.Equal(t, pb.WindUp_IN_DOUBT, s.windUp().Launcher)
	for range 20 {
		lookAs(s, "one")
		s.pass(5 * time.Second)
		require.Equal(t, pb.WindUp_PRESENT, s.windUp().Launcher)
	}
}

func TestTheNextLeaderKnowsThatTheLauncherIsLost(t *testing.T) {
	s, _ := working(t)
	loseRopes(s, len(s.ups))
	s.pass(timing.LauncherLost)
	require.Equal(t, pb.WindUp_SILENT, s.windUp().Launcher)
	s.pass(5 * time.Second)
	require.Equal(t, pb.WindUp_LOST, s.windUp().Launcher)

	s.ups[0].Leaving.Abandoned = true
	s.lead(s.c.cat)
	s.pass(2 * time.Second)
	require.Equal(t, pb.WindUp_LOST, s.windUp().Launcher)
}

func TestAJobIsIdleOnlyOnceItsLastCheckpointIsDurable(t *testing.T) {
	s, run := working(t)
	s.capture(run)()
	s.pass(2 * time.Second)
	run.Connected = 0
	s.ups[0].Leaving = &pb.Leaving{}
	s.pass(2 * time.Second)
	require.Equal(t, pb.WindUp_DRAIN, s.windUp().Work)
	for range 3 {
		s.finishTasks(func(*tasks.Task) *pb.TaskReport { return &pb.TaskReport{} })
	}
	require.Equal(t, pb.WindUp_IDLE, s.windUp().Work)
	require.EqualValues(t, 2, s.windUp().GetDurableStep())
}
