package sched

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/node/affinity"
)

func TestChooseCores(t *testing.T) {
	all, low, high := affinity.Cores{0, 1, 2, 3, 4, 5}, affinity.Cores{0, 1, 2}, affinity.Cores{3, 4, 5}
	for name, c := range map[string]struct {
		ranks []affinity.Cores
		state int64
		want  affinity.Cores
	}{
		"no ranks":              {nil, 0, all},
		"bound to cores":        {[]affinity.Cores{{0}, {1}, {2, 3}, {5}}, 1, affinity.Cores{4}},
		"too much for one core": {[]affinity.Cores{{0}, {1}, {2, 3}, {5}}, 2 * freeCoreBytes, all},
		"bound to sockets":      {[]affinity.Cores{low, high, low, high}, 1, affinity.Cores{2, 5}},
		"one rank of threads":   {[]affinity.Cores{all}, 1, all},
		"a rank for every core": {slices.Repeat([]affinity.Cores{all}, 6), 1, all},
		"more ranks than cores": {slices.Repeat([]affinity.Cores{all}, 9), 1, all},
	} {
		require.Equal(t, c.want, chooseCores(all, c.ranks, c.state), name)
	}
}
