package creds

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/store"
)

func TestAStoreOnWhichTwoNodesCreatedTheCredentialsIsRefused(t *testing.T) {
	s, err := store.Open(t.TempDir())
	require.NoError(t, err)
	first, err := Ensure(t.Context(), s)
	require.NoError(t, err)
	require.NoError(t, ledger.Begin(t.Context(), s, nil))
	require.NoError(t, s.Delete(t.Context(), Key))
	_, err = Ensure(t.Context(), s)
	require.NoError(t, err)
	require.ErrorContains(t, CheckRace(t.Context(), s, first), "not exclusive")
}
