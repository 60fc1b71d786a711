package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

func tinyRun(t *testing.T, task string, systems ...string) map[string][]systemRun {
	testenv.Need(t, "openmpi-bin", "libopenmpi-dev")
	prefix := testenv.Prefix(t)
	o := &options{
		Task: task, Systems: systems, Ranks: 3, Nodes: 3, Uneven: true, Work: map[string]string{"costs": "memory", "job": "latency"}[task], Network: "memory", SpareCores: -1, Interval: 50 * time.Millisecond,
		Repeats: 1, Checkpoints: 1, Keep: 2, Intervals: 6, Failures: 1, size: "4MiB", nonce: task,
		prefixes: map[string]*string{"kedge": &prefix}, disk: localtest.Dir(t), memory: t.TempDir(),
		json: filepath.Join(t.TempDir(), "figures.json"),
	}
	require.NoError(t, run(t.Context(), o))
	encoded, err := os.ReadFile(o.json)
	require.NoError(t, err)
	var written report
	require.NoError(t, json.Unmarshal(encoded, &written))
	return written.Runs
}

// The program itself checks every restored word, so a run that ends has restored correctly.
func TestCostsGiveEveryFigure(t *testing.T) {
	t.Parallel()
	systems := []string{"kedge-deferred", "kedge-veloc-phases", "kedge-scr-nowait+diskless", "write+fsync"}
	runs := tinyRun(t, "costs", systems...)
	for _, name := range systems {
		for _, c := range columns["costs"] {
			require.Contains(t, runs[name][0].Figures, c.figure, name)
		}
	}
}

func TestJobResumesAfterItsFailure(t *testing.T) {
	t.Parallel()
	systems := []string{"kedge", "write+fsync"}
	runs := tinyRun(t, "job", systems...)
	for _, name := range systems {
		require.Contains(t, runs[name][0].Figures, "resume", name)
		require.Contains(t, runs[name][0].Figures, "lost", name)
	}
}
