package steer

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

// withPartner returns a replication, in two domains, whose partner has the whole bundle.
func withPartner(t *testing.T, diskErr error) (*Replication, View, *Push) {
	v := View{Now: time.Unix(1e9, 0), Partners: []*pb.Peer{{Name: "b", Domain: "other"}}, Neighbors: []*pb.Peer{{Name: "c", Domain: "own"}},
		Copies: 2, Total: 1e9, Ready: 1e9, Sealed: true, Held: true, DiskErr: diskErr}
	rp := New(NewHabits(), v)
	start := rp.Step(v).Start
	require.Len(t, start, 1)
	start[0].Sent, start[0].Whole = 1e9, true
	rp.Delivered(start[0], v.Now)
	return rp, v, start[0]
}

func TestANeighborStandsInForASickDisk(t *testing.T) {
	rp, v, _ := withPartner(t, errors.New("EIO"))
	v.Saved = true
	plan := rp.Step(v)
	require.False(t, plan.Drop)
	require.Len(t, plan.Start, 1)
	assert.Equal(t, "c", plan.Start[0].Peer.Name)
	plan.Start[0].Whole = true
	assert.True(t, rp.Step(v).Drop)
}

func TestACopyIsGivenUpForMemoryOnlyOnceAnotherDomainStandsIn(t *testing.T) {
	for name, change := range map[string]func(v *View, partner, neighbor *Push){
		"safe":               func(*View, *Push, *Push) {},
		"not squeezed":       func(v *View, _, _ *Push) { v.Squeezed = false },
		"not saved":          func(v *View, _, _ *Push) { v.Saved = false },
		"neighbor not whole": func(_ *View, _, n *Push) { n.Whole = false },
		"partner gone":       func(_ *View, p, _ *Push) { p.Err = errGone },
		"partner not named":  func(v *View, _, _ *Push) { v.Partners = nil },
		"nobody synced":      func(_ *View, p, n *Push) { p.SyncErr, n.SyncErr = errGone, errGone },
	} {
		rp, v, partner := withPartner(t, nil)
		v.Saved, v.Squeezed = true, true
		plan := rp.Step(v)
		require.False(t, plan.Drop)
		require.Len(t, plan.Start, 1)
		plan.Start[0].Whole = true
		change(&v, partner, plan.Start[0])
		assert.Equal(t, name == "safe", rp.Step(v).Drop, name)
	}
}

func TestACopyThatNobodyCanTakeOverStaysUntilItIsStored(t *testing.T) {
	rp, v, _ := withPartner(t, nil)
	v.Saved, v.Squeezed, v.Neighbors = true, true, nil
	require.False(t, rp.Step(v).Drop)
	v.Stored = true
	assert.True(t, rp.Step(v).Drop)
}

func TestThereAreTakersOnlyWhileThePeersAreWell(t *testing.T) {
	rp, v, _ := withPartner(t, errors.New("EIO"))
	v.Saved = true
	plan := rp.Step(v)
	require.True(t, plan.Takers)
	plan.Start[0].Err = errGone
	assert.False(t, rp.Step(v).Takers)
}
