package sched

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/node/affinity"
)

func TestASleepInCreditLeavesTheThreadAsItWas(t *testing.T) {
	runtime.LockOSThread() // the thread ends with the test
	require.NoError(t, affinity.AskForOwnSlice(shortSlice))
	before, err := unix.SchedGetAttr(0, 0)
	require.NoError(t, err)
	began := time.Now()
	sleepInCredit(2 * leastCreditSleep)
	require.GreaterOrEqual(t, time.Since(began), 2*leastCreditSleep)
	after, err := unix.SchedGetAttr(0, 0)
	require.NoError(t, err)
	require.Equal(t, before, after)
}
