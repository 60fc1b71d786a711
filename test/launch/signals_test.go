package launch_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
)

// Statuses 0 and 75 say that the newest checkpoint is durable, so a drain that is given up must have neither.
func TestAThirdSignalGivesUpTheDrain(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, local.Config{AgentArgs: []string{"--drain-rate", "1kB/s"}})
	j := start(t, run(c, "--spares 0"), model(t, "--width=1024", "--height=1024", "--every=2"))
	j.awaitSave(1)
	// Each is of another kind, since the kernel merges two of a kind.
	for _, signal := range []syscall.Signal{syscall.SIGUSR1, syscall.SIGTERM, syscall.SIGINT} {
		require.NoError(t, j.cmd.Process.Signal(signal))
	}
	j.awaitMessage("the newest checkpoint may not be durable")
	<-j.done
	require.NotContains(t, []int{0, 75}, j.cmd.ProcessState.ExitCode())
}
