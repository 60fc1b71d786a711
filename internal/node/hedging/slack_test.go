package hedging

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/node/transfer"
)

func TestACopyWaitsAWhileForItsFullPartnerAndThenInsistsOnAnother(t *testing.T) {
	w := newWorld()
	usual, other := w.partners[0].Peer, w.partners[1].Peer
	v := View{Now: w.now, Copies: 2, Total: simBytes, Ready: simBytes, Held: true, Synced: true, Partners: []*pb.Peer{usual, other}}
	rp := New(w.habits, v)
	for ; v.Now.Sub(w.now) < 2*slackPatience; v.Now = v.Now.Add(simTick) {
		plan := rp.Step(v)
		require.Empty(t, plan.Cause)
		require.False(t, plan.Stranded)
		for _, p := range plan.Start {
			switch {
			case p.Peer == usual:
				require.False(t, p.Optional)
				p.Err = tier.ErrFull
			case p.Optional:
				p.Err = transfer.ErrNoSlack
			default:
				require.GreaterOrEqual(t, v.Now.Sub(w.now), slackPatience)
				return
			}
		}
	}
	require.FailNow(t, "it never insisted")
}
