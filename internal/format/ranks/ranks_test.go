package ranks

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"halyard.example/kedge/internal/format/pb"
)

func TestSpansHoldExactlyTheirRanks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		set := rapid.SliceOfDistinct(rapid.Uint32Range(0, 60), rapid.ID).Draw(t, "ranks")
		spans := Spans(set)
		require.ElementsMatch(t, set, slices.Collect(All(spans)))
		require.Equal(t, len(set), Count(spans))
		for r := range uint32(62) {
			require.Equal(t, slices.Contains(set, r), Contains(spans, r))
		}
	})
}

func TestString(t *testing.T) {
	require.Equal(t, "0-2,16-48/16,50", String(Spans([]uint32{0, 1, 2, 16, 32, 48, 50})))
}

func TestOwnersNeedsEveryRankOnce(t *testing.T) {
	even, odd := &pb.Bundle{Ranks: Spans([]uint32{0, 2})}, &pb.Bundle{Ranks: Spans([]uint32{1, 3})}
	owners, err := Owners([]*pb.Bundle{even, odd}, 4)
	require.NoError(t, err)
	require.Equal(t, []int32{0, 1, 0, 1}, owners)
	_, err = Owners([]*pb.Bundle{even}, 4)
	require.ErrorContains(t, err, "rank 1 is missing")
	_, err = Owners([]*pb.Bundle{even, even}, 4)
	require.ErrorContains(t, err, "both claim to be rank 0")
	_, err = Owners([]*pb.Bundle{even, odd}, 3)
	require.ErrorContains(t, err, "rank 3 is outside")
}
