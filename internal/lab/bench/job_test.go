package bench_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/lab/bench"
	"halyard.example/kedge/internal/launch/local/localtest"
)

// How close the prediction comes depends on the machine, so only its parts are checked.
func TestRandomFailuresGetAPrediction(t *testing.T) {
	t.Parallel()
	cfg := tiny()
	cfg.Binary, cfg.Schedule.NodeFailure = localtest.Binary(t), 20*time.Second
	report, err := bench.Job(t.Context(), cfg)
	require.NoError(t, err)
	for _, figure := range []string{"rehearsal: pause", "rehearsal: restore", "real time", "plan: runtime lost"} {
		require.Positive(t, report.Figure(figure).Median, "%s; %v", figure, report.Notes)
	}
	require.Empty(t, report.Figure("baseline: real time").Samples)
}
