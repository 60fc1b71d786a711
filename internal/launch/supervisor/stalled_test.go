package supervisor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestAHangBesideANodeThatIsAwaitedIsThatNodesLoss(t *testing.T) {
	w := newWorld(t, 4, Config{Spares: 1, HangAfter: 3 * time.Second})
	w.down(0)
	w.state.Nodes[0].Verdict = pb.NodeStatus_AWAITED
	for idle := time.Duration(0); w.kills == 0 && idle < time.Minute; idle += time.Second {
		for _, n := range w.state.Nodes[1:3] {
			n.Connected, n.IdleMs = 1, idle.Milliseconds()
		}
		w.pass(time.Second)
	}
	w.wantOn("n3 n1 n2")
	require.Equal(t, "lost n0", w.failure.Cause)
	require.Zero(t, w.crashes)
}
