package restore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/tier"
)

func TestMoreChunksThanFitDoNotPushEachOtherOut(t *testing.T) {
	const fit = mostRecentBytes / bundle.ChunkBytes
	var c recentChunks
	defer c.close()
	pool := tier.NewPool(0, func() {})
	chunk := make([]byte, bundle.ChunkBytes)
	round := func(bundleID uint64) (found int) {
		for rank := range uint32(2 * fit) {
			id := chunkID{bundleID, bundle.Ref{Rank: rank}}
			if c.use(id, func(kept []byte) { require.Equal(t, byte(rank), kept[0]) }) {
				found++
			}
			chunk[0] = byte(rank)
			c.offer(pool, id, chunk)
			require.LessOrEqual(t, c.bytes, mostRecentBytes)
		}
		return found
	}
	require.Zero(t, round(1))
	require.EqualValues(t, fit, round(1))
	for range idleLookups / fit {
		round(2)
	}
	require.EqualValues(t, fit, round(2), "idle chunks give way")
}
