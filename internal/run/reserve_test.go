package run

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/ensemble"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/store"
)

func TestNoSpareIsClaimedForNodesThatStillHoldTheStore(t *testing.T) {
	synctest.Test(t, cutOffMember)
}

func cutOffMember(t *testing.T) {
	ctx, dir := t.Context(), t.TempDir()
	st, err := store.Open(dir)
	require.NoError(t, err)
	defer st.Close()
	entry, lease := &pb.Ledger{Number: 1, Epoch: 1, Claims: []uint64{1}}, &pb.Lease{}
	require.NoError(t, ledger.Append(ctx, st, entry))
	member, err := ensemble.New(st, "job", dir)
	require.NoError(t, err)
	nodes, err := member.Join(ctx, ensemble.Terms{Hosts: []string{"a", "b"}, Spares: 1}, 1, func(context.Context) map[string]string {
		return map[string]string{"a": "east", "b": "west"}
	})
	require.NoError(t, err)

	var beats uint64 // during each probe, which no node answers
	r := reserve{site: &site{Config: &Config{Store: dir}, member: &membership{member, st}}, size: 1, probe: func(_, _ []string) ([]tethered, error) {
		lease.Beat += beats
		return nil, ledger.Renew(ctx, st, entry, lease)
	}}
	held := func() []string {
		all, err := member.Claim(ctx, ensemble.Need{Total: 1})
		require.NoError(t, err)
		return all
	}
	for _, beats = range []uint64{1, 0} { // a short stall proves no death
		require.ErrorIs(t, r.rebuild(ctx, supervisor.Observation{Nodes: nodes}, "job", holdings{}).err, errCutOff)
		require.Len(t, held(), 1)
	}
	time.Sleep(waits.JoinWait)
	require.NoError(t, r.rebuild(ctx, supervisor.Observation{Nodes: nodes}, "job", holdings{}).err)
	require.Len(t, held(), 2)
}
