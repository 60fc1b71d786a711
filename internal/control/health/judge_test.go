package health_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/control/health/healthtest"
	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/format/pb"
)

func told(state string) func(*pb.Status) {
	return func(s *pb.Status) {
		s.Run.Connected, s.Run.Failed = 0, state != jobstate.Running
		s.Notice = &pb.Notice{State: state, Reason: "why", UnixMs: s.NowUnixMs - 20*minute}
	}
}

func skip(s *pb.Status, times int, cause, node string) {
	for range times {
		healthtest.Log(s, &pb.Event{Kind: "skipped", UnixMs: s.NowUnixMs, Cause: cause, Node: node})
	}
}

// Each case changes a healthy run, and gives the level and the worst problem.
func TestTheVerdictIsTrue(t *testing.T) {
	for want, change := range map[string]func(*pb.Status){
		"critical: the job has stood still for 20m00s: why":           told(jobstate.Waiting),
		"critical: the job stopped 20m00s ago for want of nodes: why": told(jobstate.OutOfNodes),
		"critical: `kedge run` gave up 20m00s ago: why":               told(jobstate.GaveUp),
		"warning: `kedge run` launched the job 20m00s ago":            told(jobstate.Running),
		"warning: a read of a kept file has hung for 3m00s":           func(s *pb.Status) { s.PatrolWaitMs = 3 * minute },
		"critical: the run broke off":                                 func(s *pb.Status) { s.Run.Connected, s.Run.Failed = 0, true },
		"critical: the run has lost ranks":                            func(s *pb.Status) { s.Run.Connected, s.Run.Failed = 7, true },
		"critical: the job's checkpoints are refused: other job":      func(s *pb.Status) { s.Run, s.Refusal = nil, "other job" },
		"critical: nothing was saved for 22m00s": func(s *pb.Status) {
			s.NowUnixMs += 20 * minute
			skip(s, 3, "disk", "node1")
		},
		"critical: nothing was saved for 1h02m": func(s *pb.Status) { s.NowUnixMs += 60 * minute },
		"warning: nothing was saved for 1h12m": func(s *pb.Status) {
			s.NowUnixMs += 70 * minute
			s.Events = []*pb.Event{{Kind: "saved", UnixMs: healthtest.Now - 122*minute}, {Kind: "saved", UnixMs: healthtest.Now - 2*minute}}
		},
		"critical: a rollback waits for the store":   func(s *pb.Status) { s.RollingBack, s.StoreError = true, "down" },
		"warning: a rollback has yet to take effect": func(s *pb.Status) { s.RollingBack = true },
		"critical: the store fails, so nothing can be saved: one domain": func(s *pb.Status) {
			s.Nodes, s.StoreError = s.Nodes[:2], "one domain"
		},
		"critical: the store fails, so nothing can be saved: first save": func(s *pb.Status) {
			s.Job, s.Checkpoints, s.StoreError = "", nil, "first save"
		},
		"warning: the store is nearly full: it has 1.0 KiB free": func(s *pb.Status) { s.StoreFreeBytes = new(int64(1024)) },
		"warning: the drain has stood still for 5m00s":           func(s *pb.Status) { s.Drain.StillMs = 5 * minute },
		"warning: the drain has stood still for 3m40s": func(s *pb.Status) {
			s.Drain, s.NowUnixMs = &pb.DrainStatus{}, s.NowUnixMs+2*minute
		},
		"warning: 1 pinned checkpoint lost or out of reach: 118": func(s *pb.Status) {
			s.Checkpoints[1].Pinned, s.Checkpoints[1].BundlesUnreachable = true, 1
		},
		"warning: 1 pinned checkpoint short of copies": func(s *pb.Status) { s.Checkpoints[1].Pinned, s.Checkpoints[1].BundlesShort = true, 1 },
		"warning: 1 pinned checkpoint skipped, the last at step 70: no room": func(s *pb.Status) {
			s.MissedPins = []*pb.MissedPin{{Step: 70, Detail: "no room"}}
		},
		"warning: 1 disk out of use, as on node3: it hangs":        func(s *pb.Status) { s.Nodes[3].DiskTrouble = "it hangs" },
		"warning: the cluster has not taken up the run of 8 ranks": func(s *pb.Status) { s.Run, s.RanksWaiting = nil, 8 },
		"warning: the job goes on, but a restore would wait":       func(s *pb.Status) { s.Waiting = "giving node9 time to return" },
		"warning: the leader is new":                               func(s *pb.Status) { s.Gathering, s.Run.Connected, s.Checkpoints = true, 0, nil },
		"warning: the disk of node3 is 100% full":                  func(s *pb.Status) { s.Nodes[3].Usage.DiskCap = s.Nodes[3].Usage.DiskUsed },
	} {
		s := healthtest.Healthy(8, 4)
		change(s)
		m := health.Summarize(s)
		got := m.Level + ": " + strings.Join(m.Problems, "; ")
		require.True(t, strings.HasPrefix(got, want), "%q, not %q", got, want)
	}
}

