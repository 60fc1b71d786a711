package changes

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
)

func overTheWire[M proto.Message](t *testing.T, sent, received M) M {
	data, err := proto.Marshal(sent)
	require.NoError(t, err)
	require.NoError(t, proto.Unmarshal(data, received))
	return received
}

func someIDs(random *rand.Rand) []uint64 {
	ids := map[uint64]bool{}
	for range random.IntN(2 * worthShortening) {
		ids[random.Uint64N(2*worthShortening)] = true
	}
	return slices.Sorted(maps.Keys(ids))
}

func TestThePictureIsWhatTheNodeHas(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var reporter Reporter
	var picture Picture
	for range 2000 {
		whole := &pb.Up{Report: &pb.Report{}, Records: someIDs(random)}
		for _, id := range someIDs(random) {
			whole.Report.Holdings = append(whole.Report.Holdings, &pb.Holding{Bundle: id, Synced: random.IntN(4) == 0})
		}
		up := proto.CloneOf(whole)
		slices.Reverse(up.Report.Holdings)
		slices.Reverse(up.Records)
		reporter.Shorten(up)
		picture.Take(overTheWire(t, up, &pb.Up{}))
		require.True(t, proto.Equal(whole, &pb.Up{Report: &pb.Report{Holdings: picture.Holdings()}, Records: picture.Records()}))
	}
}

func TestOrdersArriveWhole(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var leader, node Orders
	for i := range 2000 {
		whole := &pb.Down{Term: 1, Forget: someIDs(random)}
		if i%3 > 0 {
			whole.Orders = &pb.Orders{Drop: someIDs(random), Dispensable: someIDs(random), Lasting: someIDs(random)}
		}
		kept := proto.CloneOf(whole)
		down := overTheWire(t, leader.Shorten(kept), &pb.Down{})
		node.Complete(down)
		require.True(t, proto.Equal(whole, down))
		require.True(t, proto.Equal(whole, kept), "the leader compares its next orders with these")
	}
}

func TestOrdersDoNotGrowWithTheirLists(t *testing.T) {
	var leader Orders
	var list []uint64
	for id := range uint64(2000) {
		list = append(list, id)
		require.Less(t, proto.Size(leader.Shorten(&pb.Down{Orders: &pb.Orders{Dispensable: list, Lasting: list}})), 200)
	}
}
