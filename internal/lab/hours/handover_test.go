//go:build faketime

package hours

import (
	"context"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/format/pb"
)

// By way of the store, it would take 4,000 s.
func TestHandOver(t *testing.T) { require.Less(t, handOver(t, 0, 0), 2*time.Minute) }

func TestHandOverAtTheLinksPaceLong(t *testing.T) {
	require.Less(t, handOver(t, 0, 0).Seconds(), 3+1.5*nodeBytes/linkRate)
}

func TestHandOverWhileTheModelStartsLong(t *testing.T) {
	require.Less(t, handOver(t, time.Minute, 0), time.Minute+3*time.Second)
}

// That heartbeat gives the pace of 4,000 nodes, at which an election is waited for for 7 s.
func TestHandOverWaitsForNoElectionLong(t *testing.T) {
	require.Less(t, handOver(t, time.Minute, 2*time.Second), time.Minute+7*time.Second)
}

// handOver plays both launchers, in the middle of a drain, and returns how long the job stood still.
func handOver(t *testing.T, startUp, heartbeat time.Duration) (stood time.Duration) {
	w := newWorldAt(t, 4, heartbeat)
	w.store.rate.Store(storeRate)
	w.slowEnd = true
	client, err := operator.Dial(t.Context(), filepath.Join(w.dir, "store"))
	require.NoError(t, err)
	defer client.Close()
	do := func(command *pb.Command) *pb.Status {
		answer, err := client.Do(t.Context(), command)
		require.NoError(t, err)
		return answer.Status
	}
	place := func(allocation string) (hosts []*pb.Hello, stages []*pb.Stage) {
		status := &pb.Status{}
		for ; status.Allocation != allocation || len(status.Nodes) < len(w.nodes); time.Sleep(50 * time.Millisecond) {
			status = do(&pb.Command{Verb: pb.Command_STATUS})
		}
		for _, n := range status.Nodes[:working] {
			stages = append(stages, &pb.Stage{Node: n.Hello.Name, Ranks: []*pb.Span{{First: uint32(len(hosts)), Count: ranksPerNode, Stride: 1}}})
			hosts = append(hosts, slices.Repeat([]*pb.Hello{n.Hello}, ranksPerNode)...)
		}
		return hosts, stages
	}
	hosts, _ := place("first")
	require.NoError(t, w.launch(t.Context(), "old", hosts, 2))
	old := w.nodes
	for _, n := range old {
		t.Cleanup(n.stop)
	}
	w.nodes = nil
	w.start("second", true)

	began := time.Now()
	do(&pb.Command{Verb: pb.Command_TAKE_OVER, From: "first", To: "second"})
	do(&pb.Command{Verb: pb.Command_HAND_OVER, From: "first", To: "second", Id: do(&pb.Command{Verb: pb.Command_STATUS}).Epoch})
	hosts, stages := place("second")
	do(&pb.Command{Verb: pb.Command_STAGE, Stages: stages, Size: uint32(len(hosts)), AfterRun: "old"})
	time.Sleep(startUp)
	w.beforeStep = func(context.Context, int, int64) { stood = time.Since(began) }
	require.NoError(t, w.launch(t.Context(), "new", hosts, 3))

	t.Log("the job stood still for", stood)
	require.Equal(t, []int64{0, 2}, w.resumed)
	status := do(&pb.Command{Verb: pb.Command_STATUS})
	require.Nil(t, status.Handover)
	require.Zero(t, status.Floor, "the store had nothing")
	require.Positive(t, status.Drain.BytesDone)
	for _, n := range status.Nodes {
		require.Zero(t, n.Usage.StoreRead)
	}
	return stood
}
