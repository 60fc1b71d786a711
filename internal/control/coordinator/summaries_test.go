package coordinator

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// drainAndDrop lets the nodes do all that they are told, for a while.
func (s *story) drainAndDrop() {
	for range 2 {
		s.finishTasks(succeed)
		s.obeyDrops()
	}
}

// summarized leaves steps 1 to 5 in the store, of which the first three have left the nodes and are summaries. It returns the first as it was.
func summarized(t *testing.T) (*story, *pb.Checkpoint) {
	s := newStory(t)
	s.config.SpareBundles = -1
	s.claim("first", "a", "b")
	require.Empty(t, s.ask(&pb.Command{Verb: pb.Command_KEEP, Rule: "9"}).Error)
	run := s.launch("run1")
	var first *pb.Checkpoint
	for i := range 5 {
		s.saveOne(run, func(a *pb.AttemptReport) { a.Bundle.Bytes, a.Bundle.Holders = 1000, nil })
		if s.drainAndDrop(); i == 0 {
			first = proto.CloneOf(s.c.cat.Checkpoints[0])
		}
	}
	run.Connected = 0
	require.Equal(t, []int64{1, 2, 3}, s.summarizedSteps())
	return s, first
}

func (s *story) summarizedSteps() (steps []int64) {
	for _, k := range s.c.cat.Checkpoints {
		if k.Summarized() {
			steps = append(steps, k.Record.Step)
		}
	}
	return steps
}

func TestASummaryIsListedAndRolledBackToAsItsRecordWas(t *testing.T) {
	s, first := summarized(t)
	info := s.c.reporter.List()[0]
	require.Equal(t, []any{"durable", uint32(1), int64(1000)}, []any{info.State, info.Bundles, info.Bytes})
	require.Empty(t, s.ask(backTo(1)).Error)
	_, choice := s.resume("run2")
	require.EqualValues(t, 1, choice.Step)
	require.Equal(t, first.Record.Bundles[0].Id, s.c.cat.Find(choice.Id).Record.Bundles[0].Id)
}

func TestVerifyReadsSummarizedCheckpointsOneAtATime(t *testing.T) {
	s, first := summarized(t)
	var read []int64
	s.c.Command(1, &pb.Command{Verb: pb.Command_VERIFY})
	s.between = func() { require.GreaterOrEqual(t, len(s.summarizedSteps()), 2) }
	for i := 0; s.answers[1] == nil && i < 100; i++ {
		s.finishTasks(func(task *tasks.Task) *pb.TaskReport {
			if step := task.Checkpoint.Record.Step; task.Kind == pb.Task_CHECK_STORE && !slices.Contains(read, step) {
				read = append(read, step)
			}
			if task.Checkpoint.Record.Step == 3 {
				return badInStore(task)
			}
			return succeed(task)
		})
	}
	require.ElementsMatch(t, []int64{1, 2, 3, 4, 5}, read)
	require.Len(t, s.answers[1].Findings, 1)
	require.Equal(t, first.Record.Id+2, s.answers[1].Findings[0].Id)
	require.False(t, s.answers[1].Findings[0].Mended)
}

func TestThePatrolFindsAPurgeOfASummarizedCheckpoint(t *testing.T) {
	for _, files := range []string{"00/*", "manifest-*"} {
		s, first := summarized(t)
		s.purge(first, files)
		for range 10 {
			s.finishTasks(badInStore)
		}
		require.Equal(t, "lost", s.c.reporter.List()[0].State, files)
		require.Equal(t, "durable", s.c.reporter.List()[1].State, files)
	}
}

func TestOneCopyOfASummarysManifestMendsTheOther(t *testing.T) {
	s, first := summarized(t)
	s.purge(first, "manifest-*.copy")
	s.pass(2 * time.Minute)
	require.False(t, ledger.ManifestSpoiled(t.Context(), s.store, first.Dir, first.Record.Id))
	require.Equal(t, []int64{1, 2, 3}, s.summarizedSteps())
}

func TestASummaryTakesNoOtherManifestForItsOwn(t *testing.T) {
	s, first := summarized(t)
	other := proto.CloneOf(first.Record)
	other.Bundles[0].Root = []byte("another")
	require.NoError(t, ledger.WriteManifest(t.Context(), s.store, first.Dir, other))
	require.Contains(t, s.ask(backTo(1)).Error, "no checkpoint of step 1")
	s.verify(succeed)
	require.Equal(t, "lost", s.c.reporter.List()[0].State)

	require.NoError(t, ledger.WriteManifest(t.Context(), s.store, first.Dir, first.Record))
	s.verify(succeed)
	require.Equal(t, "durable", s.c.reporter.List()[0].State)
}

