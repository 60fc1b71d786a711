package supervisor

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/waits"
)

// A script hides its launcher's status. Its exit is seen before, with or after the loss of the node.
func TestAnExitOf0BesideALostNodeIsRelaunched(t *testing.T) {
	for name, lose := range map[string]func(*world){
		"in one look":            func(w *world) { w.state.Nodes[1].DownForMs, w.state.Run.Failed = 1000, true },
		"before it counts":       func(w *world) { w.state.Run.Failed = true },
		"before any rank opened": func(w *world) { w.state.Nodes[1].DownForMs, w.state.Run.Id = 1000, "" },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3, Config{Spares: 1})
			w.down(1)
			lose(w)
			w.step(&Exit{})
			w.pass(time.Second)
			w.wantOn("n0 n2")
			require.Nil(t, w.outcome)
		})
	}
}

func TestAnExitOf0WithRanksStillRunningIsNoFinish(t *testing.T) {
	w := newWorld(t, 2, Config{})
	w.step(nil)
	w.state.Run.OpenAttempts = 1
	w.step(&Exit{})
	w.state.Run.OpenAttempts, w.state.Run.Connected = 0, 1
	w.pass(2 * nodeWait)
	w.wantEnd(GaveUp, "still running")
}

func TestOutputsAreRenewedUntilALaunchAfterALostNodeHasSaved(t *testing.T) {
	w := newWorld(t, 3, Config{Spares: 1})
	w.crash()
	require.False(t, w.plan.Renew)
	w.down(0)
	w.pass(time.Second)
	require.True(t, w.plan.Renew)
	w.crash()
	require.True(t, w.plan.Renew, "the last launch may have crashed before its restore")
	w.save(10)
	w.crash()
	require.False(t, w.plan.Renew)
}

func TestAStopPassesStraysOnToTheNextRun(t *testing.T) {
	for name, c := range map[string]struct {
		before, during func(*world)
		strays         bool
	}{
		"no fault":                     {func(*world) {}, func(*world) {}, false},
		"a node is lost in the stop":   {func(*world) {}, func(w *world) { w.down(0) }, true},
		"one was lost, and no save":    {func(w *world) { w.down(0) }, func(*world) {}, true},
		"one was lost, and then saves": {func(w *world) { w.down(0) }, func(w *world) { w.save(10) }, false},
	} {
		w := newWorld(t, 3, Config{Spares: 1, StopWait: 2 * time.Second})
		c.before(w)
		w.pass(time.Second)
		w.sent = append(w.sent, syscall.SIGINT)
		w.step(nil)
		c.during(w)
		w.pass(time.Minute)
		require.Equal(t, Stopped, w.outcome.Outcome, name)
		require.Equal(t, c.strays, w.LeavesStrays(), name)
	}
}

func TestOnlyALauncherIsEndedOnceTheRanksHaveClosed(t *testing.T) {
	for _, launcher := range []bool{false, true} {
		w := newWorld(t, 2, Config{HangAfter: time.Minute})
		w.pulse.toTheEnd = launcher
		w.save(10)
		w.pass(50 * time.Second)
		w.leave()
		w.pass(50 * time.Second)
		require.Zero(t, w.kills)
		if w.pass(time.Hour); launcher {
			w.wantEnd(GaveUp, "--hang-after")
		} else {
			require.Zero(t, w.kills)
		}
	}
}

func TestCheckpointsThatARollbackLeftAreNoProgress(t *testing.T) {
	w := newWorld(t, 2, Config{})
	w.state.Checkpoints = []*pb.CheckpointInfo{{Id: 1, Step: 10, State: "durable"},
		{Id: 2, Step: 30, State: "durable", PassedOver: true}, {Id: 3, Step: 40, State: "durable", PassedOver: true}, {Id: 4, Step: 10, State: "lost"}}
	for range 1 + maxFailures {
		w.crash()
	}
	w.wantEnd(GaveUp, "in a row")
}

func TestAnExitOf0AfterASignalIsAStop(t *testing.T) {
	for _, watched := range []bool{false, true} {
		w := newWorld(t, 2, Config{Watched: watched})
		w.save(3)
		w.sent = []os.Signal{syscall.SIGTERM}
		w.step(&Exit{})
		w.wantEnd(Stopped, "got a signal")
	}
}

func TestFallingBackFromALostCheckpointTriesTheNext(t *testing.T) {
	w := newWorld(t, 2, Config{FallBack: 1, MaxFailures: 1})
	w.save(100)
	w.save(200)
	w.save(300)
	w.crash() // after progress
	w.state.Checkpoints[2].State = "lost"
	w.crash()
	require.Equal(t, []int64{200}, w.rollbacks)
}

func TestAShortNodeWaitLetsNewAgentsFormTheirCluster(t *testing.T) {
	s := newSupervisor(Config{NodeWait: time.Second}, Shape{Names: []string{"n0"}, Joining: true}, runPrefix+"a", start)
	require.Nil(t, s.Decide(Observation{Now: start.Add(waits.JoinWait / 2)}).Result)
	require.Equal(t, Stopped, s.Decide(Observation{Now: start.Add(2 * waits.JoinWait)}).Result.Outcome)
}

func TestOnlyAHaltSinceTheStartStopsAJobWithNoRanks(t *testing.T) {
	s := newSupervisor(Config{NodeWait: time.Hour}, Shape{}, runPrefix+"a", start)
	told := func(haltUnixMs int64) *Result {
		return s.Decide(Observation{Now: start, Status: &pb.Status{Waiting: "a node", HaltUnixMs: haltUnixMs}}).Result
	}
	require.Nil(t, told(5))
	require.Nil(t, told(0), "a new leader knows of none")
	require.Contains(t, told(6).Reason, "kedge halt")
}

