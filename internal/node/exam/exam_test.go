package exam

import (
	"fmt"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func sleeper(t *testing.T, state byte) int {
	cmd := exec.Command("sleep", "600")
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	if state == stopped {
		require.NoError(t, cmd.Process.Signal(syscall.SIGSTOP))
	}
	require.Eventually(t, func() bool { return stateOf(fmt.Sprint("/proc/", cmd.Process.Pid)) == state }, time.Minute, time.Millisecond)
	return cmd.Process.Pid
}

func TestAnExamTellsAStoppedRankFromOneThatWaits(t *testing.T) {
	const gone = 1 << 30
	e := new(Examiner).Examine(t.Context(), []int{sleeper(t, 'S'), sleeper(t, stopped), gone})
	require.Equal(t, []uint32{2, 1, 1, 2}, []uint32{e.Ranks, e.Stuck, e.Stopped, e.Idle})
	require.EqualValues(t, 1, e.Paused)
	require.Greater(t, e.SumNs, int64(sumTerms/10), "the compiler has dropped the sum")
}

func TestOnlyAThreadThatHasNotRunIsStuck(t *testing.T) {
	before := threads{"a": {'R', time.Second, 0, 5}, "b": {uninterruptible, 0, 0, 7}}
	used, stuck := threads{"a": {'R', 3 * time.Second, time.Second, 9}, "b": before["b"]}.since(before)
	require.Equal(t, thread{ran: 2 * time.Second, waited: time.Second, turns: 4}, used)
	require.True(t, stuck)
	_, stuck = threads{"b": {uninterruptible, 0, 0, 8}}.since(before)
	require.False(t, stuck)
}
