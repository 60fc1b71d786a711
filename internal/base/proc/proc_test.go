package proc

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAProcessEndsOnlyOnProof(t *testing.T) {
	cmd := exec.Command("sleep", "600")
	require.NoError(t, cmd.Start())
	child, err := Find(cmd.Process.Pid)
	require.NoError(t, err)
	require.Equal(t, os.Getpid(), child.Parent)
	require.False(t, child.Ended())
	require.False(t, ID{}.Ended(), "a socket's peer in an outer namespace has PID 0")

	earlier := ID{child.PID, "another birth"}
	require.True(t, earlier.Ended())
	require.NoError(t, earlier.Signal(syscall.SIGKILL))

	require.NoError(t, child.Signal(syscall.SIGTERM))
	require.Eventually(t, child.Ended, time.Minute, time.Millisecond, "a zombie has ended")
	require.EqualError(t, cmd.Wait(), "signal: terminated")
	require.True(t, child.Ended())
}
