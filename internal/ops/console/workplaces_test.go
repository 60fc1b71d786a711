package console

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/control/health/healthtest"
	"halyard.example/kedge/internal/format/pb"
)

func TestStatusSaysWhereTheAgentsWork(t *testing.T) {
	s := healthtest.Troubled(8, 4) // two are down
	for _, n := range s.Nodes {
		n.Usage = &pb.Usage{Workplace: &pb.Workplace{Seating: pb.Seating_FREE_CORES, Cores: "127"}}
	}
	s.Nodes[7].Usage.Workplace = &pb.Workplace{Seating: pb.Seating_RANKS_CORES, Cores: "0-127"}
	text := screen(s, health.Summarize(s))
	requireOneScreen(t, text)
	require.Contains(t, text, "Agents    on free cores (5 nodes), on the ranks' cores (1 node)\n")
	require.Regexp(t, `(?s)free cores: 127 .*the ranks' cores: 0-127`, nodeTable(s, health.Summarize(s)))
}
