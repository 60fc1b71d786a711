package agent

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/store"
	"halyard.example/kedge/internal/store/creds"
)

func TestAStoreOnWhichTwoNodesCreatedOneNameIsRefused(t *testing.T) {
	t.Parallel()
	c, elsewhere := testConfig(t), t.TempDir()
	rival, err := store.Open(elsewhere)
	require.NoError(t, err)
	_, err = creds.Ensure(t.Context(), rival)
	require.NoError(t, err)
	ended := make(chan error, 1)
	go func() { ended <- Run(timeout(t), c) }()
	require.Eventually(t, func() bool { _, err := os.Stat(filepath.Join(c.Store, "identity.pem")); return err == nil }, patience, time.Millisecond)
	require.NoError(t, os.Rename(filepath.Join(elsewhere, creds.Key), filepath.Join(c.Store, creds.Key)))
	require.ErrorContains(t, <-ended, "not exclusive")
}
