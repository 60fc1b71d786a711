package supervisor

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/waits"
)

func (w *world) wantSaid(times int, text string) {
	require.Equal(w.t, times, strings.Count(strings.Join(w.log, "\n"), text), "%q in %q", text, w.log)
}

func TestTheLogNamesTheResumedCheckpoint(t *testing.T) {
	w := newWorld(t, 2, Config{})
	w.wantSaid(1, "starts from the beginning")
	w.state.Job, w.state.NowUnixMs = "job", 90_000
	w.save(10)
	w.save(20)
	w.crash()
	w.state.Run.RestoredId = 1
	w.pass(time.Second)
	w.wantSaid(1, "resumed from checkpoint 1 (step 10), taken 1m30s ago; checkpoint 2 (step 20) is newer")
	w.wantSaid(1, "starts from the beginning")
}

func TestTheLogSaysWhenSavingAndDrainingStopAndResume(t *testing.T) {
	w := newWorld(t, 2, Config{})
	for step := range int64(20) { // skips between frequent saves are no news
		w.state.Run.Skipped, w.state.Run.SkipDetail = 1, "no memory"
		w.pass(time.Second)
		w.save(step)
	}
	w.wantSaid(0, "no memory")
	w.state.StoreError = "quota exceeded"
	w.pass(time.Minute)
	w.wantSaid(1, "no checkpoint is being saved: no memory. The newest that is saved is checkpoint 20")
	w.wantSaid(1, "no checkpoint is reaching the store: quota exceeded. None is durable yet")

	w.state.Run.Skipped, w.state.StoreError = 0, ""
	w.pass(time.Minute)
	w.wantSaid(0, "again")
	w.save(20)
	w.state.Checkpoints[20].State = "durable"
	w.state.Drain = &pb.DrainStatus{Id: 22, StillMs: 2 * waits.StillLimit.Milliseconds()}
	w.pass(time.Minute)
	w.wantSaid(1, "saving again: checkpoint 21")
	w.wantSaid(1, "the store works again")
	w.wantSaid(1, "no byte has moved for 2m")
}

func TestAnExitOf0IsNotAlwaysAFinish(t *testing.T) {
	for reason, status := range map[string]*pb.Status{
		"without kedge_close": {Run: &pb.RunStatus{Failed: true, LastId: 1}},
		"refused: restore":    {Run: &pb.RunStatus{Skipped: 1, SkipDetail: "restore first"}, Totals: &pb.Totals{Skips: map[string]uint64{"unrestored": 1}}},
	} {
		w := newWorld(t, 2, Config{})
		proto.Merge(w.state, status)
		w.step(&Exit{})
		w.wantEnd(GaveUp, reason)
		require.Equal(t, 1, w.outcome.Launches)
	}
}

func TestAFinalExitStatusIsNotRetried(t *testing.T) {
	w := newWorld(t, 3, Config{NoRetry: []int{1}, Spares: 1})
	w.step(&Exit{Failure: "model ended with exit status 1", Code: 1})
	w.down(0) // so the status was only an echo of that
	w.pass(time.Second)
	w.wantOn("n2 n1")
	w.crash()
	w.wantEnd(GaveUp, "not to be retried")
	require.Equal(t, 2, w.launches)
}

func TestFallingBackGoesFurtherEachTime(t *testing.T) {
	w := newWorld(t, 2, Config{FallBack: 2, MaxFailures: 1})
	loop := func() {
		w.crash() // after progress
		w.crash()
	}
	for step := range int64(5) {
		w.save(10 * step)
	}
	loop()
	w.save(40) // and fails at the same place
	loop()
	w.save(50) // this got past it, so the next loop is another fault
	loop()
	w.crash()
	require.Equal(t, []int64{30, 20, 20, 10}, w.rollbacks)
	w.crash()
	w.wantEnd(GaveUp, "without getting past step 10")
}

func TestTheDeadlineLeavesTimeForThePins(t *testing.T) {
	end := start.Add(12 * time.Hour)
	w := newWorld(t, 2, Config{Deadline: end, HangAfter: 24 * time.Hour})
	w.state.Drain = &pb.DrainStatus{LastTookMs: time.Hour.Milliseconds()}
	for step := range int64(3) {
		w.save(step)
		w.state.Checkpoints[step].Pinned = true
	}
	w.state.Checkpoints[0].State = "durable"
	for w.halts == 0 {
		w.pass(10 * time.Second)
	}
	require.InDelta(t, 3*1.5*time.Hour.Seconds(), end.Sub(w.clock).Seconds(), 2*waits.MaxMargin.Seconds())
	w.wantSaid(1, "2 pins to drain first")
}

func TestTheDeadlineLeavesTimeForWhatTheStoreIsOwed(t *testing.T) {
	end := start.Add(12 * time.Hour)
	w := newWorld(t, 2, Config{Deadline: end, HangAfter: 24 * time.Hour})
	w.state.Drain = &pb.DrainStatus{LastTookMs: time.Hour.Milliseconds()}
	for step := range int64(3) {
		w.save(step)
	}
	w.state.Checkpoints[0].Owed = true
	for w.halts == 0 {
		w.pass(10 * time.Second)
	}
	require.InDelta(t, 2*1.5*time.Hour.Seconds(), end.Sub(w.clock).Seconds(), 2*waits.MaxMargin.Seconds())
}

