package supervisor

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/health/healthtest"
	"halyard.example/kedge/internal/format/pb"
)

// newHolder is a world whose job is with the allocation "a", and has saved once.
func newHolder(t *testing.T, c Config) *world {
	c.HangAfter = 100 * time.Hour
	w := newWorld(t, 4, c)
	w.layout.Allocation, w.state.Allocation, w.state.Epoch, w.state.Job = "a", "a", 1, "model"
	w.save(1)
	return w
}

func knock(w *world) {
	w.state.Successors = []*pb.Successor{{Allocation: "b", Ready: true}}
	w.step(nil)
}

// obey has the job save and exit.
func obey(w *world) {
	w.save(int64(len(w.state.Checkpoints) + 1))
	w.step(&Exit{})
	w.pass(time.Second)
}

// cede gives the job to "b", and returns what gives it back.
func cede(w *world) (undo func()) {
	own := w.state
	w.state = &pb.Status{Allocation: "b", Epoch: 2, Handover: &pb.HandoverStatus{Donors: []string{"a"}}, Run: &pb.RunStatus{Id: runPrefix + "b-1"}}
	w.step(nil)
	return func() {
		own.Epoch, own.Successors, own.Run = 3, nil, w.state.Run
		w.state = own
		w.pass(time.Second)
	}
}

func signal(w *world, signals ...os.Signal) {
	w.sent = signals
	w.pass(time.Second)
}

func TestWhatFollowsAnOffer(t *testing.T) {
	for name, c := range map[string]struct {
		then     func(w *world)
		launches int
		end      string // empty if it goes on
		drains   bool
	}{
		"the heir resumes": {func(w *world) { cede(w); w.state.Handover = nil }, 1, "handed over: the job goes on in b", false},
		"the heir is slow": {func(w *world) { cede(w); w.state.Handover.Secured = true; w.pass(time.Hour) }, 1, "", false},
		"no answer":        {func(w *world) { w.state.Successors = nil; w.pass(nodeWait / 2) }, 1, "", false},
		"a refusal":        {func(w *world) { w.handedOver = &Exit{Failure: "no store"} }, 2, "", false},
		"the heir dies":    {func(w *world) { cede(w)() }, 2, "", false},
		"all is silent":    {func(w *world) { w.silent = true; w.pass(2 * nodeWait) }, 1, "no leader has answered", false},
		"the deadline":     {func(w *world) { cede(w); w.state.Handover.Secured = true; w.pass(12 * time.Hour) }, 1, "handed over", false},
		"one signal":       {func(w *world) { cede(w); signal(w, syscall.SIGTERM) }, 1, "", false},
		"two signals":      {func(w *world) { cede(w); signal(w, syscall.SIGTERM, syscall.SIGTERM) }, 1, "", false},
		"two signals, and the heir has all": {func(w *world) {
			cede(w)
			signal(w, syscall.SIGTERM, syscall.SIGTERM)
			w.state.Handover.Secured = true
		}, 1, "handed over", false},
		"a signal, and a refusal": {func(w *world) {
			signal(w, syscall.SIGTERM)
			w.handedOver = &Exit{Failure: "no store"}
		}, 1, "got a signal", true},
		"the heir is halted, and needs no donor": {func(w *world) {
			cede(w)
			w.state.HaltUnixMs, w.state.Handover = 1, nil
		}, 1, "was halted in b", false},
		"the heir is halted": {func(w *world) {
			undo := cede(w)
			w.state.HaltUnixMs = 1
			w.step(nil)
			undo()
		}, 1, "kedge halt", true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newHolder(t, Config{Deadline: start.Add(12 * time.Hour)})
			knock(w)
			w.pass(time.Minute)
			require.Equal(t, []int{1, 0}, []int{w.halts, w.offers}, "it waits for its model")
			obey(w)
			c.then(w)
			w.pass(time.Minute)
			require.Equal(t, []int{1, 1, c.launches}, []int{w.halts, w.offers, w.launches}, w.log)
			if c.end == "" {
				require.Nil(t, w.outcome, w.log)
				return
			}
			w.wantEnd(Stopped, "")
			require.Contains(t, w.outcome.String(), c.end)
			require.Equal(t, c.drains, !w.outcome.Place.IsElsewhere())
			require.Equal(t, name == "all is silent", w.outcome.wantsAnother())
		})
	}
}

func TestAJobIsRecalledFromAnHeirWhoseLauncherIsSilent(t *testing.T) {
	for _, offered := range []bool{true, false} {
		w := newHolder(t, Config{})
		if offered {
			knock(w)
			obey(w)
		}
		undo := cede(w)
		w.state.Settings, w.state.Handover.UnattendedMs = &pb.Settings{RestoreWaitMs: 30_000}, 38_000
		w.pass(time.Minute)
		require.Empty(t, w.recalls)
		w.state.Handover.UnattendedMs++
		w.pass(time.Minute)
		if !offered {
			require.Empty(t, w.recalls)
			continue
		}
		require.Contains(t, w.recalls, "b to a")
		require.Equal(t, 1, w.launches, "only a later epoch shows that the job is back")
		undo()
		require.Equal(t, 2, w.launches)
	}
}

