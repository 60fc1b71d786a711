package hedging

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestANeighborStandsInForALentCopyBeforeTheSave(t *testing.T) {
	for name, change := range map[string]func(*View){
		"a sound disk":  func(*View) {},
		"a sick disk":   func(v *View) { v.Sick = true },
		"a slow disk":   func(v *View) { v.Now = v.Now.Add(2 * diskStall) },
		"little memory": func(v *View) { v.Squeezed = true },
	} {
		rp, v, _ := withPartner(t, nil)
		v.Lent = true
		require.Empty(t, rp.Step(v).Start)
		change(&v)
		plan := rp.Step(v)
		assert.False(t, plan.Stranded, name)
		if name == "a sound disk" {
			assert.Empty(t, plan.Start)
			continue
		}
		require.Len(t, plan.Start, 1, name)
		assert.Equal(t, "c", plan.Start[0].Peer.Name)
		plan.Start[0].Err = errGone
		assert.True(t, rp.Step(v).Stranded, name)
	}
}

func TestAnotherPartnerStandsInForOneThatHoldsALentCopy(t *testing.T) {
	rp, v, sick := withPartner(t, nil)
	v.Lent, v.Synced, sick.SyncErr = true, true, errors.New("EIO")
	require.True(t, rp.Step(v).Stranded)

	v.Now, v.Partners = v.Now.Add(time.Second), append(v.Partners, &pb.Peer{Name: "d", Domain: "other"})
	plan := rp.Step(v)
	assert.False(t, plan.Stranded)
	require.Len(t, plan.Start, 1)
	assert.Equal(t, "d", plan.Start[0].Peer.Name)
}

// Or else the save would wait for a partner that is never asked.
func TestCopiesInMemoryDoNotUseUpTheHedges(t *testing.T) {
	rp, v, push := withPartner(t, nil)
	v.Lent, v.Synced = true, true
	for _, name := range []string{"d", "e", "f", "g"} {
		v.Partners = append(v.Partners, &pb.Peer{Name: name, Domain: "other"})
	}
	for range 4 {
		push.Whole, push.SyncErr = true, errGone
		start := rp.Step(v).Start
		require.Len(t, start, 1)
		push = start[0]
	}
	push.Whole, push.SyncErr = true, errGone
	assert.True(t, rp.Step(v).Stranded)
}
