package launch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestAnExitOf0AfterASignalToTheStepsIsAStop(t *testing.T) {
	for _, late := range []bool{false, true} { // whether the agent reports it only after the exit
		w := newWorld(t, 2, Config{})
		w.layout.scheduled = true
		w.save(3)
		if late {
			w.step(&exit{})
		}
		w.state.Nodes[1].Signals = &pb.Signals{All: 1}
		if !late {
			w.step(&exit{})
		}
		w.pass(time.Second)
		w.wantEnd(Stopped, "after a signal")
		require.True(t, w.outcome.requeue)
	}
}

func TestASignalThatEndsTheRanksIsNoCrashAndCountsForOneLaunch(t *testing.T) {
	w := newWorld(t, 2, Config{MaxFailures: 1, NoRetry: []int{1}})
	w.state.Nodes[0].Signals = &pb.Signals{All: 1, Fatal: 1}
	w.step(&exit{failure: "srun failed", code: 1})
	w.pass(time.Second)
	require.Equal(t, 2, w.launches)
	w.step(&exit{})
	w.wantEnd(Finished, "finished")
}

func TestAWarningLeavesAFinalStatusFinal(t *testing.T) {
	w := newWorld(t, 2, Config{NoRetry: []int{42}})
	w.state.Nodes[0].Signals = &pb.Signals{All: 1}
	w.step(&exit{failure: "srun failed", code: 42})
	w.pass(time.Second)
	w.wantEnd(GaveUp, "--no-retry")
}