func TestACopyOfASummarizedCheckpointStaysUntilTheStoreIsLookedAt(t *testing.T) {
	s, first := summarized(t)
	s.purge(first, "00/*")
	s.storeDown = true
	holding := &pb.Holding{Bundle: first.Record.Bundles[0].Id, Run: "run1", Seq: 1, Synced: true}
	s.ups[0].Report.Holdings = append(s.ups[0].Report.Holdings, holding)
	s.pass(time.Minute)
	require.Empty(t, s.obeyDrops())

	s.storeDown = false
	s.lead(s.c.cat)
	for range 3 {
		s.drainAndDrop()
	}
	s.requireInStore(first)
	require.NotContains(t, s.ups[0].Report.Holdings, holding)
	require.Equal(t, []int64{1, 2, 3}, s.summarizedSteps())
}

func TestALeaderWithNoMemoryForRecordsShedsDurableCopiesAndThenSkips(t *testing.T) {
	s := newStory(t)
	s.config.MostBundles = 3
	s.claim("first", "a", "b")
	for _, up := range s.ups {
		up.Hello.Settings.Keep = 100
	}
	s.lead(s.c.cat)
	run := s.launch("run1")
	for range 6 {
		s.saveOne(run)
		s.drainAndDrop()
	}
	require.Equal(t, []int64{1, 2, 3, 4, 5, 6}, s.steps())
	require.Len(t, s.ups[0].Report.Holdings, 3)

	for range 4 { // and no drain ends
		s.saveOne(run)
	}
	require.NotZero(t, s.c.cat.Outcome(9).GetId())
	require.Contains(t, s.c.cat.Outcome(10).GetSkip().GetDetail(), "the leader has no memory")
	s.saveOne(run, func(a *pb.AttemptReport) { a.Required = true })
	require.Nil(t, s.c.cat.Outcome(11), "it waits")
	s.drainAndDrop()
	require.NotZero(t, s.c.cat.Outcome(11).GetId())
}

// The leader of a new epoch reads manifests of 2,048 bundles. What more of them add is projected to 8,192 nodes and 1,000 checkpoints.
func TestAThousandDurableCheckpointsOfTheLargestJobTakeLittleMemory(t *testing.T) {
	const nodes, few, many = 2048, 10, 60
	heapWith := func(checkpoints uint64) float64 {
		s := newStory(t)
		entry := &pb.Ledger{Number: 1, Epoch: 1, Vacant: true, Job: "job", Size: nodes, KeepRule: "1000", Floor: ledger.BaseID(1) + checkpoints}
		for id := ledger.BaseID(1) + 1; id <= entry.Floor; id++ {
			record := &pb.Record{Id: id, Step: int64(id), Job: "job", Size: nodes, Run: 1, Atlas: &pb.Atlas{}}
			for node := range uint32(nodes) {
				record.Bundles = append(record.Bundles, &pb.Bundle{
					Id: id<<12 + uint64(node), Root: make([]byte, 32), Ranks: []*pb.Span{{First: node, Count: 1}}, Holders: []string{fmt.Sprint("node", node)},
				})
			}
			require.NoError(t, ledger.WriteManifest(t.Context(), s.store, ledger.Dir(id, id), record))
			entry.Durable = append(entry.Durable, &pb.DurableEntry{Id: id, Dir: ledger.Dir(id, id)})
		}
		require.NoError(t, ledger.Append(t.Context(), s.store, entry))
		s.holds = is[*storejob.Patrol] // since the bundles have no files
		before := liveHeap()
		s.claim("second", "a", "b")
		s.pass(time.Minute)
		require.Len(t, s.c.reporter.List(), int(checkpoints))
		defer runtime.KeepAlive(s)
		return float64(liveHeap() - before)
	}
	projected := (heapWith(many) - heapWith(few)) / (many - few) * 8192 / nodes * 1000
	t.Logf("%.0f MB", projected/1e6)
	require.Less(t, projected, 40e6)
}

func TestAStatusDuringTheLastDrainBearsASummaryWithAFlaw(t *testing.T) {
	s, first := summarized(t)
	run := s.ups[0].Report.Runs[0]
	run.Connected = 1
	s.saveOne(run)
	run.Connected = 0
	s.c.Command(1, &pb.Command{Verb: pb.Command_DRAIN, Wait: true})
	s.pass(5 * time.Second)
	s.holds = is[*storejob.Expand]
	s.c.copies.NoteFlaws(s.c.cat.Find(first.Record.Id), nil, true, "purged")
	s.pass(2 * time.Second)
	require.True(t, s.c.cat.Find(first.Record.Id).Summarized())
	require.NotNil(t, s.ask(&pb.Command{Verb: pb.Command_STATUS}).Status.ShrinkPrice)
}
