package supervisor

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/control/health/healthtest"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/blame"
	"halyard.example/kedge/internal/launch/facts"
)

var wardSeeds = flag.Int("seeds", 25, "how many jobs meet each kind of trouble")

// illness is what is wrong with a job or its machine. Each function may be nil.
type illness struct {
	crashes  func(w *ward, slot int) bool    // in this step
	hangs    func(w *ward, slot int) bool    // likewise, in uninterruptible sleep
	slow     func(w *ward, slot int) float64 // by this factor, which an exam shows
	work     func(w *ward, slot int) float64 // and by this one, which it does not
	stopped  bool                            // the ranks that hang are stopped
	stalled  func(w *ward) bool              // the shared file system is, and the agents find that
	timesOut func(w *ward) int               // the slot that aborts once the job has hung for a minute
}

// ward plays a coupled job with steps of 15 s under a real supervisor, for a day.
type ward struct {
	illness
	*rand.Rand
	s      *supervisor
	now    time.Time
	state  *pb.Status
	slots  []string
	step   int64
	hung   bool
	plan   *Plan
	result *Result

	member             []string // its nodes, if it is in an ensemble that has no others
	inVain, mostInVain int      // launches in a row on the same nodes, with no save

	launches int
	events   []Event
}

const wardStep, wardSaves, wardSetUp = 15 * time.Second, 20, 5 * time.Minute

func newWard(seed, spares int, stored []*pb.Blame) *ward {
	w := &ward{Rand: rand.New(rand.NewPCG(uint64(seed), 0)), now: start, state: &pb.Status{Leader: "n0"}}
	for i := range 4 + w.IntN(9) + spares {
		w.state.Nodes = append(w.state.Nodes, &pb.NodeStatus{Up: true, Endings: &pb.Endings{}, Hello: &pb.Hello{Name: fmt.Sprint("n", i), Domain: fmt.Sprint("r", i/2), Incarnation: 1}})
	}
	c := Config{Spares: spares, MaxFailures: maxFailures, NodeWait: nodeWait, StopWait: stopWait, HangAfter: 10 * time.Minute, Blames: stored}
	w.s = newSupervisor(c, Shape{Direct: true}, runPrefix+"a", start)
	w.look(nil)
	return w
}

func (w *ward) age() time.Duration { return w.now.Sub(start) }

func (w *ward) look(e *Exit) {
	d := w.s.Decide(Observation{Now: w.now, Exit: e, Nodes: w.member, Status: healthtest.Marked(proto.CloneOf(w.state))})
	w.events, w.result = append(w.events, d.Events...), cmp.Or(w.result, d.Result)
	if d.Kill {
		w.end()
	}
	if d.Launch == nil {
		return
	}
	if w.inVain++; !slices.Equal(w.slots, w.s.layout.slots) {
		w.inVain = 1
	}
	w.mostInVain = max(w.mostInVain, w.inVain)
	w.plan, w.slots, w.hung, w.step = d.Launch, slices.Clone(w.s.layout.slots), false, 0
	w.launches, w.now = w.launches+1, w.now.Add(wardSetUp)
	w.state.Run = &pb.RunStatus{Id: d.Launch.Run, Size: uint32(len(w.slots)), Connected: uint32(len(w.slots))}
	if all := w.state.Checkpoints; len(all) > 0 {
		w.step, w.state.Run.RestoredId = all[len(all)-1].Step, all[len(all)-1].Id
	}
	for _, n := range w.working() {
		n.Connected, n.IdleMs, n.Endings = 1, 0, &pb.Endings{Opened: n.Endings.Opened + 1}
	}
}

func (w *ward) working() (all []*pb.NodeStatus) {
	nodes := facts.ByName(w.state)
	for _, name := range w.slots {
		all = append(all, nodes[name])
	}
	return all
}

func (w *ward) end() {
	w.plan, w.state.Run.Connected = nil, 0
	for _, n := range w.state.Nodes {
		n.Connected = 0
	}
}

func (w *ward) those(test func(*ward, int) bool) (slots []int) {
	for slot := range w.slots {
		if test != nil && test(w, slot) {
			slots = append(slots, slot)
		}
	}
	return slots
}

func (w *ward) factor(of func(*ward, int) float64, slot int) float64 {
	if of == nil {
		return 1
	}
	return max(1, of(w, slot))
}

