package supervisor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestAReplacedNodeIsGivenBackOnlyIfNothingNeedsIt(t *testing.T) {
	old := []string{"old"}
	for name, test := range map[string]struct {
		change func(*pb.Status)
		want   Surplus
	}{
		"forgotten":            {func(*pb.Status) {}, Surplus{old, old}},
		"still a member":       {func(s *pb.Status) { s.Nodes[0].Forgotten = false }, Surplus{Replaced: old}},
		"under repair":         {func(s *pb.Status) { s.Checkpoints[0].BundlesShort = 1 }, Surplus{Replaced: old}},
		"never repaired":       {func(s *pb.Status) { s.Checkpoints[0].BundlesShort, s.Nodes[0].DownForMs = 1, time.Hour.Milliseconds() }, Surplus{}},
		"with a pin's copy":    {func(s *pb.Status) { s.Checkpoints[0].BundlesUnreachable = 1 }, Surplus{}},
		"a checkpoint is lost": {func(s *pb.Status) { s.Checkpoints[0].State = "lost" }, Surplus{}},
		"back":                 {func(s *pb.Status) { s.Nodes[0].Up = true }, Surplus{}},
		"another is down":      {func(s *pb.Status) { s.Nodes[1].Up = false }, Surplus{}},
		"the second domain":    {func(s *pb.Status) { s.Nodes[1].Hello.Domain = "west" }, Surplus{}},
		"a new leader":         {func(s *pb.Status) { s.Gathering = true }, Surplus{}},
		"the store is down":    {func(s *pb.Status) { s.StoreError = "down" }, Surplus{}},
	} {
		s := newSupervisor(Config{}, Shape{}, runPrefix+"a", start)
		s.phase, s.Nodes, s.layout.slots, s.layout.used["old"] = running, []string{"old", "a", "b"}, []string{"a", "b"}, true
		s.Status = &pb.Status{Checkpoints: []*pb.CheckpointInfo{{Id: 1, State: "saved"}}, Nodes: []*pb.NodeStatus{
			{Hello: &pb.Hello{Name: "old", Domain: "east"}, Forgotten: true},
			{Hello: &pb.Hello{Name: "a", Domain: "east"}, Up: true},
			{Hello: &pb.Hello{Name: "b", Domain: "west"}, Up: true},
		}}
		test.change(s.Status)
		require.Equal(t, test.want, s.layout.surplus(s.Observation, s.phase == running), name)
	}
}
