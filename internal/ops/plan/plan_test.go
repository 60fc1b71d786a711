package plan

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/retention"
)

func large() Config {
	return Config{
		Nodes: 2048, RackSize: 32, State: 40e9, Work: 20 * 24 * time.Hour, Interval: 5 * time.Minute, Slowdown: 600 * time.Millisecond,
		Relaunch: 15 * time.Second, MemoryRate: 40e9, NetworkRate: 5e9, DiskRate: 5e9, StoreRate: 40e9, Compression: 1,
		NodeFailure: 3 * time.Hour, Keep: 2, KeepDurable: 2, Copies: 2, Runs: 8,
	}
}

func simulated(t *testing.T, c Config) *Report {
	require.NoError(t, c.validate())
	r, err := average(t.Context(), c, newLayout(c))
	require.NoError(t, err)
	l := r.Lost
	require.InDelta(t, l.Total, l.Core+l.Pauses+l.Slowdown+l.Redone+l.Resuming+l.Allocations+l.Spares+l.Overlap+l.Keepers, 1e-6, "the causes add up")
	return r
}

func TestAgreesWithTheFirstOrderFormula(t *testing.T) {
	r := simulated(t, large())
	// cost/interval + (interval/2 + time to saved + time to resume)/MTBF
	require.InEpsilon(t, 100*(0.6/300+(150+16+16)/10800.0), r.Lost.Total, 0.08)
	require.InEpsilon(t, 2048.0/300, r.Saved/r.Durable, 0.05)
	require.LessOrEqual(t, r.DurableLagMeanS, 2*r.DrainS)
	require.InEpsilon(t, 4*2*40e9, r.DiskBytes, 0.01, "keep+2 checkpoints and their replicas")
	require.EqualValues(t, 3*2048*40e9, r.StoreBytes, "keep-durable+1")
}

func TestEachAllocationPaysForADrainAndAColdRead(t *testing.T) {
	c := large()
	c.Allocation = 12 * time.Hour
	require.InEpsilon(t, 100*2*2048/43200.0, simulated(t, c).Lost.Allocations, 0.05)
	c.Compression = 2
	require.InEpsilon(t, 100*2048/43200.0, simulated(t, c).Lost.Allocations, 0.05)
}

func TestOnlyOverlappingLossesCostTheNewestCheckpoint(t *testing.T) {
	c := large()
	c.Nodes, c.NodeFailure, c.RackFailure, c.Work = 64, 0, 10*time.Minute, 24*time.Hour
	r := simulated(t, c)
	require.Positive(t, r.Fallbacks)
	require.Less(t, r.Fallbacks, r.Failures/10)
}

func secondsResuming(c Config, r *Report) float64 {
	return r.Lost.Resuming / (100 - r.Lost.Total) * c.Work.Seconds()
}

// With so few checkpoints, most failures restore the one that was read at the allocation's start.
func TestAColdReadIsNotRepeatedAfterAFailure(t *testing.T) {
	c := large()
	c.Allocation, c.Interval, c.NodeFailure = 4*time.Hour, 2*time.Hour, 5*time.Hour
	r := simulated(t, c)
	require.Less(t, secondsResuming(c, r)/r.Failures, 30.0, "a cold read takes 2,048 s")
}

func TestAFallbackWaitsForTheDeadNodes(t *testing.T) {
	c := large()
	c.Nodes, c.NodeFailure, c.RackFailure, c.Work, c.Runs = 64, 0, 10*time.Minute, 24*time.Hour, 32
	hasty := simulated(t, c)
	c.RestoreWait = 2 * time.Minute
	r := simulated(t, c)
	require.Greater(t, secondsResuming(c, r)-secondsResuming(c, hasty), 0.8*r.Fallbacks*c.RestoreWait.Seconds())
}

func TestTheBestIntervalIsNearYoungs(t *testing.T) {
	c := large()
	c.Work = 5 * 24 * time.Hour
	r, err := Make(t.Context(), c)
	require.NoError(t, err)
	require.InEpsilon(t, 114, r.BestIntervalS, 0.45)
	require.Less(t, r.BestLost.Total, r.Lost.Total)
}

// The drain's share of the cost is the same at any interval, which misleads Young's formula.
func TestNoIntervalLosesLessThanTheBest(t *testing.T) {
	c := full()
	c.Work, c.Interval = 5*24*time.Hour, time.Hour
	r, err := Make(t.Context(), c)
	require.NoError(t, err)
	for _, c.Interval = range []time.Duration{time.Minute, 100 * time.Second, 150 * time.Second, 5 * time.Minute} {
		require.Less(t, r.BestLost.Total, 1.02*simulated(t, c).Lost.Total, c.Interval)
	}
}

func TestHopelessInputIsRefused(t *testing.T) {
	for name, change := range map[string]func(*Config){
		"one rack":         func(c *Config) { c.Nodes = 32 },
		"short allocation": func(c *Config) { c.Allocation = time.Hour },
		"endless":          func(c *Config) { c.Interval = time.Millisecond },
		"endless failures": func(c *Config) { c.NodeFailure = time.Millisecond },
		"never ahead":      func(c *Config) { c.NodeFailure = time.Second },
		"no progress":      func(c *Config) { c.Work, c.NodeFailure = time.Hour, 10*time.Second },
	} {
		c := large()
		change(&c)
		_, err := Make(t.Context(), c)
		require.Equal(t, errcode.Invalid, errcode.CodeOf(err), name)
	}
}

func TestAnInterruptEndsTheSimulation(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Make(ctx, large())
	require.ErrorIs(t, err, context.Canceled)
}

func TestThinnedCheckpointsTakeTheirSpace(t *testing.T) {
	c := large()
	c.Runs, c.KeepTerms = 1, retention.Stored("6h:4,1d:7").Terms
	require.EqualValues(t, (3+4+7-1)*2048*40e9, simulated(t, c).StoreBytes, "one is the first of both its periods")
	c.KeepTerms = retention.Stored("9000steps:5").Terms
	require.ErrorContains(t, c.validate(), "--step")
	c.Step = time.Second
	require.GreaterOrEqual(t, simulated(t, c).StoreBytes, int64((2+5)*2048*40e9))
}

func TestLessMemoryCostsADisklessJobMoreWork(t *testing.T) {
	c := large()
	c.Diskless, c.Keep, c.Compression = true, 1, 2
	lost := 0.0
	for _, states := range []float64{2.65, 2.15, 1.1} {
		c.Memory = int64(states * 40e9)
		r := simulated(t, c)
		require.InEpsilon(t, c.Memory, r.MemoryBytes, 0.1, "%v states", states)
		require.Greater(t, r.Lost.Total, 1.5*lost, "%v states", states)
		require.Equal(t, states < 2.5, r.Skipped > 0, "%v states", states)
		lost = r.Lost.Total
	}
	c.Memory = 39e9
	require.ErrorContains(t, c.validate(), "one snapshot")
}

func TestAFailureCostsDisklessNodesTheirDrain(t *testing.T) {
	c := large()
	c.Keep, c.NodeFailure = 1, time.Hour
	withDisks := simulated(t, c)
	c.Diskless = true
	require.Less(t, simulated(t, c).Durable, 0.9*withDisks.Durable)
}
