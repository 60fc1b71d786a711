package supervisor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func (w *world) sickenRack(rack string) {
	for _, n := range w.state.Nodes {
		if n.Hello.Domain == rack {
			n.Sick, n.SickDomain, n.Troubles = rack+" loses packets", true, 1
		}
	}
}

func TestASickRackIsReplacedWholeInOneRelaunch(t *testing.T) {
	w := newWorld(t, 6, Config{Spares: 2})
	w.sickenRack("r0")
	w.down(1)
	w.pass(time.Minute)
	w.wantOn("n5 n4 n2 n3")
	require.Equal(t, 1, w.kills)
	require.Contains(t, w.log, "r0 loses packets")
}

func TestASickRackWhoseNodesAllLiveIsReplacedInOneRelaunch(t *testing.T) {
	w := newWorld(t, 6, Config{Spares: 2})
	w.sickenRack("r0")
	w.pass(time.Minute)
	w.wantOn("n4 n5 n2 n3")
	require.Equal(t, 1, w.kills)
}

func TestWithTooFewSparesTheJobKeepsItsSickRackUntilANodeIsDead(t *testing.T) {
	w := newWorld(t, 5, Config{Spares: 1})
	w.sickenRack("r0")
	w.down(0)
	w.state.Nodes[0].Verdict = pb.NodeStatus_AWAITED
	w.pass(time.Minute)
	require.Zero(t, w.kills)
	require.Contains(t, w.log, "r0 loses packets; the job goes on with n0, n1, as too few spares are well")
	w.state.Nodes[0].Verdict = pb.NodeStatus_LOST
	w.pass(time.Second)
	w.wantOn("n4 n1 n2 n3")
}

func TestASpareThatHasHadTroubleComesAfterTheOthers(t *testing.T) {
	w := newWorld(t, 6, Config{Spares: 3})
	w.state.Nodes[3].Troubles = 1
	w.down(2)
	w.pass(time.Second)
	w.wantOn("n0 n1 n4")
}
