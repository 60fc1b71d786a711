package supervisor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestAMemberAsksOnlyForTheSparesThatItWouldUse(t *testing.T) {
	lose := func(n *pb.NodeStatus) { n.Up, n.DownForMs = false, 10_000 }
	for name, c := range map[string]struct {
		spares int
		fault  func(*pb.Status)
		want   Shortage
	}{
		"no fault":           {0, func(*pb.Status) {}, Shortage{}},
		"a rack":             {0, func(s *pb.Status) { lose(s.Nodes[0]); lose(s.Nodes[1]) }, Shortage{Spares: 2, Unfit: []string{"n0", "n1"}}},
		"a sick node":        {0, func(s *pb.Status) { s.Nodes[1].Sick = "is late" }, Shortage{Spares: 1, Unfit: []string{"n1"}}},
		"a spare of its own": {1, func(s *pb.Status) { lose(s.Nodes[0]) }, Shortage{Unfit: []string{"n0"}}},
		"a waiting epoch":    {0, func(s *pb.Status) { lose(s.Nodes[0]); s.Waiting = "for n0" }, Shortage{Spares: 1, Unfit: []string{"n0"}}},
		"too few nodes":      {0, func(s *pb.Status) { s.Waiting, s.TooFewNodes = "for half", true }, Shortage{Leaderless: true}},
	} {
		w := newWorld(t, 4, Config{Spares: c.spares})
		c.fault(w.state)
		require.Equal(t, c.want, w.Decide(Observation{Now: w.clock, Status: w.state, Nodes: []string{"n0", "n1", "n2", "n3"}}).Shortage, name)
	}
}
