package console

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

func TestAgentsHaveEndedOnlyIfKedgeRunSaysSoAndNoneListens(t *testing.T) {
	ctx := t.Context()
	st, err := store.Open(t.TempDir())
	require.NoError(t, err)
	agent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, ledger.Append(ctx, st, &pb.Ledger{Number: 1, Epoch: 1, Claimant: agent.Addr().String()}))

	require.NoError(t, jobstate.Post(ctx, st, nil, jobstate.Finished, ""))
	require.False(t, agentsEnded(ctx, st))
	require.NoError(t, agent.Close())
	require.True(t, agentsEnded(ctx, st))
	require.NoError(t, jobstate.Post(ctx, st, nil, jobstate.Waiting, ""))
	require.False(t, agentsEnded(ctx, st))
}
