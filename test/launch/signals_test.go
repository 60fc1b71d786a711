package launch_test

import (
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/lab/ocean"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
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

// A dropped connection closes the log and sends SIGHUP.
func TestAHangUpStopsTheJobCleanly(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, local.Config{Nodes: 2, Racks: 2})
	unread, log, err := os.Pipe()
	require.NoError(t, err)
	require.NoError(t, unread.Close())
	defer log.Close()
	var events ocean.Log
	// The test itself may have been started with SIGHUP ignored.
	cmd := testenv.Command(t, "env", slices.Concat([]string{"--default-signal=HUP", localtest.Binary(t)}, run(c, ""), model(t))...)
	cmd.Stdout, cmd.Stderr = &events, log
	require.NoError(t, cmd.Start())
	require.Eventually(t, func() bool { return len(events.Events(ocean.Saved)) > 0 }, hangLimit, 10*time.Millisecond)
	require.NoError(t, cmd.Process.Signal(syscall.SIGHUP))
	require.EqualError(t, cmd.Wait(), "exit status 75")
	require.Equal(t, events.Last(ocean.Stopped).Step, durableStep(t, c.Store()))
}
