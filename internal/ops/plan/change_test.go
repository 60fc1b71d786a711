package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAChangeThatSkipsTheStoreCostsASaveAndARelaunch(t *testing.T) {
	c := large()
	c.Allocation, c.Relaunch = 12*time.Hour, time.Minute
	const still = 16 + 60 + 1.0 // the save, the relaunch and the copy into the ranks

	c.Change = SameNodes
	r := simulated(t, c)
	require.InEpsilon(t, 100*still/43200, r.Lost.Allocations, 0.05)
	require.Zero(t, r.OverlapNodeHours)
	require.LessOrEqual(t, r.DurableLagMeanS, 2*r.DrainS, "the drain goes on")

	c.Change = HandOver
	r = simulated(t, c)
	require.InEpsilon(t, 100*still/(0.9*43200-2048), r.Lost.Allocations, 0.05)
	require.InEpsilon(t, r.Lost.Allocations/(100-r.Lost.Total)*c.Work.Hours()*2048, r.OverlapNodeHours, 0.01)

	c.Change, c.Diskless = SameNodes, true
	require.ErrorContains(t, c.validate(), "--diskless")
}

func TestAColdReadHidesBehindALongStartUp(t *testing.T) {
	c := large()
	c.Allocation, c.StoreRate = 12*time.Hour, 400e9
	quick := simulated(t, c).Lost.Allocations
	c.Relaunch = 200 * time.Second // the read takes 205
	require.InEpsilon(t, quick, simulated(t, c).Lost.Allocations, 0.05)
}

func TestKeepersCostWhatTheirNodeHoursAddUpTo(t *testing.T) {
	c := large()
	c.Allocation, c.Relaunch, c.NodeFailure, c.Queue = 12*time.Hour, time.Minute, 0, 33*time.Hour
	const drain, copying = 2048.0, 2 * 2 * 2048 * 8.0 // seconds, and node-seconds of a link for two copies of two checkpoints
	perChange := func(r *Report) (standing, keepers float64) {
		return r.Lost.Allocations / 100 * r.NodeHours * 3600 / 2048 / (r.Allocations - 1), r.KeeperNodeHours * 3600 / (r.Allocations - 1)
	}

	c.Change, c.Keepers = Shrink, 256
	gather := copying / 256 * 7 / 8
	standing, keepers := perChange(simulated(t, c))
	require.InEpsilon(t, 16+gather+drain+1, standing, 0.01, "the save, the gathering, the cold read and the copy into the ranks")
	require.InEpsilon(t, 256*(drain-gather), keepers, 0.01)

	c.Change, gather = KeeperJob, copying/256
	standby := 300 + 1.5*(drain-gather)
	standing, keepers = perChange(simulated(t, c))
	require.InEpsilon(t, 16+gather+drain+1, standing, 0.01)
	require.InEpsilon(t, 256*(standby+drain), keepers, 0.01)

	c.Queue = 5 * time.Minute
	standing, keepers = perChange(simulated(t, c))
	require.InEpsilon(t, 16+gather+64+1, standing, 0.01, "the next job reads the keepers")
	require.InEpsilon(t, 256*(standby+gather+300+2*64), keepers, 0.01)

	c.Change = KeepersAtOnce
	_, keepers = perChange(simulated(t, c))
	require.InEpsilon(t, 256*(gather+300+2*64), keepers, 0.01)
}

func TestTheAdvisedKeepersAreTheCheapestThatHaveTheRoom(t *testing.T) {
	c := large()
	c.Allocation, c.NodeFailure, c.Queue, c.Runs = 12*time.Hour, 0, 33*time.Hour, 1
	for _, c.Change = range []Change{Shrink, KeeperJob} {
		c.Keepers, c.KeeperRoom = 0, 0
		best, lost := c.keepers(), simulated(t, c).Lost.Total
		for _, c.Keepers = range []int{best / 2, best * 2} {
			require.Greater(t, simulated(t, c).Lost.Total, lost, c.Change)
		}
		c.Keepers, c.KeeperRoom = 0, 400e9
		require.Greater(t, c.keepers(), best)
		require.InEpsilon(t, c.KeeperRoom, c.keeperRoom(), 0.01)
		c.Keepers = best
		require.ErrorContains(t, c.validate(), "--keeper-room")
	}
}

func TestARememberedSetUpShortensOnlyRecoveries(t *testing.T) {
	c := large()
	c.Allocation, c.SetUp, c.Change = 12*time.Hour, 4*time.Minute, SameNodes
	c.Spares = 20
	forgetful := simulated(t, c).Lost
	c.Remembered = 3 * time.Minute
	lost := simulated(t, c).Lost
	require.InEpsilon(t, forgetful.Resuming*(15+60+1)/(15+240+1), lost.Resuming, 0.05)
	require.InEpsilon(t, forgetful.Allocations, lost.Allocations, 0.05)
}
