package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

// restoreInStages has a new run open, set itself up for 20 s, and restore in 5.
func restoreInStages(s *story) {
	s.ups[0].Report.Runs = nil
	run := s.launch("run2")
	s.pass(20 * time.Second)
	run.Rounds = []*pb.RoundReport{{Untold: 1}}
	s.pass(5 * time.Second)
	run.Rounds[0].Restored = 1
	s.pass(time.Second)
}

func requireStages(s *story, want map[string]float64) {
	s.Helper()
	runtime, sum := s.verdict().Runtime, int64(0)
	require.Len(s, runtime.LastRecovery, len(pb.Timesheet_Stage_name))
	for _, stage := range runtime.LastRecovery {
		require.InDelta(s, want[stage.Account], float64(stage.Ms)/1000, 1.1, "%s in %v", stage.Account, runtime.LastRecovery)
		sum += stage.Ms
	}
	require.Equal(s, runtime.LastRecoveryMs, sum)
}

func TestTheLastRecoveryIsDividedIntoStages(t *testing.T) {
	s, run := working(t)
	launcher := &pb.Launcher{AgeMs: 100_000, Launch: "run1"}
	supervise(s, launcher, time.Second)
	run.Connected, run.Died = 0, 1
	supervise(s, launcher, 4*time.Second)
	launcher.Launch, launcher.FailedRun = "", "run1"
	supervise(s, launcher, 9*time.Second)
	launcher.Launch, launcher.LaunchAgeMs = "run2", 2000 // it could not speak while it started the ranks
	supervise(s, launcher, time.Second)
	restoreInStages(s)
	requireStages(s, map[string]float64{"noticing": 4, "replacing": 7, "starting": 23, "reading": 5})
}

func TestWithNoLauncherARecoveryBeginsWithTheLaunch(t *testing.T) {
	s, run := working(t)
	run.Connected, run.Died = 0, 1
	s.pass(10 * time.Second)
	restoreInStages(s)
	requireStages(s, map[string]float64{"starting": 30, "reading": 5})
}
