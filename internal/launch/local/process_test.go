package local

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// A record whose pid has since gone to another process must not be signalled.
func TestReusedPidIsLeftAlone(t *testing.T) {
	cmd := exec.CommandContext(t.Context(), "sleep", "600")
	require.NoError(t, cmd.Start())
	current, _, err := identify(cmd.Process.Pid)
	require.NoError(t, err)

	require.NoError(t, kill([]process{{current.pid, current.birth + "0"}}))
	require.False(t, current.exited(0))

	require.NoError(t, kill([]process{current}))
	require.True(t, current.exited(0), "a zombie has exited")
	require.ErrorContains(t, cmd.Wait(), "killed")
}
