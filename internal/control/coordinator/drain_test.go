package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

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
