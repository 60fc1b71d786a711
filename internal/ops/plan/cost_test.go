package plan

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func full() Config {
	c := large()
	c.Node = &Node{Cores: 128, PackRate: 80e9, SaveRate: 100e9, DiskWorkRate: 1000e9, StoreWorkRate: 400e9, CoreRate: 2e9, Barrier: 20 * time.Millisecond, Slowest: 1}
	return c
}

func TestTheGreatestAgreesWithDrawingNumbers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, c := range []struct{ mean, count float64 }{{0.05, 28}, {3, 24}, {19, 100}, {400, 4}} {
		const draws = 2000
		var sum float64
		for range draws {
			var most float64
			for range int(c.count) {
				number := 0.0
				for at := random.ExpFloat64(); at < c.mean; at += random.ExpFloat64() {
					number++
				}
				most = max(most, number)
			}
			sum += most
		}
		require.InEpsilon(t, sum/draws, greatest(c.mean, c.count), 0.05, "%+v", c)
	}
}

func TestOnlyWorkOffTheBeatCostsMoreAtShorterSteps(t *testing.T) {
	c := full()
	slow := c.cost()
	require.Greater(t, slow.Copy, 40e9/100e9, "the even share")
	c.Node.Barrier = time.Millisecond
	require.Equal(t, []float64{slow.Copy, slow.Disk, slow.Drain}, []float64{c.cost().Copy, c.cost().Disk, c.cost().Drain})
	c.Node.InterruptRate = 400e9
	require.Greater(t, c.cost().Copy, 1.5*slow.Copy)
}

func TestADrainCostsOneChunksWorkAtEachBeat(t *testing.T) {
	c := full()
	c.Compression = 2
	// A node has 19 chunks of 1 MiB a second, each on a core of its own.
	require.InEpsilon(t, c.growth()*300*(1<<20)*128*(1/400e9+1/1000e9), c.cost().Drain, 1e-6)
}

func TestCompressionIsPaidOnceAndShrinksTheRest(t *testing.T) {
	c := full()
	raw, rawTime := c.cost(), c.saveTime()
	require.InDelta(t, 0.5, raw.Pack, 1e-9, "the burst tries every chunk")
	require.Positive(t, raw.Disk)
	c.Compression = 2
	require.InDelta(t, 0.5, c.cost().Pack, 1e-9)
	require.InEpsilon(t, raw.Copy/2, c.cost().Copy, 0.01)
	require.InDeltaSlice(t, []float64{1 + 1 + 16, 1 + 1 + 8}, []float64{rawTime, c.saveTime()}, 0.01, "the pause, the burst and the disk")
	c.Node.Barrier = time.Millisecond
	require.InDelta(t, 2*0.5*4/5, c.cost().Pack, 1e-9, "each step of 1 ms waits for a turn of 4")
	c.Diskless = true
	require.Zero(t, c.cost().Disk)
}

func TestIdleAgentsCostTheirShareAtAnyInterval(t *testing.T) {
	c := full()
	c.NodeFailure, c.RackFailure = 0, 0
	stretch := func() float64 { return 100 / (1 - simulated(t, c).Lost.Total/100) }
	for _, c.Interval = range []time.Duration{5 * time.Minute, time.Hour} {
		c.Node.IdlePercent = 0
		without := stretch()
		c.Node.IdlePercent = 0.2
		require.InDelta(t, 0.2*c.growth(), stretch()-without, 0.01)
	}
}

func TestAFreeCoreCostsTheSameOnAnyNumberOfLikeNodes(t *testing.T) {
	few, many := full(), full()
	few.Nodes, many.Nodes = 4, 8192
	require.InDelta(t, few.Prices().FreeCore, many.Prices().FreeCore, 1e-9)
	require.Greater(t, many.Prices().FullNode, 2*few.Prices().FullNode)
	// The core, the burst, and a save of 1 + 1 + 20 s.
	require.InEpsilon(t, 100*(1.0/128+0.5/300+22.0/10800), many.Prices().FreeCore, 0.01)
	require.Equal(t, []AgentCore{NoCore, FreeCore}, []AgentCore{few.Prices().cheaper(), many.Prices().cheaper()})
}

func TestOnlyACoreThatTheJobGivesUpIsLost(t *testing.T) {
	c := full()
	c.AgentCore = SpareCore
	spare := simulated(t, c).Lost
	c.AgentCore = FreeCore
	require.Zero(t, spare.Core)
	require.InEpsilon(t, 100.0/128, simulated(t, c).Lost.Total-spare.Total, 0.03)
}

func TestADrainThatRestsTradesItsCostForLag(t *testing.T) {
	c := full()
	c.Node.StoreWorkRate, c.Pause, c.NodeFailure, c.RackFailure = 40e9, time.Second, 0, 0
	busy := simulated(t, c)
	c.DurableWithin = 3 * time.Hour
	resting := simulated(t, c)
	require.Less(t, resting.Durable, busy.Durable/3)
	require.Less(t, resting.Lost.Slowdown, busy.Lost.Slowdown/2)
	require.InEpsilon(t, busy.Lost.Pauses, resting.Lost.Pauses, 0.1)
	require.Greater(t, resting.DurableLagMeanS, 1.5*busy.DurableLagMeanS)
	require.Less(t, resting.DurableLagMaxS, c.DurableWithin.Seconds())
}

func TestLentCoresLoseOnlyTheirWork(t *testing.T) {
	c := full()
	c.Node.Barrier, c.Node.Loan = time.Millisecond, 300*time.Millisecond
	require.InDelta(t, 0.3+2*0.2*4/5, c.cost().Pack, 1e-9)
}
