package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnOutputHasEachStepOnce(t *testing.T) {
	broken := func(rows ...int64) []int {
		return three().add(Event{Op: Rows, Step: 3, Note: Spans(rows)}).broken(Defaults)
	}
	require.Empty(t, broken(1, 2, 3))
	for _, rows := range [][]int64{nil, {1, 2}, {2, 3}, {1, 3}, {1, 2, 2, 3}, {1, 2, 3, 4}} {
		require.Equal(t, []int{15}, broken(rows...), rows)
	}
}