// crash has the launcher end the other ranks within 50 ms. It says where that began only if it is listened to.
func (w *ward) crash(first int) {
	for slot, n := range w.working() {
		died := w.now
		if slot != first {
			died = died.Add(time.Millisecond + time.Duration(w.Int64N(int64(50*time.Millisecond))))
		}
		late := time.Duration(w.Int64N(int64(10 * time.Millisecond))) // the agent wakes
		n.Endings.Failures = []*pb.Endings_Failure{{Serial: n.Endings.Opened, Run: w.plan.Run, Ranks: 1, DiedNs: died.Add(late).UnixNano()}}
	}
	e := &Exit{Failure: "mpirun ended with exit status 135", Code: 135}
	if w.plan.Suspicious {
		e.Origin.Rank = &first
	}
	w.end()
	w.look(e)
}

// answerExam has every measure err by up to a tenth, and one in fifty by far more.
func (w *ward) answerExam() {
	serial := w.s.History().Exam
	for slot, n := range w.working() {
		if n.Exam.GetSerial() == serial {
			continue
		}
		n.Exam = &pb.Exam{Serial: serial, Ranks: 1, Denied: w.Float32() / 10, SumNs: int64(1e5 * w.factor(w.slow, slot) * (1 + w.Float64()/10))}
		if w.IntN(50) == 0 {
			n.Exam.Denied = w.Float32()
		}
		if n.Exam.FilesStalled = w.stalled != nil && w.stalled(w); w.hung && w.hangs(w, slot) {
			n.Exam.Stuck, n.Exam.Idle = 1, 1
			n.Exam.Stopped = map[bool]uint32{true: 1}[w.stopped]
		}
	}
}

func (w *ward) compute() {
	longest := 1.0
	for slot := range w.slots {
		longest = max(longest, w.factor(w.slow, slot)*w.factor(w.work, slot))
	}
	w.now, w.step = w.now.Add(time.Duration(float64(wardStep)*longest*(1+w.Float64()/10))), w.step+1
	if w.step%wardSaves != 0 {
		return
	}
	all := w.state.Checkpoints
	id := facts.LastID(w.state) + 1
	w.state.Checkpoints = append(all[max(0, len(all)-1):], &pb.CheckpointInfo{Id: id, Step: w.step, State: pb.StateSaved, TakenUnixMs: w.now.UnixMilli()})
	w.state.Run.LastId, w.inVain = id, 0
	w.look(nil)
	if w.plan != nil && w.s.court.exam.open {
		w.answerExam()
		w.look(nil)
	}
}

func (w *ward) run(t illness, length time.Duration) *ward {
	for w.illness = t; w.result == nil && w.age() < length; {
		switch crashing := w.those(w.crashes); {
		case w.plan == nil:
			w.now = w.now.Add(time.Second)
			w.look(nil)
		case w.timesOut != nil && len(w.those(w.hangs)) > 0:
			w.hung = true
			for range 12 {
				w.now = w.now.Add(5 * time.Second)
				if w.look(nil); w.plan != nil && w.s.court.exam.open {
					w.answerExam()
				}
			}
			if w.plan != nil {
				w.crash(w.timesOut(w))
			}
		case w.hung || len(w.those(w.hangs)) > 0:
			w.hung, w.now = true, w.now.Add(2*time.Minute)
			for _, n := range w.working() {
				n.IdleMs += 2 * time.Minute.Milliseconds()
			}
			if w.look(nil); w.s.court.exam.hang != "" && w.plan != nil {
				w.answerExam()
				w.look(nil)
			}
		case len(crashing) > 0:
			w.crash(crashing[w.IntN(len(crashing))])
		default:
			w.compute()
		}
	}
	return w
}

// named returns the nodes of the events of a kind.
func (w *ward) named(kind string) (nodes []string) {
	for _, e := range w.events {
		if e.Kind == kind {
			nodes = append(nodes, e.Nodes...)
		}
	}
	return nodes
}

func (w *ward) evicted() (nodes []string) {
	for _, b := range w.s.History().Blames {
		if blame.IsEvicted(b) {
			nodes = append(nodes, b.Node)
		}
	}
	return nodes
}

