package supervisor

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"halyard.example/kedge/internal/control/health/healthtest"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/waits"
)

// world plays the cluster and the job for a supervisor, on a clock of its own.
type world struct {
	*supervisor
	t       require.TestingT
	clock   time.Time
	state   *pb.Status
	silent  bool          // the leader does not answer
	asleep  time.Duration // for the next observation
	sent    []os.Signal
	plan    *Plan // of the job that runs
	outcome *Result
	kills   int
	halts   int
	forgone []string
	staged  []string
	log     []string

	rollbacks  []int64 // the steps gone back to
	rolledBack *Exit

	noSteps string // why Slurm can start none
	probed  *Exit

	offers     int
	recalls    []string
	handedOver *Exit
	summons    []time.Time
	nextStart  time.Time

	tape []frame
}

const maxFailures, nodeWait, stopWait = 3, 10 * time.Minute, 10 * time.Minute

// missedFor is how long the leader takes over a verdict, unless a test gives one.
const missedFor = 300 * time.Millisecond

var start = time.Unix(1e9, 0)

// newWorld has racks of two nodes, and has launched the job.
func newWorld(t require.TestingT, nodes int, c Config) *world { return newWorldOf(t, nodes, 0, c) }

func newWorldOf(t require.TestingT, nodes, ranks int, c Config) *world {
	c.Program, c.MaxFailures, c.NodeWait, c.StopWait = "true", cmp.Or(c.MaxFailures, maxFailures), cmp.Or(c.NodeWait, nodeWait), cmp.Or(c.StopWait, stopWait)
	w := &world{supervisor: newSupervisor(c, Shape{Ranks: ranks}, runPrefix+"a", start), t: t, clock: start, state: &pb.Status{Leader: "n3"}}
	for i := range nodes {
		hello := &pb.Hello{Name: fmt.Sprint("n", i), Domain: fmt.Sprint("r", i/2), Incarnation: 1}
		w.state.Nodes = append(w.state.Nodes, &pb.NodeStatus{Hello: hello, Up: true})
	}
	w.step(nil)
	return w
}

func (w *world) step(e *Exit) {
	if w.outcome != nil {
		return
	}
	if e != nil {
		w.leave()
	}
	o := Observation{Now: w.clock, Exit: e, Signals: w.sent, RolledBack: w.rolledBack, Probed: w.probed, HandedOver: w.handedOver, NextStart: w.nextStart}
	w.rolledBack, w.probed, w.handedOver = nil, nil, nil
	o.Asleep, w.asleep = w.asleep, 0
	if !w.silent {
		o.Status = proto.CloneOf(healthtest.Marked(w.state))
		for _, n := range o.Status.Nodes {
			if !n.Up && n.DownForMs < missedFor.Milliseconds() {
				n.Verdict = pb.NodeStatus_MISSED
			} else if !n.Up && n.SickDomain && n.DownForMs < 30_000 {
				n.Verdict = pb.NodeStatus_AWAITED
			}
		}
	}
	d := decideOnTape(w, o)
	require.NoError(w.t, d.Err)
	for _, e := range d.Events {
		w.log = append(w.log, e.Text)
	}
	for _, c := range d.Commands {
		switch c.Verb {
		case pb.Command_HALT:
			w.halts++
			w.state.Run.Stop = true
		case pb.Command_HAND_OVER:
			w.recalls = append(w.recalls, c.From+" to "+c.To)
		case pb.Command_ABANDON:
			w.state.Run.Newer.Abandoned = true
		case pb.Command_GIVE_UP:
			w.forgone = c.AssumeDead
		default:
			for _, stage := range c.Stages {
				w.staged = append(w.staged, stage.Node+":"+ranks.String(stage.Ranks))
			}
		}
	}
	if d.Rollback != nil {
		require.True(w.t, d.Rollback.PinNewer)
		all := w.state.Checkpoints
		step := all[d.Rollback.Id-1].Step
		w.state.Checkpoints = append(all, &pb.CheckpointInfo{Id: uint64(len(all) + 1), Step: step, State: "saved"})
		w.rollbacks, w.rolledBack = append(w.rollbacks, step), &Exit{}
	}
	if d.Probe != nil {
		w.probed = &Exit{Failure: w.noSteps}
	}
	if d.Kill {
		w.kills++
		w.leave()
	}
	if d.Summon {
		w.summons = append(w.summons, w.clock)
	}
	if d.HandOver != nil {
		require.Nil(w.t, w.plan, "handed a running job over")
		w.offers++
	}
	if w.outcome = d.Result; d.Launch != nil {
		require.Nil(w.t, w.plan, "launched over a running job")
		w.plan, w.state.Run = d.Launch, &pb.RunStatus{Id: d.Launch.Run, Connected: 1}
		for _, hello := range d.Launch.Nodes {
			n := facts.ByName(w.state)[hello.Name]
			require.True(w.t, n.Up, "launched on a node that is down")
			n.Connected, n.IdleMs = 1, 0
		}
	}
}