func TestWhatKeepsAJobFromBeingOffered(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(w *world)
		end       string // empty if it is relaunched
	}{
		"the heir has gone": {func(w *world) { w.state.Successors = nil }, ""},
		"the store is down": {func(w *world) { w.state.StoreError = "down" }, ""},
		"a signal":          {func(w *world) { signal(w, syscall.SIGTERM) }, "got a signal"},
		"a halt":            {func(w *world) { w.state.HaltUnixMs = 1 }, "kedge halt"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newHolder(t, Config{})
			knock(w)
			c.meanwhile(w)
			obey(w)
			require.Zero(t, w.offers, w.log)
			if c.end == "" {
				w.wantOn("n0 n1 n2 n3")
				obey(w)
				w.wantEnd(Finished, "")
			} else {
				w.wantEnd(Stopped, c.end)
				require.False(t, w.outcome.wantsAnother())
			}
		})
	}
}

func TestNoJobIsOfferedWhileARankIsLeft(t *testing.T) {
	w := newHolder(t, Config{})
	knock(w)
	w.step(&Exit{Failure: "srun was killed", Code: -1})
	w.state.Run.Connected = 1
	w.pass(time.Minute)
	require.Zero(t, w.offers, w.log)
	w.state.Run.Connected = 0
	w.step(nil)
	require.Equal(t, 1, w.offers, w.log)
}

func TestAJobGetsOnBetweenTwoOffers(t *testing.T) {
	w := newHolder(t, Config{})
	knock(w)
	obey(w)
	w.handedOver = &Exit{Failure: "no"}
	w.pass(time.Hour)
	require.Equal(t, 1, w.halts)
	w.save(9)
	obey(w)
	require.Equal(t, 2, w.offers, w.log)
}

func TestAJobIsTakenBackOnlyOnceSlurmHasEndedTheHeir(t *testing.T) {
	w := newHolder(t, Config{})
	knock(w)
	obey(w)
	back := w.state
	cede(w)
	back.Epoch, back.Successors = 3, nil
	for _, runs := range []bool{true, true, false} {
		w.clock = w.clock.Add(time.Minute)
		d := w.Decide(Observation{Now: w.clock, Status: back, HeirsFate: map[bool]HeirsFate{true: HeirMayRun}[runs]})
		require.True(t, d.Dismiss)
		require.Equal(t, runs, d.Launch == nil)
		require.True(t, runs || d.Launch.Renew, "a watched job's outputs are fenced too")
	}
}

func TestAJobWithTooFewNodesIsHandedOver(t *testing.T) {
	w := newHolder(t, Config{})
	w.down(1)
	w.pass(time.Minute)
	knock(w)
	require.Equal(t, 1, w.offers, w.log)
}

func TestAWatchedJobIsOfferedAfterItsNextSet(t *testing.T) {
	w := newHolder(t, Config{Watched: true})
	knock(w)
	w.pass(time.Minute)
	require.Zero(t, w.kills+w.offers)
	w.save(2)
	w.step(nil)
	require.Equal(t, []int{1, 1}, []int{w.kills, w.offers}, w.log)
}

func TestAModelIsEndedWhenItsJobIsTakenBack(t *testing.T) {
	w := newHolder(t, Config{})
	cede(w)
	require.Nil(t, w.plan)
	require.Nil(t, w.outcome)
}

func TestAnHeirWithoutTheStoreRunsNoModel(t *testing.T) {
	t.Run("it fails", func(t *testing.T) { anHeirLosesItsStore(t, "down", 0) })
	t.Run("it hangs", func(t *testing.T) { anHeirLosesItsStore(t, "", 2000) })
}

func anHeirLosesItsStore(t *testing.T, failure string, silentMs int64) {
	w := newHolder(t, Config{})
	w.state.Settings, w.state.StoreError, w.state.StoreSilentMs = &pb.Settings{RestoreWaitMs: 30_000}, failure, silentMs
	w.pass(time.Minute)
	w.state.Handover = &pb.HandoverStatus{Donors: []string{"z"}}
	w.pass(25 * time.Second)
	require.Zero(t, w.kills)
	w.pass(time.Minute)
	require.Nil(t, w.plan)
	w.state.StoreError, w.state.StoreSilentMs = "", 0
	w.step(nil)
	w.wantOn("n0 n1 n2 n3")
}

