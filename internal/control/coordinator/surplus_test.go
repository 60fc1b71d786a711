package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestAHedgedCopyGoesOnlyWhileTheOthersAreSynced(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c")
	run := s.launch("run1")
	s.capture(run)()
	s.pass(5 * time.Second)
	require.Len(t, s.c.reporter.List(), 1)
	drops := func() (nodes []string) {
		s.pass(2 * time.Second)
		for _, n := range s.c.fleet.Live() {
			if len(s.sent[n.Name()].Orders.Drop) > 0 {
				nodes = append(nodes, n.Name())
			}
		}
		return nodes
	}

	partners := s.ups[1].Report.Holdings[0]
	partners.Synced = false
	s.ups[2].Report.Holdings = []*pb.Holding{{Bundle: partners.Bundle, Run: run.Id, Seq: 1, Synced: true}}
	require.Empty(t, drops())
	partners.Synced = true
	require.Equal(t, []string{"c"}, drops())
	s.ups[0].Report.Holdings = nil
	require.Empty(t, drops())
}