func (w *world) leave() {
	w.plan, w.state.Run.Connected = nil, 0
	for _, n := range w.state.Nodes {
		n.Connected, n.Died, n.Late = 0, 0, 0
	}
}

// pass lets time go by with no call from the job.
func (w *world) pass(d time.Duration) {
	tick := max(d/100, 50*time.Millisecond)
	for range d / tick {
		w.clock = w.clock.Add(tick)
		for _, n := range w.state.Nodes {
			n.IdleMs += tick.Milliseconds()
			if !n.Up {
				n.DownForMs += tick.Milliseconds()
			}
		}
		w.step(nil)
	}
}

func (w *world) save(step int64) {
	id := facts.LastSaved(w.state).GetId() + 1
	w.state.Checkpoints = append(w.state.Checkpoints, &pb.CheckpointInfo{Id: id, Step: step, State: "saved"})
	w.state.Run.LastId = id
	for _, n := range w.state.Nodes {
		n.IdleMs = 0
	}
	w.step(nil)
}

func (w *world) down(node int) { w.state.Nodes[node].Up = false }

func (w *world) restart(node int) {
	n := w.state.Nodes[node]
	n.Up, n.DownForMs = true, 0
	n.Hello.Incarnation++
}

func (w *world) crash() {
	w.step(&Exit{Failure: "model ended with exit status 1", Code: 1})
	w.pass(time.Second)
}

func (w *world) wantOn(nodes string) {
	require.NotNil(w.t, w.plan, "no job runs: %q", w.log)
	require.Equal(w.t, nodes, strings.Join(w.layout.slots, " "), w.log)
}

func (w *world) wantEnd(outcome Outcome, reason string) {
	require.NotNil(w.t, w.outcome, "not over: %q", w.log)
	require.Equal(w.t, outcome, w.outcome.Outcome, w.log)
	require.Contains(w.t, w.outcome.Reason, reason)
}

func TestASpareTakesOnlyTheDeadNodesRanks(t *testing.T) {
	w := newWorldOf(t, 6, 7, Config{Spares: 3})
	w.wantOn("n0 n1 n2")
	first := w.plan.Run
	w.save(1)
	w.down(2)
	w.pass(time.Second)
	w.wantOn("n0 n1 n3") // the spare in its rack
	require.Equal(t, []string{"n3:5-6"}, w.staged)
	require.NotEqual(t, first, w.plan.Run)
}

// A node that dies before the store log has it is unknown to the next epoch.
func TestANodeThatNoLeaderListsIsLost(t *testing.T) {
	w := newWorld(t, 4, Config{Spares: 1})
	w.wantOn("n0 n1 n2")
	w.state.Nodes = slices.Delete(w.state.Nodes, 2, 3)
	w.step(&Exit{Failure: "killed", Code: -1})
	w.pass(time.Minute)
	w.wantOn("n0 n1 n3")
}

func TestANodeThatANewLeaderHasYetToListIsNotLost(t *testing.T) {
	w := newWorld(t, 4, Config{Spares: 1})
	w.state.Nodes, w.state.Regrouping = slices.Delete(w.state.Nodes, 2, 3), true
	w.pass(time.Minute)
	require.Zero(t, w.kills, w.log)
	w.state.Regrouping = false
	w.pass(time.Second)
	w.wantOn("n0 n1 n3")
}

func TestNodesGetTimeToWakeWithASuspendedJob(t *testing.T) {
	w := newWorld(t, 4, Config{Spares: 1})
	w.down(0)
	w.asleep, w.state.Nodes[0].DownForMs = time.Hour, time.Hour.Milliseconds()
	w.pass(waits.WakeWait / 2)
	require.Zero(t, w.kills, w.log)
	w.pass(waits.WakeWait)
	w.wantOn("n3 n1 n2")
}

