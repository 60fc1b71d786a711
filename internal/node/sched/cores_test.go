package sched

import (
	"fmt"
	"slices"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/node/affinity"
)

func TestChooseCores(t *testing.T) {
	all, low, high := affinity.Cores{0, 1, 2, 3, 4, 5}, affinity.Cores{0, 1, 2}, affinity.Cores{3, 4, 5}
	plain := affinity.ReadTopology(fstest.MapFS{})
	paired := fstest.MapFS{"cpu/online": {Data: []byte("0-5\n")}}
	for _, core := range all {
		paired[fmt.Sprintf("cpu/cpu%d/topology/thread_siblings_list", core)] = &fstest.MapFile{Data: fmt.Appendf(nil, "%d,%d\n", core%3, core%3+3)}
	}
	smt := affinity.ReadTopology(paired)
	for name, c := range map[string]struct {
		machine *affinity.Topology
		ranks   []affinity.Cores
		state   int64
		want    affinity.Cores
		full    bool
	}{
		"no ranks":                 {plain, nil, 0, all, false},
		"bound to cores":           {plain, []affinity.Cores{{0}, {1}, {2, 3}, {5}}, 1, affinity.Cores{4}, false},
		"too much for one core":    {plain, []affinity.Cores{{0}, {1}, {2, 3}, {5}}, 2 * freeCoreBytes, all, false},
		"bound to sockets":         {plain, []affinity.Cores{low, high, low, high}, 1, affinity.Cores{2, 5}, false},
		"one rank of threads":      {plain, []affinity.Cores{all}, 1, all, false},
		"a rank for every core":    {plain, slices.Repeat([]affinity.Cores{all}, 6), 1, all, true},
		"more ranks than cores":    {plain, slices.Repeat([]affinity.Cores{all}, 9), 1, all, true},
		"idle siblings":            {smt, []affinity.Cores{{0}, {1}, {2}}, 1, high, true},
		"bound to pairs":           {smt, []affinity.Cores{{0, 3}, {1, 4}, {2, 5}}, 1, all, true},
		"unbound, one for a pair":  {smt, slices.Repeat([]affinity.Cores{all}, 3), 1, all, true},
		"a physical core to spare": {smt, []affinity.Cores{{0}, {1}}, 1, affinity.Cores{2, 5}, false},
	} {
		cores, full := chooseCores(c.machine, all, c.ranks, c.state, 0)
		require.Equal(t, c.want, cores, name)
		require.Equal(t, c.full, full, name)
	}
}