func TestAJobThatEndedAsMeantAndOneDomainAreOK(t *testing.T) {
	for _, state := range []string{jobstate.Finished, jobstate.Stopped} {
		s := healthtest.Healthy(8, 4)
		told(state)(s)
		m := health.Summarize(s)
		require.Equal(t, []string{health.OK, state}, []string{m.Level, m.State})
	}
	require.Empty(t, health.Summarize(healthtest.Healthy(8, 1)).Problems)
}

func TestAnOutageIsCriticalIfTheJobShouldRun(t *testing.T) {
	cause := errors.New("no leader answers")
	require.Equal(t, health.Unknown, health.OutageOf(cause).Level)
	for _, state := range jobstate.States {
		o := health.OutageOf(&health.Silence{Cause: cause, Notice: &pb.Notice{State: state}})
		require.Equal(t, state != jobstate.Finished && state != jobstate.Stopped, o.Level == health.Critical, state)
	}
}

func TestHealthyNodesGetNoBlame(t *testing.T) {
	blamed := func(s *pb.Status) (names []string) {
		for _, suspect := range health.Summarize(s).Suspects {
			names = append(names, suspect.Name)
		}
		return names
	}
	s := healthtest.Healthy(8, 4)
	s.Nodes[2].Died = 1
	require.Equal(t, []string{"node2"}, blamed(s))
	for _, n := range s.Nodes {
		n.Died = 1 // the launcher has killed the rest
	}
	require.Empty(t, blamed(s))
	healthtest.Log(s, &pb.Event{Kind: "rank-died", Node: "node2"})
	require.Equal(t, []string{"node2"}, blamed(s))

	s = healthtest.Healthy(8, 4)
	s.Nodes[3].Up, s.Nodes[0].Died, s.Run.WaitingFor = false, 1, []string{"node1"}
	skip(s, 2, "partner", "node5")
	skip(s, 1, "rank", "node0")
	require.Equal(t, []string{"node3"}, blamed(s))
}

func TestALaunchThatIsUnderWayIsToldFromOneThatIsDead(t *testing.T) {
	launched := func(s *pb.Status) {
		s.Run.Connected, s.Supervised, s.Notice = 0, true, &pb.Notice{State: jobstate.Running, UnixMs: s.NowUnixMs}
	}
	for want, change := range map[string]func(*pb.Status){
		"ok starting":                       func(*pb.Status) {},
		"ok idle":                           func(s *pb.Status) { s.Run.Number = 1 },
		"warning recovering `kedge run` is": func(s *pb.Status) { s.Run.Failed = true },
		"warning running the job has failed 2 times":         func(s *pb.Status) { s.Run.Connected, s.FailuresInARow = 8, 2 },
		"warning starting the next agents will refuse":       func(s *pb.Status) { s.StartBarred = "why" },
		"critical recovering the job has not worked for 20m": func(s *pb.Status) { s.Run.Failed, s.Timesheet.RecoveryMs = true, 20*minute },
		"critical broken the run broke off":                  func(s *pb.Status) { s.Run.Failed, s.Supervised = true, false },
		"critical broken no rank is running":                 func(s *pb.Status) { s.Supervised, s.UnsupervisedMs = false, 11_000 },
	} {
		s := healthtest.Healthy(8, 4)
		launched(s)
		change(s)
		m := health.Summarize(s)
		got := m.Level + " " + m.State + " " + strings.Join(m.Problems, "; ")
		require.True(t, strings.HasPrefix(got, want), "%q, not %q", got, want)
	}
}

func TestAStartThatHasFallenSilentIsCritical(t *testing.T) {
	for ago, want := range map[time.Duration]string{time.Second: jobstate.Starting, time.Minute: health.Broken} {
		n := &pb.Notice{State: jobstate.Starting, UnixMs: time.Now().Add(-ago).UnixMilli()}
		o := health.OutageOf(&health.Silence{Cause: errors.New("no leader answers"), Notice: n})
		require.Equal(t, want, o.State)
		require.Equal(t, want == health.Broken, o.Level == health.Critical)
	}
}