func TestANodeLostBetweenLaunchesIsNamedOnce(t *testing.T) {
	w := newWorld(t, 4, Config{Spares: 1})
	w.down(0)
	w.down(1)
	w.pass(time.Second)
	w.restart(2)
	w.pass(time.Second)
	w.restart(1)
	w.pass(time.Second)
	require.NotNil(t, w.plan)
	losses := slices.DeleteFunc(w.log, func(line string) bool { return !strings.HasPrefix(line, "lost") })
	require.Equal(t, []string{"lost n0, n1", "lost n2"}, losses)
}

func TestAFailureThatComesBeforeItsNodeIsDownIsNoCrash(t *testing.T) {
	w := newWorld(t, 4, Config{Spares: 2, MaxFailures: 1})
	w.step(&Exit{Failure: "killed", Code: -1})
	w.pass(200 * time.Millisecond)
	w.down(0)
	w.pass(time.Second)
	w.wantOn("n2 n1")
}

func TestANewLeaderDoesNotCostAHealthyJob(t *testing.T) {
	w := newWorld(t, 4, Config{Spares: 1})
	w.silent = true
	w.pass(time.Hour)
	w.silent, w.state.Leader = false, "n0"
	w.down(1)
	w.down(3)
	w.state.Nodes[1].Verdict = pb.NodeStatus_MISSED
	w.pass(time.Minute)
	w.state.Nodes[1].Up = true
	w.pass(time.Minute)
	require.Zero(t, w.kills, w.log)
}

func TestOnlyAJobThatRunsWaitsForANodeThatIsLikelyToReturn(t *testing.T) {
	w := newWorld(t, 4, Config{Spares: 1})
	w.down(0)
	w.state.Nodes[0].Verdict = pb.NodeStatus_AWAITED
	w.pass(time.Minute)
	require.Zero(t, w.kills, w.log)
	w.crash()
	w.wantOn("n3 n1 n2")
}

func TestAfterTheLeadersDeathOnlyItsRanksMove(t *testing.T) {
	w := newWorld(t, 7, Config{Spares: 3})
	w.state.Leader = "n4"
	for node := range 4 {
		w.down(node)
		w.state.Nodes[node].Verdict = pb.NodeStatus_MISSED
	}
	w.state.Nodes[3].Verdict = pb.NodeStatus_LOST
	w.pass(time.Second)
	for node := range 3 {
		w.state.Nodes[node].Up = true
	}
	w.step(nil)
	w.wantOn("n0 n1 n2 n4")
}

func TestWithNoSpareItWaitsForTheNode(t *testing.T) {
	w := newWorld(t, 2, Config{})
	w.down(1)
	w.pass(time.Minute)
	require.Nil(t, w.plan)
	require.Contains(t, w.log, "waiting for n1 to return, as no spare is left")
	w.restart(1)
	w.pass(time.Second)
	w.wantOn("n0 n1")

	w.down(0)
	w.pass(nodeWait + time.Minute)
	w.wantEnd(Stopped, "n0 to return")
	require.True(t, w.outcome.wantsAnother())
}

func TestARestartBetweenTwoLooksIsALoss(t *testing.T) {
	w := newWorld(t, 3, Config{Spares: 1})
	w.restart(0)
	w.step(nil)
	require.Equal(t, 1, w.kills)
	w.wantOn("n0 n1")
}

func TestALateNodeIsReplacedAndKeptAsALastResort(t *testing.T) {
	w := newWorld(t, 3, Config{Spares: 1})
	w.state.Nodes[0].Late = 2
	w.pass(time.Second)
	w.wantOn("n0 n1")
	w.state.Nodes[0].Sick = "n0 held up 3 checkpoints in a row"
	w.pass(time.Second)
	w.wantOn("n2 n1")

	w.state.Nodes[1].Sick = "n1 held up 3 checkpoints in a row"
	w.pass(time.Second)
	require.Equal(t, 1, w.kills, "the only spare is no better")
	w.down(1)
	w.pass(time.Second)
	w.wantOn("n2 n0")
}

func TestACrashLoopEnds(t *testing.T) {
	w := newWorld(t, 2, Config{})
	for step := range int64(10) { // each gets further
		w.save(step)
		w.crash()
	}
	for range maxFailures { // each saves only what it restored
		require.Nil(t, w.outcome)
		w.save(9)
		w.crash()
	}
	w.wantEnd(GaveUp, "failed 3 times in a row without getting past step 9")
	require.Contains(t, w.outcome.Reason, "exit status 1")
}

