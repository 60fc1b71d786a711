package ocean_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/lab/ocean"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
)

// Each run stops early and the next, in another mode and on other nodes, takes
// over. The last must end as an uninterrupted run on one rank does.
func TestStoppedRunsResumeToTheSameAnswer(t *testing.T) {
	cluster := localtest.Up(t, local.Config{Memory: "256MiB"})
	cfg := ocean.Defaults()
	cfg.Width, cfg.Height, cfg.Steps, cfg.Every, cfg.Mode = 64, 256, 100, 10, ocean.None
	plain, err := ocean.RunOn(t.Context(), cluster, []int{0}, cfg)
	require.NoError(t, err)

	for _, modes := range [][]string{{ocean.Auto, ocean.Deferred, ocean.Copy}, {ocean.Files, ocean.Files}} {
		var log *ocean.Log
		var stopped ocean.Event
		for i, mode := range modes {
			cfg.Mode, cfg.StopAt = mode, int64(33*(i+1))
			if i == len(modes)-1 {
				cfg.StopAt = 0
			}
			log, err = ocean.RunOn(t.Context(), cluster, cluster.Placement(6, i), cfg)
			require.NoError(t, err)
			started := log.Last(ocean.Started)
			require.Equal(t, int64(33*i), started.Step)
			require.Equal(t, stopped.ID, started.ID)
			stopped = log.Last(ocean.Stopped)
		}
		require.NotEmpty(t, log.Last(ocean.Finished).Digest)
		require.Equal(t, plain.Last(ocean.Finished).Digest, log.Last(ocean.Finished).Digest, "%v", modes)
	}
}

func TestAdviceTimesCheckpointsAndADeadNeighbourEndsTheRun(t *testing.T) {
	cluster := localtest.Up(t, local.Config{Memory: "256MiB", AgentArgs: []string{"--interval", "200ms"}})
	cfg := ocean.Defaults()
	cfg.Width, cfg.Height, cfg.Steps, cfg.Pace = 64, 256, 1<<60, 5*time.Millisecond
	saved := make(chan struct{}, 1)
	log := &ocean.Log{OnEvent: func(event ocean.Event) {
		if event.Kind == ocean.Saved && len(saved) == 0 {
			saved <- struct{}{}
		}
	}}
	ranks, err := ocean.Start(t.Context(), cluster, cluster.Placement(4, 0), cfg, log)
	require.NoError(t, err)
	select {
	case <-saved:
	case <-ranks.Done():
		t.Fatal(ranks.Wait())
	}
	require.NoError(t, cluster.Kill("node2"))
	require.ErrorContains(t, ranks.Wait(), "rank 2 on node2: signal: killed")
}