func TestOutputsAreRenewedIfRanksOutliveTheirLauncher(t *testing.T) {
	w := newWorld(t, 2, Config{})
	w.step(&Exit{Failure: "srun was killed"})
	w.state.Run.Connected = 1
	w.pass(time.Second)
	require.True(t, w.plan.Renew)
}

func TestSavingOneStepAgainAndAgainIsNoProgressForEver(t *testing.T) {
	w := newWorld(t, 2, Config{})
	crashAt := func(step int64, times int) {
		for range times {
			w.save(step)
			w.save(step)
			w.crash()
		}
	}
	crashAt(5, nodeFailureFactor*maxFailures)
	crashAt(6, nodeFailureFactor*maxFailures)
	require.Nil(t, w.outcome)
	crashAt(6, 1)
	w.wantEnd(GaveUp, "without getting past step 6")
}

func TestAShortNodeWaitDoesNotHurryTheLastAgentToJoin(t *testing.T) {
	s := newSupervisor(Config{NodeWait: 10 * time.Second}, Shape{Names: []string{"n0", "n1"}, Joining: true}, runPrefix+"a", start)
	one := &pb.Status{Nodes: []*pb.NodeStatus{{Hello: &pb.Hello{Name: "n0"}, Up: true}}}
	require.Nil(t, s.Decide(Observation{Now: start.Add(11 * time.Second)}).Result)
	require.Nil(t, s.Decide(Observation{Now: start.Add(12 * time.Second), Status: one}).Result)
	require.Nil(t, s.Decide(Observation{Now: start.Add(40 * time.Second), Status: one}).Result)
	require.Nil(t, s.Decide(Observation{Now: start.Add(43 * time.Second), Status: one}).Result, "only now is n1 a node that is missing")
	require.Equal(t, Stopped, s.Decide(Observation{Now: start.Add(51 * time.Second), Status: one}).Result.Outcome)
}

func TestNodeWaitBoundsAnHeirsFirstWaitForItsStore(t *testing.T) {
	s := newSupervisor(Config{NodeWait: time.Minute}, Shape{Names: []string{"n0"}, Joining: true}, runPrefix+"a", start)
	status := &pb.Status{Nodes: []*pb.NodeStatus{{Hello: &pb.Hello{Name: "n0"}, Up: true}}, StoreError: "down", Handover: &pb.HandoverStatus{Donors: []string{"z"}}}
	require.Nil(t, s.Decide(Observation{Now: start.Add(time.Minute), Status: status}).Result)
	result := s.Decide(Observation{Now: start.Add(61 * time.Second), Status: status}).Result
	require.NotNil(t, result)
	require.Contains(t, result.Reason, "waited 1m0s for the store")
}

func TestAHaltThatIsHeardOfAfterTheExitIsAStop(t *testing.T) {
	w := newWorld(t, 2, Config{})
	w.save(1)
	w.silent = true
	w.step(&Exit{})
	w.silent, w.state.Run.Stop = false, true
	w.pass(time.Second)
	w.wantEnd(Stopped, "kedge halt")
}

func TestAFinishNeedsItsLastCheckpointDurableAfterARollback(t *testing.T) {
	r := Result{last: &pb.Outcome{Id: 2, Step: 200}, Durable: &pb.CheckpointInfo{Id: 3, Step: 200, Parent: 2}}
	require.NoError(t, r.shortfall(), "a rollback to the last checkpoint itself")
	r.Durable.Parent = 1
	require.ErrorContains(t, r.shortfall(), "taken back")
	r.lastKept = true
	require.NoError(t, r.shortfall())
}

func TestAFinishNearTheDeadlineAwaitsASaveThatHoldsUpNoDrain(t *testing.T) {
	for state, want := range map[string]Outcome{"durable": Finished, "saved": GaveUp} {
		w := newWorld(t, 2, Config{Deadline: start.Add(time.Hour)})
		w.save(10)
		w.state.Checkpoints[0].State = state
		call := &pb.LastCall{Run: w.runID(), Seq: 2}
		w.state.Nodes[0].LastCall = call
		w.step(&Exit{})
		for range 59 {
			w.state.Run.Progress++
			w.pass(time.Minute)
		}
		call.Outcome = &pb.Outcome{Id: 2, Step: 20}
		w.step(nil)
		require.Equal(t, want, w.outcome.Outcome, state)
	}
}

func TestASaveThatStandsStillDoesNotKeepAFinishedJobPastItsDeadline(t *testing.T) {
	w := newWorld(t, 2, Config{Deadline: start.Add(nodeWait / 2)})
	w.state.Nodes[0].LastCall = &pb.LastCall{Run: w.runID(), Seq: 1}
	w.step(&Exit{})
	w.pass(nodeWait / 2)
	w.pass(time.Second)
	w.wantEnd(Stopped, "not saved by the deadline")
}

func TestAJobOnAllNodesWaitsForANewLeaderToHearOfThem(t *testing.T) {
	for _, spares := range []int{0, 2} {
		s := newSupervisor(Config{NodeWait: time.Hour, Spares: spares}, Shape{}, runPrefix+"a", start)
		var nodes []*pb.NodeStatus
		for _, name := range []string{"a", "b", "c", "d"} {
			nodes = append(nodes, &pb.NodeStatus{Hello: &pb.Hello{Name: name}, Up: true})
		}
		d := s.Decide(Observation{Now: start, Status: &pb.Status{Nodes: nodes[:1], Gathering: true}})
		require.NoError(t, d.Err)
		require.Nil(t, d.Launch)
		d = s.Decide(Observation{Now: start.Add(time.Second), Status: &pb.Status{Nodes: nodes}})
		require.NotNil(t, d.Launch)
		require.Len(t, d.Launch.Nodes, len(nodes)-spares)
	}
}
