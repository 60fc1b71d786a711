package hedging

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

// The node's disk has failed, so a second partner gets a copy too, however slowly.
func TestASavedBundleHoldsUpNoLaterOne(t *testing.T) {
	v := View{Now: time.Unix(1e9, 0), Partners: []*pb.Peer{{Name: "b", Domain: "b"}, {Name: "c", Domain: "c"}},
		Copies: 2, Total: 1e9, Ready: 1e9, Sealed: true, Held: true, Lent: true, Sick: true, DiskErr: errors.New("EIO")}
	rp := New(NewHabits(), v)
	start := rp.Step(v).Start
	require.Len(t, start, 2)
	start[0].Sent, start[0].Whole = 1e9, true
	rp.Delivered(start[0], v.Now)
	require.True(t, rp.Step(v).Busy)
	v.Saved = true
	require.False(t, rp.Step(v).Busy)
}
