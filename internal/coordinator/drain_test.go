package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/pb"
)

// progress has every node report on its tasks.
func (s *story) progress(bytes int64, done bool) {
	for _, up := range s.ups {
		up.Report.Tasks = nil
		for _, t := range s.c.nodes[up.Hello.Name].tasks {
			up.Report.Tasks = append(up.Report.Tasks, &pb.TaskReport{Id: t.id, BytesDone: bytes, Done: done})
		}
	}
}

// A drain of two minutes ends with step 2 saved and step 3 on its way.
func TestTheNextDrainWaitsOnlyBrieflyForAFresherCheckpoint(t *testing.T) {
	for delay, step := range map[time.Duration]int64{4 * time.Second: 3, 15 * time.Second: 2} {
		s := newStory(t)
		s.claim("first", "a", "b")
		run := s.launch("run1")
		s.pass(5 * time.Second)
		for range 2 {
			s.capture(run)()
			s.pass(5 * time.Second)
		}
		for i := range int64(11) {
			s.progress(i+1, false)
			s.pass(10 * time.Second)
		}
		replicate := s.capture(run)
		s.progress(12, true)
		s.pass(delay)
		replicate()
		s.pass(5 * time.Second)
		require.Equal(t, step, s.c.cat.Find(s.c.cat.Drain.Id).GetRecord().GetStep())
	}
}

// Nothing ends on stripe 0, and it must not collect the slots of the others.
func TestAStalledStripeKeepsOnlyItsOwnSlots(t *testing.T) {
	const nodes, stripes = 40, 4
	s := newStory(t)
	var names []string
	for i := range nodes {
		names = append(names, string(rune('A'+i)))
	}
	s.claim("first", names...)
	s.c.slots = newSlots(stripes, 0)
	for i, up := range s.ups {
		b := &pb.Bundle{Id: uint64(i + 1), Ranks: []*pb.Span{{First: uint32(i), Count: 1, Stride: 1}}}
		up.Report.Runs = []*pb.RunReport{{
			Id: "run1", Job: "job", Size: nodes, Ranks: b.Ranks, Connected: 1, Active: true, Attempts: []*pb.AttemptReport{{Seq: 1, Step: 1, Bundle: b}},
		}}
		for _, holder := range []*pb.Up{up, s.ups[(i+1)%nodes]} {
			holder.Report.Holdings = append(holder.Report.Holdings, &pb.Holding{Bundle: b.Id, Run: "run1", Seq: 1, Synced: true})
		}
	}
	for range 15 {
		s.pass(time.Second)
		for _, up := range s.ups {
			for _, task := range s.c.nodes[up.Hello.Name].tasks {
				up.Report.Tasks = append(up.Report.Tasks, &pb.TaskReport{Id: task.id, Done: task.position%stripes != 0})
			}
		}
	}
	require.Len(t, s.c.tasks, firstStripeSlots)
	for position, stored := range s.c.cat.Checkpoints[0].InStore {
		require.Equal(t, position%stripes != 0, stored, position)
	}
}
