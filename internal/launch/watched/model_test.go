package watched

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// doubtAfter has a program write sets of so many files, and returns the model's doubt.
func doubtAfter(t *testing.T, steps, files int, size func(step, file int) int64) string {
	s, bytes := setsOf(t, "r.{step}.*"), map[string]int64{}
	for step := 1; step <= steps+1; step++ {
		for file := range files {
			path := fmt.Sprintf("r.%d.%d", step, file)
			bytes[path] = size(step, file)
			s.tell(write{Path: path, Listing: step})
		}
		saveNewest(s, bytes, false)
	}
	require.GreaterOrEqual(t, s.saved, int64(steps-2))
	return s.model.Doubt
}

func TestOtherFilesGrowthDoesNotHideAStump(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	require.Contains(t, doubtAfter(t, 8, 500, func(step, file int) int64 {
		if step > 5 && file == 7 {
			return 1000
		}
		return 1_000_000 + 10_000*int64(step) + random.Int64N(5000)
	}), "r.8.7 has 1000 bytes")
}

func TestOneWholeSetIsEnoughToDoubtStumps(t *testing.T) {
	require.NotEmpty(t, doubtAfter(t, 4, 1, func(step, _ int) int64 { return map[bool]int64{true: 1_000_000, false: 300_000}[step == 1] }))
}

func TestAFallFromAGrownSizeIsPassedOverAndStopsNothing(t *testing.T) {
	for _, c := range []struct {
		sizes []int64
		saved int64 // before the program exits
	}{
		{[]int64{30, 40, 50, 60, 70, 80, 50}, 6},
		{[]int64{30, 41, 40, 62, 70, 80, 30}, 6},
		{[]int64{50, 60, 70, 30}, 3},
		{[]int64{30, 40, 50, 60, 70, 80, 30, 40, 50}, 9},
		{[]int64{30, 40, 50, 60, 70, 80, 78}, 7},
		{[]int64{40, 70, 50, 80, 45}, 5},
	} {
		s, bytes := setsOf(t, "r.{step}"), map[string]int64{}
		for i, size := range append(c.sizes, c.sizes[len(c.sizes)-1]) {
			path := fmt.Sprint("r.", i+1)
			bytes[path] = 1000 * size
			s.tell(write{Path: path, Listing: i})
			saveNewest(s, bytes, false)
		}
		require.Equal(t, c.saved, s.saved, c.sizes)
		saveNewest(s, bytes, true)
		require.Nil(t, s.unsaved(), c.sizes)
		require.Empty(t, s.model.Doubt, c.sizes)
	}
}

func TestRanksThatExchangeWorkAreNotDoubted(t *testing.T) {
	for seed := range uint64(50) {
		random, sizes := rand.New(rand.NewPCG(seed, 2)), make([]int64, 40)
		for i := range sizes {
			sizes[i] = 1_000_000
		}
		require.Empty(t, doubtAfter(t, 30, len(sizes), func(_, file int) int64 {
			for i := 0; file == 0 && i < 1+int(seed); i++ {
				from, to := random.IntN(len(sizes)), random.IntN(len(sizes))
				moved := random.Int64N(sizes[from])
				sizes[from] -= moved
				sizes[to] += moved
			}
			return sizes[file]
		}), seed)
	}
}
