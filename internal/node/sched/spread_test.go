package sched

import (
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/node/affinity"
)

func TestWorkRunsOnEachCoreInTurnAndLeavesItsThreadFree(t *testing.T) {
	all, err := affinity.Of(os.Getpid())
	require.NoError(t, err)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	allowed := func() (set unix.CPUSet) {
		require.NoError(t, unix.SchedGetaffinity(0, &set))
		return set
	}
	sp, before, seen := newSpread(all), allowed(), map[unix.CPUSet]bool{}
	for range all {
		require.NoError(t, sp.run(time.Millisecond, func(func()) error {
			set := allowed()
			assert.Equal(t, 1, set.Count())
			seen[set] = true
			return nil
		}))
	}
	assert.Len(t, seen, len(all))
	assert.Equal(t, before, allowed())
}

func TestUnevenWorkLeavesTheCoresWithinOnePieceOfEachOther(t *testing.T) {
	sp, random := newSpread(affinity.Cores{0, 1, 2, 3, 4, 5, 6}), rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		sp.settle(sp.book(time.Millisecond), time.Millisecond, time.Duration(random.Int64N(int64(5*time.Millisecond))))
		require.LessOrEqual(t, slices.Max(sp.charged)-slices.Min(sp.charged), 5*time.Millisecond)
	}
}

func TestOneRankWhoseThreadsKeepEveryCoreBusyFillsTheNode(t *testing.T) {
	all := affinity.Cores{0, 1, 2, 3}
	assert.True(t, isFull(all, all, 1, 3.9))
	assert.True(t, isFull(all, all, 4, 0), "before any demand is known")
	assert.False(t, isFull(all, all, 1, 2))
	assert.False(t, isFull(all, all[3:], 4, 3), "the agent has a core of its own")
}
