package agent

import (
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/node/affinity"
	"halyard.example/kedge/internal/node/snapshot"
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

	n := newSite(t).start("a")
	go func() { assert.NoError(t, n.Sched.Run(t.Context(), slog.Default())) }()
	k, err := n.runs.Open(snapshot.Hello{Job: "job", Run: "run", Size: 1, PID: bound.Process.Pid}, func(snapshot.Status) {})
	require.NoError(t, err)
	c, err := k.Begin(t.Context(), request(1, 100))
	require.NoError(t, err)
	fill(c, make([]byte, 100))
	await(os.Getpid(), all[1:])
	k.Close(true)
	await(os.Getpid(), all)
}
