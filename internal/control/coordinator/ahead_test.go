package coordinator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/format/pb"
)

func (s *story) readAhead(nodes ...string) {
	command := &pb.Command{Verb: pb.Command_STAGE, Size: 1, AfterRun: "run1"}
	for _, name := range nodes {
		command.Stages = append(command.Stages, &pb.Stage{Node: name, Ranks: []*pb.Span{{Count: 1, Stride: 1}}})
	}
	require.Empty(s, s.ask(command).Error)
}

// guesses returns the steps that are being read ahead.
func (s *story) guesses() (steps []int64) {
	s.pass(3 * time.Second)
	for _, t := range s.c.tasks.All() {
		if t.Kind == pb.Task_STAGE && !t.Ended() {
			steps = append(steps, t.Checkpoint.Record.Step)
		}
	}
	return steps
}

func TestReadingAheadFollowsTheLikelyChoiceAndEndsWithTheRestore(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c")
	run := s.launch("run1")
	s.save(run, 0, 1)
	replicate := s.capture(run)
	run.Connected = 0
	s.readAhead("c")
	require.Equal(t, []int64{1}, s.guesses())
	replicate()
	require.Equal(t, []int64{2}, s.guesses())

	s.ups[0].Report.Runs = nil
	run = s.launch("run2")
	run.Rounds = []*pb.RoundReport{{}}
	require.Equal(t, []int64{2}, s.guesses())
	run.Rounds[0].Restored = 1
	require.Empty(t, s.guesses())
	s.readAhead("c")
	require.Empty(t, s.guesses(), "the command has come too late")
}

func TestThousandsOfNodesReadAheadWithinTheStoresSlots(t *testing.T) {
	const nodes, slots = 2000, 200
	s := newStory(t)
	s.claim("first", "a", "b")
	s.save(s.launch("run1"), 0, 1)
	s.finishTasks(func(*tasks.Task) *pb.TaskReport { return &pb.TaskReport{} })
	var names []string
	for i := range nodes {
		names = append(names, fmt.Sprint("n", i))
	}
	s.claim("second", names...)
	s.hello.Settings.StoreSlots = slots
	for i, up := range s.ups {
		up.Hello.Domain, up.Hello.Settings = fmt.Sprint(i/64), s.hello.Settings
	}
	s.lead(s.c.cat)
	s.pass(10 * time.Second)
	s.readAhead(names...)
	require.Len(t, s.guesses(), nodes)
	for _, up := range s.ups {
		up.Report.WantsStore = true
	}
	for range nodes / slots {
		s.pass(time.Second)
		granted := 0
		for _, up := range s.ups {
			if s.c.tasks.IsGranted(s.c.fleet.Named(up.Hello.Name)) {
				up.Report.WantsStore = false
				granted++
			}
		}
		require.Equal(t, slots, granted)
	}
}

func TestANewAllocationBeginsNearTheSlotsThatTheLastOneFound(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	s.save(s.launch("run1"), 0, 1)
	s.pass(time.Second)
	require.Zero(t, s.c.tasks.BestSlots(), "one bundle measures nothing, which must not wipe out what is known")
	s.c.cat.Next.StoreStreams = 90
	s.finishTasks(func(*tasks.Task) *pb.TaskReport { return &pb.TaskReport{} })
	for nodes, turns := range map[int]int{100: 30, 10: 9} {
		var names []string
		for i := range nodes {
			names = append(names, fmt.Sprint("n", nodes, "-", i))
		}
		s.claim(fmt.Sprint(nodes), names...)
		for _, up := range s.ups {
			up.Report.WantsStore = true
		}
		s.pass(2 * time.Second)
		waits := func(name string) bool { return !s.c.tasks.IsGranted(s.c.fleet.Named(name)) }
		require.Len(t, slices.DeleteFunc(names, waits), turns)
	}
}

func TestForAnotherNumberOfRanksOneNodeReadsABundleFromTheStore(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	s.save(s.launch("run1"), 0, 1)
	s.finishTasks(func(*tasks.Task) *pb.TaskReport { return &pb.TaskReport{} })
	s.claim("second", "c", "d")
	s.pass(time.Minute)
	s.c.cat.Checkpoints[0].Record.Atlas = &pb.Atlas{Arrays: []*pb.Array{{Name: "u"}}}
	require.Empty(t, s.ask(&pb.Command{Verb: pb.Command_STAGE, Size: 2, Stages: []*pb.Stage{
		{Node: "c", Ranks: []*pb.Span{{Count: 1, Stride: 1}}}, {Node: "d", Ranks: []*pb.Span{{First: 1, Count: 1, Stride: 1}}},
	}}).Error)
	require.Empty(t, s.guesses())
	require.Len(t, s.c.tasks.All(), 1)
	fetch := s.c.tasks.All()[0]
	require.Equal(t, pb.Task_FETCH, fetch.Kind)
	s.ups[0].Report.Holdings = []*pb.Holding{{Bundle: fetch.Bundle().Id, Synced: true}}
	require.Equal(t, []int64{1, 1}, s.guesses())
}

// A script's srun may have more ranks than its `kedge run` knows of.
func TestAsManyNodesAsHaveSavedReadAheadBySlot(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c")
	run := s.launch("run1")
	s.save(run, 0, 1)
	run.Connected = 0
	command := &pb.Command{Verb: pb.Command_STAGE, Size: 4, AfterRun: "run1", Stages: []*pb.Stage{{Node: "c", Ranks: []*pb.Span{{Count: 4, Stride: 1}}}}}
	for slots, want := range [][]int64{nil, {1}, nil} {
		command.Slots = uint32(slots)
		require.Empty(t, s.ask(command).Error)
		require.Equal(t, want, s.guesses(), slots)
	}
}
