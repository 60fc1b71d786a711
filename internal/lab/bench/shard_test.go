package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/codec"
)

func filled(t *testing.T, rank int, generation uint64, passes int) *shard {
	s, err := newShard(1<<20, 4, 1, rank)
	require.NoError(t, err)
	require.NoError(t, s.rewrite(generation, passes, func(string) error { return nil }, func() {}))
	return s
}

func TestCheckNoticesAnyWrongData(t *testing.T) {
	s := filled(t, 0, 5, 3)
	require.NoError(t, s.check(5))
	require.Error(t, s.check(4), "stale data")

	other := filled(t, 1, 5, 1)
	other.regions, s.regions = s.regions, other.regions
	require.Error(t, s.check(5), "another rank's data")

	s = filled(t, 0, 5, 1)
	last := s.regions[len(s.regions)-1].words
	last[len(last)-1] ^= 1 << 40
	require.ErrorContains(t, s.check(5), "field3")
}

func TestDataDoesNotCompress(t *testing.T) {
	pieces, _ := filled(t, 0, 1, 1).pieces()
	encoded, _ := codec.Encode(nil, pieces[0])
	require.Len(t, encoded, len(pieces[0]))
}

func TestShardsAreUnevenAroundTheirMean(t *testing.T) {
	for _, size := range []int{7, 8} {
		var total int64
		sizes := map[int64]bool{}
		for rank := range size {
			bytes := shardBytes(1<<20, 1, rank, size)
			total, sizes[bytes] = total+bytes, true
		}
		require.EqualValues(t, size<<20, total)
		require.Len(t, sizes, size)
	}
}