func TestAJobThatKeepsKillingItsNodeEndsToo(t *testing.T) {
	w := newWorld(t, 2, Config{})
	for range nodeFailureFactor * maxFailures {
		require.Nil(t, w.outcome)
		w.restart(0)
		w.pass(time.Second)
	}
	w.pass(time.Second)
	w.wantEnd(GaveUp, "lost n0")
}

func TestTwoSupervisorsDoNotFight(t *testing.T) {
	w := newWorld(t, 2, Config{})
	w.state.Run = &pb.RunStatus{Id: runPrefix + "b-1"}
	w.crash()
	w.wantEnd(GaveUp, "taken over")
}

func TestSilence(t *testing.T) {
	rhythm := func(c Config, step time.Duration) *world {
		w := newWorld(t, 2, c)
		for i := range int64(3) {
			w.pass(step)
			w.save(i)
		}
		require.Zero(t, w.kills, w.log)
		return w
	}
	t.Run("steps of a day are learned", func(t *testing.T) {
		w := rhythm(Config{}, 24*time.Hour)
		w.pass(72 * time.Hour)
		require.Zero(t, w.kills)
		w.pass(48 * time.Hour)
		require.Equal(t, 1, w.kills)
	})
	t.Run("a step that was taken for a hang passes the next time", func(t *testing.T) {
		w := rhythm(Config{}, time.Second)
		w.pass(waits.MinSilence + time.Minute)
		w.pass(3 * waits.MinSilence)
		require.Equal(t, 1, w.kills)
	})
	t.Run("a given limit holds in a drain, but not while ranks wait for Kedge", func(t *testing.T) {
		w := rhythm(Config{HangAfter: 3 * time.Second}, 2*time.Second)
		w.state.Drain, w.state.Run.Waiting = &pb.DrainStatus{Id: 3}, true
		w.pass(time.Hour)
		w.state.Run.Waiting = false
		w.pass(time.Second)
		require.Zero(t, w.kills)
		w.pass(3 * time.Second)
		require.Equal(t, 1, w.kills)
	})
	t.Run("after the death of a rank it takes seconds", func(t *testing.T) {
		w := rhythm(Config{}, time.Second)
		w.state.Nodes[0].Died, w.state.Nodes[0].Connected = 1, 0
		w.pass(waits.MinOrphaned + time.Second)
		require.Equal(t, 1, w.kills)
	})
	t.Run("a death outlasts its agent's report, unless the rank is back or its run is over", func(t *testing.T) {
		for _, c := range []struct {
			then  func(*pb.RunStatus)
			kills int
		}{
			{func(*pb.RunStatus) {}, 1},
			{func(run *pb.RunStatus) { run.Connected = run.Size }, 0},
			{func(run *pb.RunStatus) { run.Id = "the script's next" }, 0},
		} {
			w := rhythm(Config{}, time.Minute)
			w.state.Nodes[0].Died, w.state.Nodes[0].Connected, w.state.Run.Connected, w.state.Run.Size = 1, 0, 1, 2
			w.pass(10 * time.Second)
			w.state.Nodes[0].Died = 0
			c.then(w.state.Run)
			w.pass(3 * time.Minute)
			require.Equal(t, c.kills, w.kills)
		}
	})
	t.Run("a script may go on after its ranks", func(t *testing.T) {
		w := rhythm(Config{HangAfter: time.Minute}, time.Second)
		for _, n := range w.state.Nodes {
			n.Died, n.Connected = 1, 0
		}
		w.pass(time.Hour)
		require.Zero(t, w.kills)
	})
}

func TestTheEndWaitsForTheLastSave(t *testing.T) {
	w := newWorld(t, 2, Config{})
	w.state.Run.OpenAttempts = 1
	w.step(&Exit{})
	w.pass(time.Minute)
	require.Nil(t, w.outcome)
	w.state.Run.OpenAttempts = 0
	w.save(1)
	w.wantEnd(Finished, "finished")
}

