package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/format/pb"
)

func TestTheDrainsOfAllNodesShareOneRateCap(t *testing.T) {
	const nodes, limit = 6, 6_000_000
	s := newStory(t)
	s.claim("first", "a", "b", "c", "d", "e", "f")
	s.hello.Settings.DrainBytesPerS = limit
	for i, up := range s.ups {
		b := &pb.Bundle{Id: uint64(i + 1), Ranks: []*pb.Span{{First: uint32(i), Count: 1, Stride: 1}}}
		up.Report.Runs = []*pb.RunReport{{
			Id: "run1", Job: "job", Size: nodes, Ranks: b.Ranks, Connected: 1, Active: true, Attempts: []*pb.AttemptReport{{Seq: 1, Step: 1, Bundle: b}},
		}}
		for _, holder := range []*pb.Up{up, s.ups[(i+1)%nodes]} {
			holder.Report.Holdings = append(holder.Report.Holdings, &pb.Holding{Bundle: b.Id, Run: "run1", Seq: 1, Synced: true})
		}
	}
	s.pass(5 * time.Second)
	for range nodes {
		var sum int64
		for _, n := range s.c.fleet.Live() {
			for _, order := range s.sent[n.Name()].Orders.Tasks {
				require.Positive(t, order.BytesPerS, "0 is no cap")
				sum += order.BytesPerS
			}
		}
		require.InDelta(t, limit, sum, float64(len(s.c.tasks.All())), "%d drains, hedges included", len(s.c.tasks.All()))
		first := s.c.tasks.All()[slices.IndexFunc(s.c.tasks.All(), func(t *tasks.Task) bool { return !t.Ended() })]
		report := s.ups[first.Node.Session()-1].Report
		report.Tasks = append(report.Tasks, &pb.TaskReport{Id: first.ID(), Done: true})
		s.pass(time.Second)
	}
}

func TestAnOldPinFreesItsLocalCopiesOnlyOnceItIsDurable(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.save(run, 0, 1)
	pin := s.c.cat.Find(s.c.cat.LastId)
	s.c.Command(1, &pb.Command{Verb: pb.Command_PIN, Id: pin.Record.Id})
	s.save(run, 0, 1)
	s.save(run, 0, 1)
	require.Empty(t, s.sent["a"].Orders.Drop)
	s.finishTasks(func(*tasks.Task) *pb.TaskReport { return &pb.TaskReport{} })
	require.True(t, pin.Durable())
	require.Equal(t, []uint64{pin.Record.Bundles[0].Id}, s.sent["a"].Orders.Drop)
	require.Same(t, pin, s.c.cat.Find(pin.Record.Id))
}
