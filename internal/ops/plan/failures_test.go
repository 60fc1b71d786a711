package plan

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// chained has allocations of 12 hours, in which no lost node returns.
func chained() Config {
	c := large()
	c.Allocation, c.Compression, c.Repair, c.NodeWait = 12*time.Hour, 2, 24*time.Hour, 10*time.Minute
	return c
}

func TestSparesAreHeldAndRunOut(t *testing.T) {
	c := chained()
	c.Spares = 2
	few := simulated(t, c)
	mean := c.stopAfter() / c.NodeFailure.Seconds()
	require.InDelta(t, 1-math.Exp(-mean)*(1+mean+mean*mean/2), few.Starved/few.Allocations, 0.07, "a third failure ends an allocation")
	c.Spares = 16
	many := simulated(t, c)
	require.Zero(t, many.Starved)
	require.InDelta(t, 100*16.0/2064, many.Lost.Spares, 1e-9)
	require.Less(t, many.Lost.Total, few.Lost.Total)
	require.Greater(t, many.Lost.Total, many.Lost.Wall)
}

func TestNoNumberOfSparesLosesLessThanTheBest(t *testing.T) {
	for _, racksFail := range []time.Duration{0, 12 * time.Hour} {
		c := chained()
		c.RackFailure = racksFail
		c.Spares = c.bestSpares()
		require.Equal(t, racksFail > 0, c.Spares > c.RackSize, "%d spares", c.Spares)
		best := simulated(t, c).Lost.Total
		for _, c.Spares = range []int{0, 4, 20, 40, 128} {
			require.Less(t, best, 1.03*simulated(t, c).Lost.Total, "%d spares", c.Spares)
		}
	}
	c := chained()
	c.NodeFailure = 0
	require.Zero(t, c.bestSpares())
}

func TestAJobWithNoSpareWaitsForAQuickRepair(t *testing.T) {
	c := large()
	without := secondsResuming(c, simulated(t, c))
	c.Repair, c.NodeWait = 5*time.Minute, 10*time.Minute
	r := simulated(t, c)
	require.Zero(t, r.Starved)
	require.InEpsilon(t, 300, (secondsResuming(c, r)-without)/r.Failures, 0.05)
}

func TestAnOutageOfTheMachineGoesBackToTheStore(t *testing.T) {
	c := large()
	c.NodeFailure, c.MachineOutage, c.Runs = 0, 24*time.Hour, 16
	r := simulated(t, c)
	seconds := func(share float64) float64 { return share / (100 - r.Lost.Total) * c.Work.Seconds() / r.Outages }
	require.InDelta(t, r.Outages+1, r.Allocations, 1e-9)
	require.InEpsilon(t, 1.5*2048+150, seconds(r.Lost.Redone), 0.1, "the durable checkpoint is one to two drains old")
	require.InEpsilon(t, 2048, seconds(r.Lost.Allocations), 0.01, "a cold read, and no drain")
}

func TestAnOutageOfManyRacksOutrunsTheSpares(t *testing.T) {
	c := chained()
	c.NodeFailure, c.Outage, c.OutageRacks, c.Spares = 0, 48*time.Hour, 16, 40
	r := simulated(t, c)
	require.Positive(t, r.Outages)
	require.Equal(t, r.Outages, r.Starved)
}

func TestEveryLaunchPaysForTheSetUp(t *testing.T) {
	c := large()
	without := secondsResuming(c, simulated(t, c))
	c.SetUp, c.Notice = 4*time.Minute, 10*time.Second
	r := simulated(t, c)
	require.InEpsilon(t, 250, (secondsResuming(c, r)-without)/r.Failures, 0.05)
}

func TestAFailureAlsoUndoesTheWorkOfASaveUnderWay(t *testing.T) {
	c := large()
	c.SaveTime, c.Runs = 200*time.Second, 16
	r := simulated(t, c)
	require.InEpsilon(t, 150+200, r.Lost.Redone/(100-r.Lost.Total)*c.Work.Seconds()/r.Failures, 0.05)
}

func TestTheQueueCostsTimeAndNoNodes(t *testing.T) {
	c := chained()
	c.Spares = 9
	prompt := simulated(t, c)
	c.Queue = 33 * time.Hour
	r := simulated(t, c)
	require.Equal(t, prompt.NodeHours, r.NodeHours)
	require.InEpsilon(t, r.Allocations*c.Queue.Seconds(), r.WallS-prompt.WallS, 1e-9)
	submitted := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	r.Submit(submitted)
	require.InDelta(t, r.WallS, r.Finishes.Sub(submitted).Seconds(), 61)
}
