package supervisor

import (
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/waits"
)

const (
	allotted = 45 * time.Minute
	stepTime = 10 * time.Second
	drain    = 20 * time.Minute
	gather   = time.Minute
	// These are before the end of the allocation: half as much again as was measured, one and a half margins, and a step.
	forStore, forKeepers = drain*3/2 + 3*time.Minute + stepTime, gather*3/2 + 3*time.Minute + stepTime
)

// newLarge is a job whose drain has been measured.
func newLarge(t *testing.T, c Config) *world {
	c.Deadline = start.Add(allotted)
	w := newHolder(t, c)
	w.state.Drain = &pb.DrainStatus{Id: 2, LastTookMs: drain.Milliseconds()}
	return w
}

// computeUntil lets the job work until so long before its end, or until it is told to stop. Keepers that stand by last until so long after that end.
func computeUntil(w *world, before, keepersLast time.Duration) {
	for end := start.Add(allotted); w.clock.Before(end.Add(-before)) && w.halts == 0; w.step(nil) {
		w.clock = w.clock.Add(stepTime)
		for _, s := range w.state.Successors {
			s.LeftMs = end.Add(keepersLast).Sub(w.clock).Milliseconds()
		}
	}
}

func timeLeft(w *world) float64 { return start.Add(allotted).Sub(w.clock).Seconds() }

func standByFor(w *world) {
	w.state.Successors = []*pb.Successor{{Allocation: "b", Ready: true, Keepers: true, StandsBy: true, GatherMs: gather.Milliseconds()}}
}

// inOvertime has computed past the time at which it would have stopped for the store.
func inOvertime(t *testing.T) *world {
	w := newLarge(t, Config{})
	standByFor(w)
	computeUntil(w, forStore/2, time.Hour)
	require.Zero(t, w.halts, w.log)
	return w
}

func TestAJobComputesForAsLongAsItsKeepersAllow(t *testing.T) {
	for name, c := range map[string]struct{ keepersLast, stopsBefore time.Duration }{
		"they have time":           {time.Hour, forKeepers},
		"they have less":           {drain, drain/2 + time.Minute + forKeepers},
		"they end with the job":    {0, forStore},
		"their gathering is slow":  {time.Hour, forStore},
		"no save has been timed":   {time.Hour, forStore},
		"the leader refuses them":  {time.Hour, forStore},
		"they have not been heard": {time.Hour, forStore},
	} {
		w := newLarge(t, Config{})
		standByFor(w)
		switch keepers := w.state.Successors[0]; name {
		case "their gathering is slow":
			keepers.GatherMs = 2 * drain.Milliseconds()
		case "no save has been timed":
			keepers.GatherMs = 0
		case "the leader refuses them":
			keepers.Ready, keepers.Refusal = false, "too small"
		case "they have not been heard":
			keepers.Ready = false
		}
		computeUntil(w, 0, c.keepersLast)
		require.InDelta(t, c.stopsBefore.Seconds(), timeLeft(w), 1, name)
	}
}

func TestAJobStopsAtOnceIfItsKeepersGo(t *testing.T) {
	w := inOvertime(t)
	w.state.Successors = nil
	w.step(nil)
	require.Equal(t, 1, w.halts, w.log)
	obey(w)
	w.wantEnd(Stopped, "the deadline")
	require.Equal(t, []bool{true, false}, []bool{w.outcome.wantsAnother(), w.outcome.Place.IsElsewhere()})
}

func TestKeepersGetTimeToFindANewLeader(t *testing.T) {
	for _, back := range []bool{true, false} {
		w := inOvertime(t)
		w.state.Leader, w.state.Successors = "n0", nil
		w.pass(waits.KeepersGrace / 2)
		require.Zero(t, w.halts, w.log)
		if back {
			standByFor(w)
		}
		w.pass(waits.KeepersGrace)
		require.Equal(t, back, w.halts == 0, w.log)
	}
}