// forSeeds gives each job a node with ranks, and a time in its first six hours, that a trouble may choose.
func forSeeds(t *testing.T, check func(t *testing.T, w *ward, slot int, from time.Duration)) {
	t.Parallel()
	launches, evictions, blamed := 0, 0, 0
	for seed := range *wardSeeds {
		w := newWard(seed, 3, nil)
		passed := t.Run(fmt.Sprint(seed), func(t *testing.T) {
			defer func() {
				if t.Failed() {
					t.Log(w.events)
				}
			}()
			check(t, w, w.IntN(len(w.slots)), time.Duration(w.IntN(4)*w.IntN(120))*time.Minute)
		})
		if !passed {
			return
		}
		launches, evictions, blamed = launches+w.launches, evictions+len(w.named("evict")), blamed+len(w.evicted())
	}
	t.Logf("%d jobs: %d relaunches, %d evictions, %d nodes still evicted", *wardSeeds, launches-*wardSeeds, evictions, blamed)
}

const day = 24 * time.Hour

func on(node string, from time.Duration) func(*ward, int) bool {
	return func(w *ward, slot int) bool { return w.slots[slot] == node && w.age() >= from }
}

func inSlot(bad int, from time.Duration) func(*ward, int) bool {
	return func(w *ward, slot int) bool { return slot == bad && w.age() >= from }
}

func sometimes(steps int, test func(*ward, int) bool) func(*ward, int) bool {
	return func(w *ward, slot int) bool { return test(w, slot) && w.IntN(steps) == 0 }
}

func by(factor float64, test func(*ward, int) bool) func(*ward, int) float64 {
	return func(w *ward, slot int) float64 { return map[bool]float64{true: factor}[test(w, slot)] }
}

func (w *ward) wantOnlyBlamed(t *testing.T, relaunches int, nodes ...string) {
	require.Nil(t, w.result)
	require.ElementsMatch(t, nodes, w.evicted())
	require.LessOrEqual(t, w.launches-1, relaunches)
}

func TestANodeThatCrashesCostsTwoRelaunches(t *testing.T) {
	forSeeds(t, func(t *testing.T, w *ward, slot int, from time.Duration) {
		bad := w.slots[slot]
		w.run(illness{crashes: on(bad, from)}, 8*time.Hour).wantOnlyBlamed(t, 2, bad)
		require.Equal(t, []string{bad}, w.named("blame"))
	})
}

func TestSoDoesOneThatCrashesNowAndThen(t *testing.T) {
	forSeeds(t, func(t *testing.T, w *ward, slot int, from time.Duration) {
		bad := w.slots[slot]
		w.run(illness{crashes: sometimes(100, on(bad, from))}, day).wantOnlyBlamed(t, 2, bad)
	})
}

func TestTwoNodesThatCrashAreBothReplaced(t *testing.T) {
	forSeeds(t, func(t *testing.T, w *ward, slot int, from time.Duration) {
		a, b := w.slots[slot], w.slots[(slot+1)%len(w.slots)]
		either := func(w *ward, slot int) bool { return on(a, from)(w, slot) || on(b, from)(w, slot) }
		w.run(illness{crashes: either}, 8*time.Hour).wantOnlyBlamed(t, 4, a, b)
	})
}

func TestANodeThatHangsCostsTwoRelaunches(t *testing.T) {
	forSeeds(t, func(t *testing.T, w *ward, slot int, from time.Duration) {
		bad := w.slots[slot]
		w.run(illness{hangs: on(bad, from)}, 8*time.Hour).wantOnlyBlamed(t, 2, bad)
	})
}

func TestASlowNodeCostsOneRelaunch(t *testing.T) {
	forSeeds(t, func(t *testing.T, w *ward, slot int, from time.Duration) {
		bad := w.slots[slot]
		w.run(illness{slow: by(1.5+w.Float64(), on(bad, from))}, 9*time.Hour).wantOnlyBlamed(t, 1, bad)
		require.Equal(t, []string{bad}, w.named("blame"))
	})
}

func TestAJobWithNoCheckpointLeftEvictsNoNode(t *testing.T) {
	forSeeds(t, func(t *testing.T, w *ward, slot int, _ time.Duration) {
		for _, c := range w.run(illness{}, time.Hour).state.Checkpoints {
			c.State = pb.StateLost
		}
		w.run(illness{crashes: inSlot(slot, 0)}, day)
		require.Equal(t, GaveUp, w.result.Outcome)
		require.Empty(t, w.named("evict"))
	})
}

func TestACommandThatEndsFirstDoesNotClearANodeWhoseRankDiedBefore(t *testing.T) {
	w := newWard(1, 3, nil)
	w.s.layout.PerRank = true
	for _, named := range []int{0, 1} {
		for slot, n := range w.working() {
			died := w.now.Add(time.Duration(min(slot, 1)) * time.Second)
			n.Endings.Failures = []*pb.Endings_Failure{{Serial: n.Endings.Opened, Run: w.plan.Run, Ranks: 1, DiedNs: died.UnixNano()}}
		}
		w.end()
		w.look(&Exit{Failure: "a rank ended with exit status 1", Code: 1, Origin: Origin{Rank: &named}})
		w.run(illness{}, w.age()+time.Minute)
	}
	require.Equal(t, []string{"n0"}, w.named("evict"))
}

