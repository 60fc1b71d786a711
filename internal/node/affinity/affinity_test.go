package affinity

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConfineMovesEveryThread(t *testing.T) {
	all, err := Of(os.Getpid())
	require.NoError(t, err)
	for _, cores := range []Cores{all[len(all)-1:], all} {
		require.NoError(t, cores.Confine())
		now, err := Of(os.Getpid())
		require.NoError(t, err)
		require.Equal(t, cores, now)
	}
	require.ErrorContains(t, Cores{}.Confine(), "move to cores")
}

func TestWithout(t *testing.T) {
	require.Equal(t, "0,12", Cores{0, 3, 12}.Without(Cores{3, 4}).String())
}

func TestSpans(t *testing.T) {
	require.Equal(t, "0-2,5,7-8", Cores{0, 1, 2, 5, 7, 8}.Spans())
}
