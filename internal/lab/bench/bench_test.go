package bench_test

import (
	"context"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/lab/bench"
	"halyard.example/kedge/internal/launch/local/localtest"
)

func tiny() bench.Config {
	return bench.Config{Nodes: 4, RanksPerNode: 2, Regions: 4, ShardBytes: 256 << 10, Mode: "auto", FreeCores: -1,
		Step: 100 * time.Millisecond, Repeats: 1, Seed: 1, Schedule: bench.Schedule{Intervals: 10, Failures: 1, Baseline: true}}
}

func pair(ctx context.Context, cfg bench.Config) (*bench.Report, error) {
	cfg.Nodes = 1
	return bench.Pair(ctx, cfg)
}

// A benchmark fails on any wrong byte, so this also restores from every tier.
func TestEachBenchmarkReportsItsFigures(t *testing.T) {
	for name, c := range map[string]struct {
		measure func(context.Context, bench.Config) (*bench.Report, error)
		figures []string
	}{
		"save":       {bench.Save, []string{"floor: memcpy", "floor: socket", "floor: disk write", "baseline: file per rank, store", "restore, same nodes"}},
		"restore":    {bench.Restore, []string{"restore, own memory", "restore, node lost", "restore, own disk", "restore, cold"}},
		"drain":      {bench.Drain, []string{"saved to durable", "restore, bytes read / state"}},
		"pair":       {pair, []string{"time to saved, per GiB", "restore, node lost, per GiB", "agent peak memory besides its buffers"}},
		"job":        {bench.Job, []string{"the same steps alone", "real time", "baseline: real time"}},
		"stragglers": {bench.Stragglers, []string{"to saved, slow partner", "to durable, slow drainer"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cfg := tiny()
			cfg.Binary = localtest.Binary(t)
			report, err := c.measure(t.Context(), cfg)
			require.NoError(t, err)

			var text, encoded strings.Builder
			require.NoError(t, report.Write(&text, false))
			require.NoError(t, report.Write(&encoded, true))
			var decoded bench.Report
			require.NoError(t, json.Unmarshal([]byte(encoded.String()), &decoded))
			for _, figure := range c.figures {
				require.Positive(t, decoded.Figure(figure).Median, figure)
				require.Contains(t, text.String(), figure)
				// It is negative if the machine was busier during the steps alone, so only the arithmetic can be checked.
				if prefix, ok := strings.CutSuffix(figure, "real time"); ok {
					want := 100 * (1 - decoded.Figure("the same steps alone").Median/decoded.Figure(figure).Median)
					require.InDelta(t, want, decoded.Figure(prefix+"runtime lost").Median, 1e-6)
					require.Contains(t, text.String(), prefix+"runtime lost")
				}
			}
		})
	}
}

func TestBadSettingsAreRefused(t *testing.T) {
	for want, change := range map[string]func(*bench.Config){
		"no mode":          func(c *bench.Config) { c.Mode = "none" },
		"at least 2 racks": func(c *bench.Config) { c.Racks = 1 },
		"--ranks-per-node": func(c *bench.Config) { c.RanksPerNode = 0 },
		"--size":           func(c *bench.Config) { c.ShardBytes = 1 },
		"cannot hold":      func(c *bench.Config) { c.ShardBytes = 1 << 60 },
	} {
		cfg := tiny()
		change(&cfg)
		_, err := bench.Save(t.Context(), cfg)
		require.ErrorContains(t, err, want)
	}
}
