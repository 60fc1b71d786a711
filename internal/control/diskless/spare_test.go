package diskless

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestASpareKeepsRoomForTheLargestRanks(t *testing.T) {
	var tightest Room
	assert.EqualValues(t, 95, Room{100, 95}.WithRanksOf(tightest))
	for _, r := range []Room{{100, 60}, {100, 30}, {10, 10}, {100, 0}} {
		tightest = tightest.Tighter(r)
	}
	for spare, want := range map[Room]int64{{100, 95}: 30, {200, 195}: 130, {20, 20}: 20, {100, 0}: 0} {
		assert.Equal(t, want, spare.WithRanksOf(tightest), spare)
	}
}
