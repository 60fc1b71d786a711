package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// The rates are those that `kedge bench campaign` printed for seed 4, and the losses are the means of seeds 5 to 7.
// journal/campaign.md has each seed.
func TestEachCauseIsWithinAFifthOfMeasuredCampaigns(t *testing.T) {
	const ms = time.Millisecond
	c := Defaults(128)
	c.Node, c.Cores, c.AgentCore = nil, 128, FreeCore
	c.Nodes, c.RackSize, c.Spares, c.State, c.Compression = 64, 8, 9, 2e6, 1.54
	c.NetworkRate, c.StoreRate, c.MemoryRate = 37_500_000, 9_552_238, 13_530_701
	c.Work, c.Interval, c.Allocation, c.Queue = 2*time.Hour, 2000*ms, 144*time.Second, 4000*ms
	c.Pause, c.SaveTime, c.Notice, c.Relaunch, c.SetUp, c.Overhead = 31598*time.Microsecond, 667*ms, 1341*ms, 550*ms, 1600*ms, 14543*ms
	c.NodeFailure, c.RackFailure, c.Outage, c.MachineOutage, c.Repair = 41818*ms, 0, 0, 0, 0
	planned := simulated(t, c).Lost
	assert.InEpsilon(t, 44.02, planned.Total, 0.2)
	assert.InEpsilon(t, 37.77, planned.Wall, 0.2)
	assert.InEpsilon(t, 12.33, planned.Spares, 0.2)
	assert.InEpsilon(t, 0.44, planned.Core, 0.2)
	assert.InEpsilon(t, 0.84, planned.Pauses+planned.Slowdown, 0.2)
	assert.InEpsilon(t, 1.98, planned.Redone, 0.2)
	assert.InEpsilon(t, 5.60, planned.Resuming, 0.2)
	assert.InEpsilon(t, 22.83, planned.Allocations, 0.2)
}
