package holdings

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/node/board"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/node/transfer"
)

func TestADiskTakesAHedgeOnlyBesideItsOwnShare(t *testing.T) {
	const state = 1 << 20
	for disk, want := range map[int64]error{8.5 * state: transfer.ErrNoSlack, 9.5 * state: nil} {
		ctx, cancel := context.WithCancel(t.Context())
		set, err := Open(board.New(ctx, "holder", slog.New(slog.DiscardHandler)), Caps{Dir: t.TempDir(), Memory: 1 << 30, Disk: disk})
		require.NoError(t, err)
		t.Cleanup(set.Close)
		t.Cleanup(cancel)
		_, err = set.Mount("store")
		require.NoError(t, err)
		set.Lock()
		set.Claim(map[uint32]tier.Claim{0: {Bytes: state}}, 2, 2)
		set.Unlock()
		_, err = set.Receive(ctx, transfer.Offer{Bundle: 1, Hedge: true})
		require.ErrorIs(t, err, want)
		guest(t, set, 2)
	}
}
