package chaos

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAGridFindsAWrongCell(t *testing.T) {
	g := newGrid(2, 7, 5, 0)
	g.sign("run")
	g.advance(3)
	right := g.shard()
	require.Equal(t, g.moment.String(), right)
	for _, cell := range []*float64{&g.ocean.data[0], &g.ocean.data[len(g.ocean.data)/2]} {
		was := *cell
		*cell = 0.5
		require.NotEqual(t, right, g.shard())
		*cell = was
	}
	g.moment[1]--
	require.NotEqual(t, g.moment.String(), g.shard(), "the cells are of another step")
}
