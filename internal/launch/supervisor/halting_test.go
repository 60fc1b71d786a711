package supervisor

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/ending"
)

func TestAJobThatHangsAsItStopsIsNotWaitedFor(t *testing.T) {
	w := newWorld(t, 2, Config{HangAfter: time.Minute})
	w.save(1)
	w.state.Run.Size, w.sent = 4, []os.Signal{syscall.SIGUSR1}
	w.pass(50 * time.Second)
	require.Zero(t, w.kills)
	w.pass(20 * time.Second)
	require.Equal(t, 1, w.kills)
	w.wantSaid(1, "no rank has called Kedge for")
	w.wantSaid(1, "3 of its 4 ranks have left, so they may not have stopped at one step")
}

func TestAnHeirOfKeepersTakesASmallerSizeOrIsRequeued(t *testing.T) {
	kept := &pb.Status{Allocation: "k", WithKeepers: true, Successors: []*pb.Successor{{Allocation: "b", Nodes: make([]*pb.Hello, 2)}}}
	for name, c := range map[string]struct {
		status *pb.Status
		sizes  []int
		asks   bool
		place  ending.Place
	}{
		"with sizes":               {kept, []int{3, 2}, true, ending.Here},
		"with none":                {kept, nil, false, ending.Here},
		"the other runs the model": {heldByA(2), []int{3, 2}, false, ending.WithHolder},
	} {
		l := NewLobby(Config{NodeWait: nodeWait, Sizes: c.sizes}, Shape{Allocation: "b", Names: []string{"n0", "n1", "n2"}}, c.status.Allocation, false, start)
		var e Entry
		for now := start; e.Ask == nil && e.Result == nil; now = now.Add(time.Second) {
			e = l.Decide(Glimpse{Now: now, Status: c.status})
		}
		if require.Equal(t, c.asks, e.Ask != nil, name); !c.asks {
			require.Equal(t, []any{ending.Nodes, c.place}, []any{e.Result.Cause, e.Result.Place}, name)
		}
	}
}
