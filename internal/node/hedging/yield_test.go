package hedging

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
	v := View{Now: time.Unix(1e9, 0), Home: &pb.Peer{Domain: "own"}, Partners: []*pb.Peer{{Name: "b", Domain: "other"}}, Neighbors: []*pb.Peer{{Name: "c", Domain: "own"}},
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
	v.Lent, v.Sick = true, true
	plan := rp.Step(v)
	require.Len(t, plan.Start, 1)
	assert.Equal(t, "c", plan.Start[0].Peer.Name)
	plan.Start[0].Whole = true
	require.False(t, rp.Step(v).Drop, "the save may yet need it as a source")
	v.Saved = true
	assert.True(t, rp.Step(v).Drop)
}

func TestASavedCheckpointGivesUpItsCopyInMemoryAtOnce(t *testing.T) {
	rp, v, _ := withPartner(t, nil)
	v.Lent, v.Saved, v.Neighbors = true, true, nil
	require.False(t, rp.Step(v).Drop)
	v.Squeezed = true
	assert.True(t, rp.Step(v).Drop)
}

func TestThereAreTakersOnlyWhileThePeersAreWell(t *testing.T) {
	rp, v, _ := withPartner(t, errors.New("EIO"))
	v.Lent, v.Sick = true, true
	plan := rp.Step(v)
	require.True(t, plan.Takers)
	plan.Start[0].Err = errGone
	assert.False(t, rp.Step(v).Takers)
}