func TestUnevenWorkEvictsNoNode(t *testing.T) {
	forSeeds(t, func(t *testing.T, w *ward, slot int, from time.Duration) {
		season := func(w *ward, s int) bool { return s == slot && (w.age()+from)/(2*time.Hour)%2 == 0 }
		w.run(illness{work: by(1+2*w.Float64(), season)}, day).wantOnlyBlamed(t, 0)
	})
}

// As when one rank has more threads than its node has cores.
func TestARankThatLagsAnywhereIsTriedEverMoreRarely(t *testing.T) {
	forSeeds(t, func(t *testing.T, w *ward, slot int, from time.Duration) {
		w.run(illness{slow: by(2, inSlot(slot, from))}, day)
		require.Empty(t, w.named("blame"))
		require.LessOrEqual(t, w.launches-1, 3)
	})
}

func TestAStalledFileSystemEvictsNoNode(t *testing.T) {
	forSeeds(t, func(t *testing.T, w *ward, _ int, from time.Duration) {
		length := time.Duration(5+w.IntN(30)) * time.Minute
		stalled := func(w *ward) bool { return (w.age()+from)%(3*time.Hour) < length }
		w.run(illness{stalled: stalled, hangs: func(w *ward, slot int) bool { return slot == 0 && stalled(w) }}, day)
		require.Empty(t, w.named("evict"))
	})
}

// No agent can see that one file's server has stalled, so its writer's node may be tried.
func TestAStalledFileGetsNoNodeBlamed(t *testing.T) {
	forSeeds(t, func(t *testing.T, w *ward, _ int, from time.Duration) {
		length := time.Duration(5+w.IntN(30)) * time.Minute
		stuck := func(w *ward, slot int) bool { return slot == 0 && (w.age()+from)%(3*time.Hour) < length }
		w.run(illness{hangs: stuck}, day)
		require.Empty(t, w.named("blame"))
		require.LessOrEqual(t, len(w.evicted()), 1)
	})
}

func TestARankThatAlwaysCrashesLeavesNoBlame(t *testing.T) {
	forSeeds(t, func(t *testing.T, w *ward, slot int, from time.Duration) {
		w.run(illness{crashes: inSlot(slot, from)}, day)
		require.Equal(t, GaveUp, w.result.Outcome)
		require.Empty(t, w.evicted())
		require.LessOrEqual(t, w.launches, maxFailures+1) // as with no spares
	})
}

func TestNorDoesABugThatStrikesAnyRank(t *testing.T) {
	forSeeds(t, func(t *testing.T, w *ward, _ int, from time.Duration) {
		w.run(illness{crashes: func(w *ward, _ int) bool { return w.age() >= from }}, day)
		require.Equal(t, GaveUp, w.result.Outcome)
		require.Empty(t, w.evicted())
		require.LessOrEqual(t, w.launches, maxFailures+1+4) // two trials
	})
}

func TestARankThatCrashesNowAndThenHoldsAtMostOneNode(t *testing.T) {
	forSeeds(t, func(t *testing.T, w *ward, slot int, from time.Duration) {
		w.run(illness{crashes: sometimes(200, inSlot(slot, from))}, day)
		require.LessOrEqual(t, len(w.evicted()), 1)
	})
}

// A node that it happens to strike twice in a row looks bad, but must still take a dead node's place.
func TestABugThatStrikesAnyRankNowAndThenUsesUpNoSpare(t *testing.T) {
	forSeeds(t, func(t *testing.T, w *ward, _ int, _ time.Duration) {
		anywhere := func(w *ward, _ int) bool { return w.IntN(300*len(w.slots)) == 0 }
		if w.run(illness{crashes: anywhere}, day); w.result != nil {
			require.Equal(t, GaveUp, w.result.Outcome)
			return
		}
		for _, n := range w.working()[:3] {
			n.Up, n.DownForMs = false, time.Hour.Milliseconds()
		}
		w.run(illness{}, day+time.Hour)
		require.NotNil(t, w.plan)
		require.Nil(t, w.result)
	})
}

