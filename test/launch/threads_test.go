package launch_test

import (
	"os"
	"path/filepath"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
	kedgerun "halyard.example/kedge/internal/run"
	"halyard.example/kedge/test/testenv"
)

// A low limit stands in for Go's own 10,000. Every rank lives until the last has started.
func TestAJobMayHaveMoreRanksThanGoAllowsThreads(t *testing.T) {
	last := filepath.Join(t.TempDir(), "last")
	c := kedgerun.Config{
		Command: []string{"sh", "-c", `[ "$KEDGE_RANK" != 299 ] || touch "$0"; until sleep 1; [ -e "$0" ]; do :; done`, last},
		Ranks:   300, LocalDir: localtest.Up(t, local.Config{Nodes: 2}).Dir(), Kedge: testenv.Kedge(t), Stdout: os.Stdout, Stderr: os.Stderr,
	}
	defer debug.SetMaxThreads(debug.SetMaxThreads(200))
	result, err := kedgerun.Run(t.Context(), c)
	require.NoError(t, err)
	require.Equal(t, kedgerun.Finished, result.Outcome, result.Reason)
}