func TestStops(t *testing.T) {
	signalled := func(s os.Signal) *world {
		w := newWorld(t, 3, Config{Spares: 1})
		w.save(1)
		w.sent = []os.Signal{s}
		w.pass(time.Second)
		require.Equal(t, 1, w.halts)
		return w
	}
	for s, requeue := range map[os.Signal]bool{syscall.SIGTERM: false, syscall.SIGUSR1: true, syscall.SIGXCPU: true} {
		w := signalled(s)
		w.save(2)
		w.step(&Exit{})
		w.wantEnd(Stopped, "signal")
		require.Equal(t, requeue, w.outcome.wantsAnother())
		require.Zero(t, w.kills)
	}
	for name, then := range map[string]func(*world){
		"a second signal":      func(w *world) { w.sent = append(w.sent, syscall.SIGINT) },
		"a lost node":          func(w *world) { w.down(0) },
		"a script's next save": func(w *world) { w.state.Run.Id = "command-2"; w.save(2) },
		"a crash":              (*world).crash,
		"no answer":            func(w *world) { w.pass(stopWait) },
		"advice never read":    func(w *world) { w.state.Run.SavesSinceStop = 3; w.pass(waits.IgnoredFor) },
	} {
		t.Run(name, func(t *testing.T) {
			w := signalled(syscall.SIGINT)
			w.t = t
			then(w)
			w.pass(time.Second)
			w.wantEnd(Stopped, "signal")
			require.Equal(t, 1, w.launches)
		})
	}
	t.Run("a wait for the last drain outlasts --stop-wait", func(t *testing.T) {
		w := signalled(syscall.SIGTERM)
		w.state.Run.Waiting = true
		w.pass(2000 * time.Second)
		require.Zero(t, w.kills)
	})
	t.Run("only saves that were called after the advice show that it is ignored", func(t *testing.T) {
		for _, underWay := range []uint32{4, 0} { // with none, the advice is late
			w := newWorld(t, 2, Config{})
			w.state.Run.OpenAttempts, w.sent = underWay, []os.Signal{syscall.SIGTERM}
			w.pass(waits.IgnoredFor + time.Second)
			for step, since := range []uint32{0, 0, 0, 1, 2} {
				w.state.Run.SavesSinceStop = since
				w.save(int64(step))
			}
			require.Zero(t, w.kills, w.log)
			w.state.Run.SavesSinceStop++
			w.save(5)
			require.Equal(t, 1, w.kills)
		}
	})
	t.Run("kedge halt, first seen after the exit", func(t *testing.T) {
		w := newWorld(t, 2, Config{})
		w.state.Run.Stop = true
		w.step(&Exit{})
		w.wantEnd(Stopped, "kedge halt")
	})
}

func TestTheDeadlineLeavesTimeForTheMeasuredDrain(t *testing.T) {
	const drain = 2000 * time.Second
	end := start.Add(12 * time.Hour)
	w := newWorld(t, 2, Config{Deadline: end})
	w.state.Drain = &pb.DrainStatus{LastTookMs: drain.Milliseconds()}
	for step := int64(0); w.halts == 0; step++ {
		w.pass(5 * time.Minute)
		w.save(step)
		w.state.Drain = nil // a new leader has measured nothing
	}
	require.Zero(t, w.kills)
	for w.kills == 0 { // the job takes no notice
		w.pass(time.Second)
	}
	require.InDelta(t, 1.5*drain.Seconds(), end.Sub(w.clock).Seconds(), waits.MaxMargin.Seconds())
	w.pass(time.Second)
	w.wantEnd(Stopped, "deadline")
	require.True(t, w.outcome.wantsAnother())
}

// Whatever fails and returns, no node has two slots, a live node's ranks stay
// put, and the job runs once enough nodes are up.
func TestLayoutUnderRandomFaults(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := rapid.IntRange(2, 12).Draw(t, "nodes")
		size := rapid.IntRange(1, 40).Draw(t, "ranks")
		w := newWorldOf(t, nodes, size, Config{Spares: rapid.IntRange(0, nodes-1).Draw(t, "spares"), MaxFailures: 100})
		for _, node := range rapid.SliceOfN(rapid.IntRange(0, nodes-1), 1, 30).Draw(t, "faults") {
			before := slices.Clone(w.layout.slots)
			if w.state.Nodes[node].Up {
				w.down(node)
			} else {
				w.restart(node)
			}
			w.pass(time.Second)
			all, up := facts.ByName(w.state), 0
			for _, n := range all {
				if n.Up {
					up++
				}
			}
			require.Equal(t, up >= len(before), w.plan != nil)
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(w.layout.slots))), len(before))
			held := 0
			for slot, name := range before {
				require.True(t, !all[name].Up || w.layout.slots[slot] == name)
				for rank := range ranks.All(w.layout.ranksOf(slot)) {
					held++
					require.True(t, w.plan == nil || w.plan.ByRank()[rank].Name == w.layout.slots[slot])
				}
			}
			require.Equal(t, size, held)
		}
	})
}
