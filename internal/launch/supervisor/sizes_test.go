package supervisor

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestAJobGoesOnWithTheLargestSizeThatFitsAndGrowsAgain(t *testing.T) {
	w := newWorldOf(t, 5, 8, Config{Spares: 1, Sizes: []int{3, 5}})
	w.save(1)
	w.down(0)
	w.pass(time.Second)
	w.wantOn("n4 n1 n2 n3")
	w.down(1)
	w.pass(time.Minute)
	w.wantOn("n2 n3 n4")
	require.Equal(t, []int{2, 2, 1}, w.plan.Counts)

	w.restart(1)
	w.pass(time.Minute)
	require.Zero(t, w.halts, "it has yet to save")
	w.save(2)
	w.pass(time.Minute)
	require.Equal(t, 1, w.halts)
	w.step(&Exit{})
	w.pass(time.Second)
	w.wantOn("n1 n2 n3 n4")
	require.Equal(t, []int{2, 2, 2, 2}, w.plan.Counts)
}

func TestAnAgentThatIsSoonBackCostsNoChangeOfSize(t *testing.T) {
	w := newWorld(t, 3, Config{Sizes: []int{3, 2}})
	w.down(1)
	w.pass(2 * time.Second)
	w.restart(1)
	w.pass(time.Second)
	w.wantOn("n0 n1 n2")
	require.Equal(t, 2, w.plan.Number)
}

func TestAJobWaitsAsEverIfNoSizeFits(t *testing.T) {
	for name, bound := range map[string]uint32{"too few nodes": 0, "its checkpoint binds it": 4} {
		w := newWorld(t, 4, Config{Sizes: []int{4, 3}})
		if w.state.BoundSize = bound; bound == 0 {
			w.down(0)
		}
		w.down(1)
		w.pass(nodeWait + time.Minute)
		w.wantEnd(Stopped, "n1 to return")
		require.Equal(t, 1, w.outcome.Launches, name)
	}
}

func TestAJobDoesNotGrowJustBeforeItsDeadline(t *testing.T) {
	z := sizer{layout: &layout{Shape: Shape{Ranks: 2, Counts: []int{1, 1}}, slots: []string{"a", "b"}}, declared: []int{2, 1}}
	require.NoError(t, z.begin())
	z.layout.Ranks, z.layout.slots = 1, []string{"a"}
	status := &pb.Status{Nodes: []*pb.NodeStatus{{Hello: &pb.Hello{Name: "a"}, Up: true}, {Hello: &pb.Hello{Name: "b"}, Up: true}}}
	require.Empty(t, z.growth(start, status, time.Hour, 5*time.Minute))
	require.Empty(t, z.growth(start.Add(time.Minute), status, 15*time.Minute, 5*time.Minute))
	require.NotEmpty(t, z.growth(start.Add(time.Minute), status, time.Hour, 5*time.Minute))
}

func TestARelaunchGivesWayToAnyOtherStop(t *testing.T) {
	w := newWorld(t, 2, Config{})
	w.save(1)
	w.state.RelaunchUnixMs = 7
	w.pass(time.Second)
	w.step(&Exit{})
	w.pass(time.Minute)
	require.Equal(t, []int{2, 1}, []int{w.plan.Number, w.halts}, "one request is one relaunch")

	w.state.RelaunchUnixMs = 8
	w.pass(time.Second)
	w.sent = []os.Signal{syscall.SIGUSR1}
	w.step(&Exit{})
	w.pass(time.Minute)
	w.wantEnd(Stopped, "got a signal")
	require.True(t, w.outcome.wantsAnother())
}
