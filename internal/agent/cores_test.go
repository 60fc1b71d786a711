package agent

import (
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/affinity"
	"halyard.example/kedge/internal/snapshot"
)

func TestTheAgentKeepsOffTheCoresOfComputingRanks(t *testing.T) {
	all, err := affinity.Of(os.Getpid())
	require.NoError(t, err)
	if len(all) < 2 {
		t.Skip("needs two cores")
	}
	bound := exec.CommandContext(t.Context(), "taskset", "--cpu-list", all[:1].String(), "sleep", "infinity")
	require.NoError(t, bound.Start())
	t.Cleanup(func() { _ = bound.Wait() })
	await := func(pid int, want affinity.Cores) {
		t.Helper()
		require.Eventually(t, func() bool {
			cores, _ := affinity.Of(pid)
			return slices.Equal(cores, want)
		}, patience, time.Millisecond)
	}
	await(bound.Process.Pid, all[:1])

	host, err := onSpareCores(t.Context(), newSite(t).start("a"), slog.Default())
	require.NoError(t, err)
	k, err := host.Open(snapshot.Hello{Job: "job", Run: "run", Size: 1, PID: bound.Process.Pid}, func(snapshot.Status) {})
	require.NoError(t, err)
	c, err := k.Begin(t.Context(), request(1, 100))
	require.NoError(t, err)
	fill(c, make([]byte, 100))
	await(os.Getpid(), all[1:])
	k.Close(true)
	await(os.Getpid(), all)

	tooMuch := &guestHost{computing: map[*boundRank]int64{{pid: bound.Process.Pid}: int64(len(all)) * spareCoreBytes}}
	require.Equal(t, all, tooMuch.choose(all))
}
