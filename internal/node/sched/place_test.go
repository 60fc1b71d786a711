package sched

import (
	"fmt"
	"slices"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/affinity"
)

func TestChoosePlace(t *testing.T) {
	all, low, high := affinity.Cores{0, 1, 2, 3, 4, 5}, affinity.Cores{0, 1, 2}, affinity.Cores{3, 4, 5}
	plain := affinity.ReadTopology(fstest.MapFS{})
	paired := fstest.MapFS{"cpu/online": {Data: []byte("0-5\n")}}
	for _, core := range all {
		paired[fmt.Sprintf("cpu/cpu%d/topology/thread_siblings_list", core)] = &fstest.MapFile{Data: fmt.Appendf(nil, "%d,%d\n", core%3, core%3+3)}
	}
	smt := affinity.ReadTopology(paired)
	ten := affinity.Cores{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}
	full, unbound := place{pb.Seating_RANKS_CORES, all, all}, place{pb.Seating_UNBOUND, all, nil}
	for name, c := range map[string]struct {
		machine *affinity.Topology
		all     affinity.Cores
		ranks   []affinity.Cores
		demand  float64
		want    place
	}{
		"no ranks":                 {plain, all, nil, 0, place{home: all}},
		"bound to cores":           {plain, all, []affinity.Cores{{0}, {1}, {2, 3}, {5}}, 0, place{pb.Seating_FREE_CORES, affinity.Cores{4}, all}},
		"half of the cores free":   {plain, all, []affinity.Cores{{0}, {1}, {2}}, 0, place{pb.Seating_FREE_CORES, high, nil}},
		"bound to sockets":         {plain, all, []affinity.Cores{low, high, low, high}, 0, place{pb.Seating_FREE_CORES, affinity.Cores{2, 5}, all}},
		"unbound, one core over":   {plain, ten, slices.Repeat([]affinity.Cores{ten}, 9), 9, place{pb.Seating_FREE_CORES, affinity.Cores{9}, ten}},
		"their threads need it":    {plain, ten, slices.Repeat([]affinity.Cores{ten}, 9), 10, place{pb.Seating_RANKS_CORES, ten, ten}},
		"one rank of threads":      {plain, all, []affinity.Cores{all}, 0, unbound},
		"once they are seen busy":  {plain, all, []affinity.Cores{all}, 6, full},
		"a rank for every core":    {plain, all, slices.Repeat([]affinity.Cores{all}, 6), 0, full},
		"more ranks than cores":    {plain, all, slices.Repeat([]affinity.Cores{all}, 9), 0, full},
		"idle siblings":            {smt, all, []affinity.Cores{{0}, {1}, {2}}, 0, place{pb.Seating_IDLE_THREADS, high, high}},
		"one idle sibling":         {smt, all, []affinity.Cores{{0}, {1}, {2}, {3}, {4}}, 0, place{pb.Seating_IDLE_THREADS, affinity.Cores{5}, affinity.Cores{0, 1, 3, 4, 5}}},
		"bound to pairs":           {smt, all, []affinity.Cores{{0, 3}, {1, 4}, {2, 5}}, 0, full},
		"unbound, one for a pair":  {smt, all, slices.Repeat([]affinity.Cores{all}, 3), 0, full},
		"a physical core to spare": {smt, all, []affinity.Cores{{0}, {1}}, 0, place{pb.Seating_FREE_CORES, affinity.Cores{2, 5}, affinity.Cores{2, 3, 4, 5}}},
	} {
		require.Equal(t, c.want, choosePlace(c.machine, c.all, c.ranks, c.demand), name)
	}
}