func TestAnHeirThatCannotBeginGivesTheJobBack(t *testing.T) {
	w := newWorld(t, 4, Config{MaxFailures: 1})
	w.state.Handover = &pb.HandoverStatus{Donors: []string{"a"}, Nodes: 4}
	w.crash()
	require.Nil(t, w.outcome, "the leader has yet to agree")
	w.state.Handover.GivenBack = true
	w.step(nil)
	w.wantEnd(GaveUp, "goes back to a")
	require.True(t, w.outcome.Place.IsElsewhere())
}

func TestAnHeirWhoseDonorsHaveLeftFirstDrains(t *testing.T) {
	w := newWorld(t, 4, Config{MaxFailures: 1})
	w.state.Handover = &pb.HandoverStatus{Donors: []string{"a"}, Nodes: 4}
	w.crash()
	w.state.Handover = nil
	w.step(nil)
	w.wantEnd(GaveUp, "")
	require.False(t, w.outcome.Place.IsElsewhere())
}

func TestAChainAsksOnceAndStillDrainsInTime(t *testing.T) {
	stopsAt := map[bool]time.Time{}
	for _, chain := range []bool{false, true} {
		w := newHolder(t, Config{Deadline: start.Add(10 * time.Hour), Chain: chain})
		w.state.Drain = &pb.DrainStatus{LastTookMs: (20 * time.Minute).Milliseconds()}
		for w.halts == 0 {
			w.pass(time.Minute)
		}
		if stopsAt[chain] = w.clock; chain {
			require.Len(t, w.summons, 1)
			require.WithinDuration(t, w.clock.Add(-time.Hour), w.summons[0], time.Minute)
		}
		obey(w)
		require.True(t, w.outcome.wantsAnother() && !w.outcome.Place.IsElsewhere())
	}
	require.Equal(t, stopsAt[false], stopsAt[true])
}

func TestOnTheSameNodesAJobComputesToTheEnd(t *testing.T) {
	for name, c := range map[string]struct {
		change func(w *world)
		early  bool
	}{
		"plain":      {func(*world) {}, false},
		"one pin":    {func(w *world) { w.state.Checkpoints[0].Pinned = true }, false},
		"a backlog":  {func(w *world) { w.state.Checkpoints[0].Pinned, w.state.Checkpoints[1].Owed = true, true }, true},
		"one domain": {func(w *world) { w.state.Nodes[2].Hello.Domain, w.state.Nodes[3].Hello.Domain = "r0", "r0" }, true},
	} {
		w := newHolder(t, Config{Deadline: start.Add(10 * time.Hour), SameNodes: true})
		w.save(2)
		w.state.Drain = &pb.DrainStatus{LastTookMs: (20 * time.Minute).Milliseconds()}
		c.change(w)
		w.pass(10*time.Hour - 3*time.Minute)
		require.Equal(t, c.early, w.halts > 0, name)
		w.pass(time.Minute)
		require.Equal(t, 1, w.halts, name)
	}
}

func TestACheckpointThatWasLeftOnOtherNodesIsMissed(t *testing.T) {
	durable := &pb.CheckpointInfo{Id: 1, Step: 100, State: "durable"}
	for want, checkpoints := range map[string][]*pb.CheckpointInfo{
		"": {durable, {Id: 2, State: "saved", BundlesShort: 1}},
		"gone: n1. The work since checkpoint 1 (step 100) is lost": {durable, {Id: 2, State: "saved", BundlesUnreachable: 1}},
		"No other checkpoint can be reached":                       nil,
	} {
		s := New(Config{Left: &pb.Left{Id: 2, Step: 200, Nodes: []string{"n0", "n1"}}}, Shape{}, "a", false, start)
		status := healthtest.Marked(&pb.Status{Job: "model", Checkpoints: checkpoints, Nodes: []*pb.NodeStatus{{Hello: &pb.Hello{Name: "n0"}, Up: true}}})
		said := ""
		for _, e := range s.Decide(Observation{Now: start, Status: status}).Events {
			said += e.Text
		}
		require.Contains(t, said, want)
		require.Equal(t, want != "", strings.Contains(said, "checkpoint 2 (step 200) was left"))
	}
}

func TestDisklessNodesCannotKeepACheckpoint(t *testing.T) {
	status := &pb.Status{Nodes: []*pb.NodeStatus{{Hello: &pb.Hello{Name: "n0", Diskless: true}, Up: true}}}
	d := New(Config{SameNodes: true}, Shape{}, "a", false, start).Decide(Observation{Now: start, Status: status})
	require.ErrorContains(t, d.Err, "n0 is --diskless")
	require.Nil(t, d.Launch)
}

func TestAHaltCountsFromTheStartOfALaunchersOwnAgents(t *testing.T) {
	d := New(Config{}, Shape{Allocation: "b"}, "b", false, start).Decide(Observation{Now: start, Status: &pb.Status{Allocation: "b", HaltUnixMs: 1}})
	require.NotNil(t, d.Result)
	require.Equal(t, HaltReason, d.Result.Reason)
}
