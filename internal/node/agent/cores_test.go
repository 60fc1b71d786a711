package agent

import (
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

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
}

func TestChooseCores(t *testing.T) {
	all, low, high := affinity.Cores{0, 1, 2, 3, 4, 5}, affinity.Cores{0, 1, 2}, affinity.Cores{3, 4, 5}
	for name, c := range map[string]struct {
		ranks []affinity.Cores
		state int64
		want  affinity.Cores
	}{
		"no ranks":              {nil, 0, all},
		"bound to cores":        {[]affinity.Cores{{0}, {1}, {2, 3}, {5}}, 1, affinity.Cores{4}},
		"too much for one core": {[]affinity.Cores{{0}, {1}, {2, 3}, {5}}, 2 * spareCoreBytes, all},
		"bound to sockets":      {[]affinity.Cores{low, high, low, high}, 1, affinity.Cores{2, 5}},
		"one rank of threads":   {[]affinity.Cores{all}, 1, all},
		"a rank for every core": {slices.Repeat([]affinity.Cores{all}, 6), 1, all},
		"more ranks than cores": {slices.Repeat([]affinity.Cores{all}, 9), 1, all},
	} {
		require.Equal(t, c.want, chooseCores(all, c.ranks, c.state), name)
	}
}