func TestBlameOutlastsTheAllocationAndExpires(t *testing.T) {
	stored := newWard(0, 1, nil).run(illness{crashes: on("n1", time.Hour)}, 2*time.Hour).s.History().Blames
	next := newWard(0, 1, stored)
	require.NotContains(t, next.slots, "n1")
	require.Contains(t, fmt.Sprint(next.events), "n1 was evicted")
	stored[0].LastUnixMs = start.Add(-blame.Life).UnixMilli()
	require.Contains(t, newWard(0, 1, stored).slots, "n1")
}

func TestWithNoSpareLeftTheNextAllocationTriesTheNode(t *testing.T) {
	w := newWard(0, 1, nil)
	w.state.Nodes[len(w.slots)].Up = false
	w.run(illness{crashes: on("n1", time.Hour)}, day)
	require.Equal(t, Stopped, w.result.Outcome)
	require.True(t, w.result.wantsAnother())

	stored := w.s.History().Blames
	next := newWard(0, 1, stored).run(illness{crashes: on("n1", 0)}, day)
	next.wantOnlyBlamed(t, 0, "n1")
	next = newWard(0, 1, stored).run(illness{crashes: inSlot(1, 0)}, day)
	require.Equal(t, GaveUp, next.result.Outcome)
	require.Empty(t, next.evicted())
}

func TestANodeIsNotClearedSinceItsOnlySpareGoesBadToo(t *testing.T) {
	for _, first := range []illness{{hangs: on("n1", time.Hour)}, {crashes: on("n1", time.Hour)}} {
		w := newWard(0, 1, nil).run(first, 3*time.Hour)
		spare := w.slots[1]
		w.run(illness{crashes: on(spare, 0)}, day)
		require.True(t, w.result.wantsAnother())
		require.ElementsMatch(t, []string{"n1", spare}, w.evicted())
	}
}

func TestAHangThatAnExamExplainsDoesNotLengthenTheWaitForTheNext(t *testing.T) {
	for _, stopped := range []bool{true, false} {
		w := newWard(0, 1, nil).run(illness{stopped: stopped, hangs: on("n1", time.Hour)}, 2*time.Hour)
		require.Equal(t, []string{"n1"}, w.evicted())
		require.Equal(t, stopped, w.s.pulse.longest < 10*time.Minute)
	}
}

func TestAJobDoesNotShrinkToAvoidADoubtfulNode(t *testing.T) {
	w := newWard(0, 1, nil)
	full := w.declareSizes(t)
	w.run(illness{hangs: on("n1", time.Hour)}, 3*time.Hour)
	require.Equal(t, []string{"n1"}, w.evicted())
	w.state.Nodes[2].Up, w.state.Nodes[2].DownForMs = false, time.Hour.Milliseconds()
	w.run(illness{}, 4*time.Hour)
	require.Len(t, w.slots, full)
}

// declareSizes lets the job run on any number of nodes, and returns the number that it has.
func (w *ward) declareSizes(t *testing.T) (full int) {
	for size := range len(w.slots) {
		w.s.sizer.declared = append(w.s.sizer.declared, size+1)
	}
	w.s.layout.largest = len(w.slots)
	require.NoError(t, w.s.sizer.begin())
	return len(w.slots)
}

func TestARankThatFailsInBurstsCostsAtMostOneNodeOfAJobThatCanShrink(t *testing.T) {
	for seed := range *wardSeeds {
		w := newWard(seed, 0, nil)
		full, bad, crashedIn := w.declareSizes(t), seed%3, 0
		for hour := range 8 {
			crashedIn = w.launches + 1
			w.run(illness{crashes: func(w *ward, slot int) bool { return slot == bad && w.launches <= crashedIn }}, time.Duration(hour+1)*time.Hour)
			require.GreaterOrEqual(t, len(w.slots), full-1, w.events)
		}
		require.Empty(t, w.named("blame"))
		require.Len(t, w.slots, full)
	}
}

func TestANodeForWhichAJobHasShrunkIsTriedOnceMore(t *testing.T) {
	w := newWard(0, 0, nil)
	full, bad := w.declareSizes(t), on("n1", time.Hour)
	w.run(illness{crashes: bad}, 2*time.Hour)
	require.Equal(t, []int{3, full - 1}, []int{w.launches, len(w.slots)})
	for hour := range 2 { // other relaunches
		w.state.Nodes[0].Hello.Incarnation++
		w.run(illness{crashes: bad}, time.Duration(3+hour)*time.Hour)
	}
	require.Equal(t, []int{6, full - 1}, []int{w.launches, len(w.slots)})
	require.Equal(t, []string{"n1"}, w.named("blame"))
}

