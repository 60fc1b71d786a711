package supervisor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestAnExitOf0AfterASignalToTheStepsIsAStop(t *testing.T) {
	for _, late := range []bool{false, true} { // whether the agent reports it only after the exit
		w := newWorld(t, 2, Config{})
		w.layout.Scheduled = true
		w.save(3)
		if late {
			w.step(&Exit{})
		}
		w.state.Nodes[1].Signals = &pb.Signals{All: 1}
		if !late {
			w.step(&Exit{})
		}
		w.pass(time.Second)
		w.wantEnd(Stopped, "after a signal")
		require.True(t, w.outcome.wantsAnother())
	}
}

func TestASignalThatEndsTheRanksIsNoCrashAndCountsForOneLaunch(t *testing.T) {
	w := newWorld(t, 2, Config{MaxFailures: 1, NoRetry: []int{1}})
	w.state.Nodes[0].Signals = &pb.Signals{All: 1, Fatal: 1}
	w.step(&Exit{Failure: "srun failed", Code: 1})
	w.pass(time.Second)
	require.Equal(t, 2, w.launches)
	w.step(&Exit{})
	w.wantEnd(Finished, "finished")
}

func TestAWarningLeavesAFinalStatusFinal(t *testing.T) {
	w := newWorld(t, 2, Config{NoRetry: []int{42}})
	w.state.Nodes[0].Signals = &pb.Signals{All: 1}
	w.step(&Exit{Failure: "srun failed", Code: 42})
	w.pass(time.Second)
	w.wantEnd(GaveUp, "not to be retried")
}
