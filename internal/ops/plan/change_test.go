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