func TestHowAJobLeavesItsKeepers(t *testing.T) {
	release := func(w *world) {
		require.Equal(w.t, 1, w.offers, w.log)
		cede(w)
		w.state.Handover = nil
	}
	atTheLastMoment := func(w *world) {
		w.pass(forStore/2 - forKeepers - stepTime)
		require.Zero(w.t, w.offers, "it drains here for as long as it can")
		w.pass(3 * stepTime)
		release(w)
	}
	planned := func(w *world) { computeUntil(w, 0, time.Hour); obey(w) }
	for name, c := range map[string]struct {
		then             func(w *world)
		outcome          Outcome
		requeue, keepers bool
	}{
		"at its deadline": {func(w *world) { planned(w); release(w) }, Stopped, true, true},
		"at a warning":    {func(w *world) { signal(w, syscall.SIGUSR1); obey(w); release(w) }, Stopped, true, true},
		"halted":          {func(w *world) { w.state.Halts++; w.step(nil); obey(w); atTheLastMoment(w) }, Stopped, false, true},
		"halted there": {func(w *world) {
			planned(w)
			release(w)
			w.state.HaltUnixMs = 1
		}, Stopped, false, true},
		"finished": {func(w *world) { obey(w); atTheLastMoment(w) }, Stopped, true, true},
		"finished, and drained in time": {func(w *world) {
			obey(w)
			w.state.Checkpoints[1].State = pb.StateDurable
		}, Finished, false, false},
		"they are lost": {func(w *world) { planned(w); cede(w)() }, Stopped, true, false},
		"refused once": {func(w *world) {
			planned(w)
			w.handedOver = &Exit{Failure: "the cluster has started again"}
			w.pass(2 * waits.RetryEvery)
			w.offers--
			release(w)
		}, Stopped, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := inOvertime(t)
			c.then(w)
			w.pass(10 * time.Second)
			w.wantEnd(c.outcome, "")
			require.Equal(t, []bool{c.requeue, c.keepers, c.keepers}, []bool{w.outcome.wantsAnother(), w.outcome.Place.IsElsewhere(), w.outcome.Keepers != ""}, w.log)
			require.Equal(t, 1, w.launches)
			require.Equal(t, name == "they are lost", w.outcome.Forsaken == "b")
		})
	}
}

func TestKeepersThatAreLateTakeOverInTheLastDrain(t *testing.T) {
	for name, c := range map[string]struct {
		mayShrink bool
		late      time.Duration
		offers    int
	}{"soon": {true, time.Minute, 1}, "too late": {true, 10 * time.Minute, 0}, "with no other way": {false, 10 * time.Minute, 1}} {
		w := newLarge(t, Config{CallsKeepers: true, MayShrink: c.mayShrink})
		signal(w, syscall.SIGUSR1)
		obey(w)
		for range c.late / stepTime {
			w.state.Drain.BytesDone++
			w.clock = w.clock.Add(stepTime)
			w.step(nil)
		}
		standByFor(w)
		w.step(nil)
		require.Equal(t, c.offers, w.offers, name)
	}
}

func TestASuccessorWithAModelGoesBeforeKeepers(t *testing.T) {
	w := inOvertime(t)
	w.state.Successors = append(w.state.Successors, &pb.Successor{Allocation: "c", Ready: true})
	w.step(nil)
	obey(w)
	require.Equal(t, "c", w.History().Heir)
}

func TestAJobThatHasStoppedForKeepersGoesOnIfTheyFail(t *testing.T) {
	w := newLarge(t, Config{})
	standByFor(w)
	w.state.Successors[0].StandsBy = false
	w.step(nil)
	obey(w)
	cede(w)()
	w.pass(time.Minute)
	require.Equal(t, []int{1, 2}, []int{w.offers, w.launches}, w.log)
	require.Nil(t, w.outcome, w.log)
}

// newKeepers has two nodes, and the undrained checkpoint of sixteen.
func newKeepers(t *testing.T) *world {
	c := Config{Keeping: &Keeping{StartUp: 5 * time.Minute}, NodeWait: nodeWait}
	state := &pb.Status{Allocation: "a", Epoch: 1, Job: "model", Run: &pb.RunStatus{}, Drain: &pb.DrainStatus{Id: 1},
		Nodes:       []*pb.NodeStatus{{Hello: &pb.Hello{Name: "n0"}, Up: true}, {Hello: &pb.Hello{Name: "n1"}, Up: true}},
		Checkpoints: []*pb.CheckpointInfo{{Id: 1, Step: 1, State: pb.StateSaved, Bundles: 16}}}
	return &world{supervisor: newSupervisor(c, Shape{Allocation: "a"}, runPrefix+"a", start), t: t, clock: start, state: state}
}