func TestAJobThatMeetsSuchANodeAtOnceGetsOneMoreAllocation(t *testing.T) {
	var stored []*pb.Blame
	for _, want := range []Outcome{Stopped, GaveUp} {
		w := newWard(0, 1, stored)
		w.state.Checkpoints = []*pb.CheckpointInfo{{Id: 1, State: pb.StateDurable}}
		w.s.first = healthtest.Marked(proto.CloneOf(w.state))
		w.s.before = w.s.first
		w.s.before.Run = nil
		w.state.Nodes[2].Up, w.state.Nodes[2].DownForMs = false, time.Hour.Milliseconds()
		w.look(nil)
		w.run(illness{crashes: on(w.state.Nodes[len(w.slots)].Hello.Name, 0)}, day) // the only spare
		require.Equal(t, want, w.result.Outcome, w.events)
		stored = w.s.History().Blames
	}
}

func TestARunThatGivesUpLeavesNoStrikeForTheNext(t *testing.T) {
	var stored []*pb.Blame
	for range 2 {
		w := newWard(0, 1, stored)
		w.s.MaxFailures = 1
		w.run(illness{crashes: inSlot(1, 0)}, day)
		require.Equal(t, 1, w.launches, w.events)
		stored = w.s.History().Blames
	}
}

func TestASlowSpareTakesThePlaceOfANodeThatCrashes(t *testing.T) {
	for _, sizes := range []bool{false, true} {
		w := newWard(0, 1, nil)
		if sizes {
			w.declareSizes(t)
		}
		slow := by(2, on("n2", 0))
		require.NotContains(t, w.run(illness{slow: slow}, 3*time.Hour).slots, "n2")
		w.run(illness{slow: slow, crashes: on("n1", 0)}, 6*time.Hour).wantOnlyBlamed(t, 3, "n1", "n2")
		require.NotContains(t, w.slots, "n1")
	}
}

// Whatever is wrong with which nodes, a job that does not get on is launched only a few times on the same ones.
func TestACrashIsForgivenOnlyIfTheNextLaunchHasOtherNodes(t *testing.T) {
	for seed := range 8 * *wardSeeds {
		w := newWard(seed, seed%3, nil)
		switch seed / 3 % 3 {
		case 1:
			w.declareSizes(t)
		case 2:
			for _, n := range w.state.Nodes {
				w.member = append(w.member, n.Hello.Name)
			}
		}
		var ill illness
		for stage := 0; stage < 4 && w.result == nil; stage++ {
			node, earlier := on(w.slots[w.IntN(len(w.slots))], 0), ill
			switch w.IntN(3) {
			case 0:
				ill.slow = by(2, node)
			case 1:
				ill.hangs = node
			default:
				ill.crashes = func(w *ward, slot int) bool {
					return node(w, slot) || earlier.crashes != nil && earlier.crashes(w, slot)
				}
			}
			w.run(ill, w.age()+4*time.Hour)
		}
		require.LessOrEqual(t, w.mostInVain, maxFailures+1, "seed %d: %v", seed, w.events)
	}
}

func TestANodeOnWhichTheOthersTimeOutIsEvicted(t *testing.T) {
	forSeeds(t, func(t *testing.T, w *ward, slot int, from time.Duration) {
		bad, waiter, anyRank := w.slots[slot], (slot+1)%len(w.slots), w.IntN(2) == 0
		first := func(w *ward) int {
			if anyRank {
				return (slot + 1 + w.IntN(len(w.slots)-1)) % len(w.slots)
			}
			return waiter
		}
		w.run(illness{hangs: on(bad, from), stopped: w.IntN(2) == 0, timesOut: first}, 9*time.Hour)
		require.Nil(t, w.result)
		require.NotContains(t, w.slots, bad)
		require.Equal(t, []string{bad}, w.evicted())
	})
}

func TestARankThatReadsItsInputDoesNotHideANodeThatCrashes(t *testing.T) {
	forSeeds(t, func(t *testing.T, w *ward, slot int, _ time.Duration) {
		bad, reader := w.slots[slot], (slot+1)%len(w.slots)
		reads := func(w *ward, s int) bool { return s == reader && slices.Contains(w.slots, bad) }
		w.run(illness{}, time.Hour).run(illness{hangs: reads, timesOut: func(*ward) int { return slot }}, 4*time.Hour).wantOnlyBlamed(t, 2, bad)
	})
}
