package plan

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMostRoundsAgreesWithDealingPiecesOut(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, c := range []struct{ mean, cores, nodes float64 }{{0.05, 7, 4}, {3, 7, 24}, {95, 128, 50}, {400, 7, 4}} {
		const steps = 4000
		var sum float64
		for range steps {
			var most float64
			for range int(c.nodes) {
				pieces := 0.0
				for at := random.ExpFloat64(); at < c.mean; at += random.ExpFloat64() {
					pieces++
				}
				most = max(most, pieces)
			}
			sum += math.Ceil(most / c.cores)
		}
		require.InEpsilon(t, sum/steps, mostRounds(c.mean, c.cores, c.nodes), 0.08, "%+v", c)
	}
}

func TestSlowdownIsTheEvenShareAtBestAndGrowsWithTheNodes(t *testing.T) {
	c := large()
	c.Node = &Node{Cores: 128, SaveRate: 100e9, PackRate: 80e9, Barrier: time.Hour}
	drained := 40e9 * 300 / 2048
	even := 40e9/100e9 + drained/80e9 + drained/100e9/2
	require.InEpsilon(t, even, c.slowdown(), 0.05, "with no barriers, nobody waits for another")

	c.Node.Barrier = 20 * time.Millisecond
	many := c.slowdown()
	c.Nodes, c.StoreRate = 64, c.StoreRate/32
	require.Greater(t, many, c.slowdown())
	require.Greater(t, c.slowdown(), even)
}
