package launch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFailureIsACrashOnlyIfSlurmCanStartAStep(t *testing.T) {
	w := newWorld(t, 2, Config{MaxFailures: 2})
	w.layout.scheduled, w.noSteps = true, "no controller"
	w.crash()
	w.pass(time.Minute)
	require.Equal(t, 1, w.launches)
	w.noSteps = ""
	w.pass(2 * retryEvery)
	require.Equal(t, 2, w.launches)
	w.crash()
	require.Equal(t, 3, w.launches)
	w.crash()
	w.wantEnd(GaveUp, "in a row")
}

func TestAJobStopsIfSlurmNeverStartsAStepAgain(t *testing.T) {
	w := newWorld(t, 2, Config{})
	w.layout.scheduled, w.noSteps = true, "no controller"
	w.crash()
	w.pass(2 * DefaultNodeWait)
	w.wantEnd(Stopped, "Slurm to start a step")
	require.False(t, w.outcome.requeue, "it has saved nothing")
}
