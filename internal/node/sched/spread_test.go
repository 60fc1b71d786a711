package sched

import (
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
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
	synctest.Test(t, func(t *testing.T) {
		sp, random := newSpread(affinity.Cores{0, 1, 2, 3, 4, 5, 6}), rand.New(rand.NewPCG(1, 2))
		for range 1000 {
			sp.settle(sp.book(time.Millisecond), time.Millisecond, time.Duration(random.Int64N(int64(5*time.Millisecond))))
			require.LessOrEqual(t, slices.Max(sp.recent)-slices.Min(sp.recent), float64(5*time.Millisecond))
		}
	})
}

func TestSlicesGoRoundTheCoresWhateverAnEarlierBurstLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sp := newSpread(affinity.Cores{0, 1, 2, 3})
		for range 3 {
			sp.settle(sp.book(0), 0, 15*time.Millisecond)
		}
		time.Sleep(time.Second)
		seen := map[int]bool{}
		for range 4 {
			core := sp.book(0)
			sp.settle(core, 0, 100*time.Microsecond)
			seen[core] = true
		}
		assert.Len(t, seen, 4)
	})
}

func TestOneRankWhoseThreadsKeepEveryCoreBusyFillsTheNode(t *testing.T) {
	all := affinity.Cores{0, 1, 2, 3}
	assert.True(t, isFull(all, all, 1, 3.9))
	assert.True(t, isFull(all, all, 4, 0), "before any demand is known")
	assert.False(t, isFull(all, all, 1, 2))
	assert.False(t, isFull(all, all[3:], 4, 3), "the agent has a core of its own")
}
