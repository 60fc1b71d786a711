package supervisor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/ending"
	"halyard.example/kedge/internal/launch/waits"
)

func TestAFailureIsACrashOnlyIfSlurmCanStartAStep(t *testing.T) {
	w := newWorld(t, 2, Config{MaxFailures: 2})
	w.layout.Scheduled, w.noSteps = true, "no controller"
	w.crash()
	w.pass(time.Minute)
	require.Equal(t, 1, w.launches)
	w.noSteps = ""
	w.pass(2 * waits.RetryEvery)
	require.Equal(t, 2, w.launches)
	w.crash()
	require.Equal(t, 3, w.launches)
	w.crash()
	w.wantEnd(GaveUp, "in a row")
}

func TestAJobStopsIfSlurmNeverStartsAStepAgain(t *testing.T) {
	w := newWorld(t, 2, Config{})
	w.layout.Scheduled, w.noSteps = true, "no controller"
	w.crash()
	w.pass(2 * nodeWait)
	w.wantEnd(Stopped, "Slurm to start a step")
	require.Equal(t, ending.Outage, w.outcome.Cause, "so its allocations are spaced out, and bounded")
}
