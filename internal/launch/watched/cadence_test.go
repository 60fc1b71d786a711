package watched

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// firstLoss has a program write its ice at some of the ocean's steps, and returns the step at which it would be ended.
func firstLoss(t *testing.T, steps int, hasIce func(step int) bool) (step int, saved int64) {
	s := setsOf(t, "ocean.{step}", "ice.{step}")
	for step := 1; step <= steps; step++ {
		s.tell(write{Path: fmt.Sprint("ocean.", step), Listing: step})
		if hasIce(step) {
			s.tell(write{Path: fmt.Sprint("ice.", step), Listing: step})
		}
		if saveNewest(s, nil, false); len(s.lost(func(string) {})) >= hopeless {
			return step, s.saved
		}
	}
	return 0, s.saved
}

func TestAPartThatIsRareEndsNoJob(t *testing.T) {
	for _, period := range []int{2, 8, 30, 100} {
		ended, saved := firstLoss(t, 3*period+1, func(step int) bool { return step%period == 1 })
		require.Zero(t, ended, period)
		require.EqualValues(t, 2*period+1, saved)
	}
}

func TestAPartThatStopsEndsTheJob(t *testing.T) {
	for sets, latest := range map[int]int{0: 5, 1: maxLead + longestPeriod + 1, 5: 5 + maxLead + 3} {
		ended, _ := firstLoss(t, latest, func(step int) bool { return step <= sets })
		require.NotZero(t, ended, sets)
	}
}