func TestKeepersLeaveOnceDrainedUnlessItPaysToStay(t *testing.T) {
	const worth = 8 * (drain - 5*time.Minute)
	for next, stays := range map[time.Duration]time.Duration{0: 0, worth + time.Hour: 0, worth - time.Minute: worth} {
		w := newKeepers(t)
		w.state.StoreError = "no answer"
		w.pass(time.Hour)
		require.Nil(t, w.outcome, "they have the only copies")
		w.state.StoreError, w.state.Checkpoints[0].State, w.state.Drain = "", pb.StateDurable, &pb.DrainStatus{LastTookMs: drain.Milliseconds()}
		drained := w.clock
		if next > 0 {
			w.nextStart = drained.Add(next)
		}
		for w.step(nil); w.outcome == nil; w.step(nil) {
			w.clock = w.clock.Add(time.Minute)
		}
		w.wantEnd(Finished, "the store has all")
		require.InDelta(t, stays.Seconds(), w.clock.Sub(drained).Seconds(), 60)
		require.Zero(t, w.launches)
	}
}

func TestKeepersHandTheJobOnAsOftenAsItTakes(t *testing.T) {
	w := newKeepers(t)
	knock(w)
	cede(w)()
	w.pass(time.Minute)
	knock(w)
	cede(w)
	w.state.Handover = nil
	w.pass(time.Second)
	require.Equal(t, []int{2, 0}, []int{w.offers, w.launches}, w.log)
	require.Equal(t, "b", w.outcome.Heir)
}

func TestKeepersThatHaveStoppedStillHandTheJobOn(t *testing.T) {
	w := newKeepers(t)
	w.state.Checkpoints[0].Candidate = true
	o := Observation{Now: start, Status: w.state, Signals: []os.Signal{syscall.SIGTERM}}
	require.Equal(t, Stopped, w.Decide(o).Result.Outcome)
	w.state.Successors = []*pb.Successor{{Allocation: "b", Ready: true}} // during the last drain
	require.Equal(t, "b", w.Decide(o).HandOver.GetTo())
}

func TestTheDrainDoesNotRestWhileKeepersStandBy(t *testing.T) {
	for _, standBy := range []bool{false, true} {
		w := newHolder(t, Config{})
		w.state.Drain, w.state.Checkpoints = &pb.DrainStatus{}, []*pb.CheckpointInfo{{Id: 2, Step: 2, State: pb.StateSaved, Candidate: true}}
		if standBy {
			standByFor(w)
		}
		d := w.Decide(Observation{Now: w.clock, Status: w.state})
		require.Equal(t, standBy, slices.ContainsFunc(d.Commands, func(c *pb.Command) bool { return c.Verb == pb.Command_DRAIN }))
	}
}

func TestKeepersEnterEvenIfTheyHaveMissedTheLargeJobsRelease(t *testing.T) {
	l := newLobby("a")
	l.config.Keeping = &Keeping{}
	got, _ := await(l, Glimpse{Status: &pb.Status{Allocation: "b"}, Fate: Retired})
	require.Equal(t, "enters", got)
}

func TestKeepersGoOnAskingWithTheNodesThatAreLeft(t *testing.T) {
	l := newLobby("a")
	l.config.Keeping, l.config.Spares = &Keeping{}, 0
	for i, up := range []int{3, 2} {
		st := heldByA(up)
		st.Successors[0].Ready = true
		require.NotNil(t, l.Decide(Glimpse{Now: start.Add(time.Duration(i) * time.Second), Status: st}).Ask)
	}
}

func TestKeepersInTheLobby(t *testing.T) {
	with := func(ready bool, refusal string) *pb.Status {
		st := heldByA(3)
		st.Successors[0].Ready, st.Successors[0].Refusal = ready, refusal
		return st
	}
	for want, g := range map[string]Glimpse{
		"waits":                      {Status: with(true, "")},
		"will not do: too small":     {Status: with(false, "too small")},
		"a has ended":                {Fate: Retired},
		"the job has gone on in c":   {Status: &pb.Status{Allocation: "c"}},
		"enters":                     {Status: &pb.Status{Allocation: "b", Handover: &pb.HandoverStatus{Donors: []string{"a"}}}},
		"for a to hand the job over": {Fate: Alive},
		"a has not answered":         {},
	} {
		l := newLobby("a")
		l.config.Keeping = &Keeping{}
		got, _ := await(l, g)
		require.Contains(t, got, want)
	}
}
