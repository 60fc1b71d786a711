package local

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/proc"
)

// A record whose pid has since gone to another process must not be signalled.
func TestReusedPidIsLeftAlone(t *testing.T) {
	cmd := exec.CommandContext(t.Context(), "sleep", "600")
	require.NoError(t, cmd.Start())
	current, err := proc.Find(cmd.Process.Pid)
	require.NoError(t, err)

	require.NoError(t, kill([]proc.ID{{PID: current.PID, Birth: current.Birth + "0"}}))
	require.False(t, current.Ended())

	require.NoError(t, kill([]proc.ID{current.ID}))
	require.True(t, current.Ended(), "a zombie has exited")
	require.ErrorContains(t, cmd.Wait(), "killed")
}