func TestOneStalledDrainDoesNotCountForAllThatWait(t *testing.T) {
	s := stopper{started: start, deadline: start.Add(12 * time.Hour), workLeft: workLeft{owed: 5, pins: 3}}
	s.measure(&pb.DrainStatus{LastTookMs: time.Hour.Milliseconds(), LastStallMs: (59 * time.Minute).Milliseconds()})
	require.Equal(t, (time.Hour+8*time.Minute)*3/2+s.margin()/2, s.drainLead())
}

func TestAMissedPinOfAnyAllocationIsInTheLogAndTheExitStatus(t *testing.T) {
	w := newWorld(t, 2, Config{})
	w.state.MissedPins = []*pb.MissedPin{{RunId: "earlier", Step: 26, Detail: "a pin was missed"}}
	w.pass(time.Second)
	w.step(&Exit{})
	w.wantSaid(1, "step 26: a pin was missed")
	w.wantEnd(Finished, "it missed 1 pin")
	require.ErrorContains(t, w.outcome.shortfall(), "steps [26]")
}

func TestAFinishNeedsWordThatTheLastCheckpointWasSaved(t *testing.T) {
	call := func(w *world, node int, outcome *pb.Outcome) {
		w.state.Nodes[node].LastCall = &pb.LastCall{Run: w.runID(), Seq: 2, Outcome: outcome}
	}
	skip, saved := &pb.Outcome{Skip: &pb.Skip{Detail: "no memory"}}, &pb.Outcome{Id: 2, Step: 20}
	for reason, then := range map[string]func(*world){
		"skipped: no memory": func(w *world) { call(w, 0, skip) },
		"was skipped":        func(w *world) { call(w, 0, skip); w.state.Run, w.state.Epoch = nil, 2 },
		"is not saved yet":   func(w *world) { call(w, 0, nil); w.down(1) },
		"no agent can say":   func(w *world) { w.restart(0); w.restart(1) },
		"whether its last":   func(w *world) { w.silent = true },
	} {
		w := newWorld(t, 2, Config{})
		w.save(10)
		w.state.Run.OpenAttempts = 1
		w.step(&Exit{})
		w.state.Run.OpenAttempts = 0
		then(w)
		w.pass(2 * nodeWait)
		w.wantEnd(GaveUp, reason)
	}

	// One node's word is enough, however long the save takes.
	w := newWorld(t, 2, Config{})
	call(w, 0, nil)
	call(w, 1, nil)
	w.step(&Exit{})
	for range 60 {
		w.state.Run.Progress++
		w.pass(time.Minute)
	}
	call(w, 0, saved)
	w.down(1)
	w.pass(time.Minute)
	w.wantEnd(Finished, "finished")
	require.ErrorContains(t, w.outcome.shortfall(), "was lost before it reached the store")
	w.outcome.Durable = &pb.CheckpointInfo{Id: 2}
	require.NoError(t, w.outcome.shortfall())
}

func TestTheSkipsOfAnEarlierLaunchAreNotHeldAgainstTheLast(t *testing.T) {
	w := newWorld(t, 2, Config{})
	first := w.runID()
	w.crash()
	w.state.Nodes[0].LastCall = &pb.LastCall{Run: first, Seq: 1, Outcome: &pb.Outcome{Skip: &pb.Skip{}}}
	w.step(&Exit{})
	w.wantEnd(Finished, "finished")
}

func TestAFencedRunIsRelaunchedUnlessARivalHasTheJob(t *testing.T) {
	w := newWorld(t, 2, Config{})
	w.state.FencedRuns = []string{w.runID()}
	w.pass(time.Minute)
	require.Zero(t, w.kills, "it may be rolling itself back")
	w.state.Run = &pb.RunStatus{}
	w.pass(time.Second)
	require.Equal(t, 2, w.launches)
	w.state.FencedRuns, w.state.Run = []string{w.runID()}, &pb.RunStatus{Id: runPrefix + "b-1"}
	w.pass(time.Second)
	w.wantEnd(GaveUp, "taken over")
	require.Equal(t, 2, w.kills)
}

func TestABlowUpIsSaidOnceAndFallenBackPast(t *testing.T) {
	w := newWorld(t, 2, Config{FallBack: 1, MaxFailures: 1})
	for step := range int64(5) {
		if w.save(10 * step); step >= 2 {
			w.state.Checkpoints[step].BlowUps = []*pb.BlowUp{{Id: 3, Step: 20, Clean: 2, CleanStep: 10, Regions: []string{"salt"}}}
		}
	}
	w.crash() // after progress
	w.crash()
	require.Equal(t, []int64{10}, w.rollbacks)
	w.wantSaid(1, "salt")
}

func TestASickDiskIsNamedOnceAndItsSpareGoesLast(t *testing.T) {
	w := newWorld(t, 4, Config{Spares: 3})
	w.state.Nodes[1].DiskTrouble = "a write has hung for 10s"
	w.pass(time.Minute)
	w.down(0)
	w.pass(time.Second)
	w.wantOn("n2")
	w.state.Nodes[1].DiskTrouble = ""
	w.pass(time.Minute)
	w.wantSaid(1, "without the disk of n1: a write has hung")
	w.wantSaid(1, "the disk of n1 works again")
}

func TestACrashIsFinalOnlyOnceEveryNodeHasSpoken(t *testing.T) {
	for _, c := range []Config{{NoRetry: []int{1}, Spares: 1}, {MaxFailures: 1, Spares: 1}} {
		w := newWorld(t, 3, c)
		w.state.UnheardMs = 2000
		w.crash()
		w.down(0)
		w.state.UnheardMs = 0
		w.pass(time.Second)
		w.wantOn("n2 n1")
	}
}
