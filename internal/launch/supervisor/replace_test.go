package supervisor

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/format/pb"
)

// orderedLayout has chosen its slots among nodes that are all up.
func orderedLayout(t require.TestingT, nodes int, spares ...int) (*layout, *pb.Status) {
	l, status := &layout{Shape: Shape{Ordered: true}, spares: len(spares)}, &pb.Status{}
	for i := range nodes {
		l.Names = append(l.Names, fmt.Sprint("n", i))
		status.Nodes = append(status.Nodes, &pb.NodeStatus{Hello: &pb.Hello{Name: l.Names[i]}, Up: true})
		if !slices.Contains(spares, i) {
			l.Slots, l.Counts = append(l.Slots, i), append(l.Counts, 2)
		}
	}
	require.NoError(t, l.choose(status))
	return l, status
}

func kill(n *pb.NodeStatus) { n.Up, n.DownForMs = false, 60_000 }

func TestInOrderTheNearestSpareWithADiskComes(t *testing.T) {
	l, status := orderedLayout(t, 10, 0, 4, 9)
	kill(status.Nodes[6])
	swaps, moved := l.replace(status, terms{})
	require.Equal(t, []swap{{"n6", "n4"}}, swaps)
	require.Equal(t, []string{"n4", "n5"}, moved)

	status.Nodes[9].Hello.Diskless = true
	kill(status.Nodes[8])
	swaps, _ = l.replace(status, terms{})
	require.Equal(t, []swap{{"n8", "n0"}}, swaps)
	require.Equal(t, []string{"n0", "n1", "n2", "n3", "n4", "n5", "n7"}, l.slots)
}

func TestAfterAnyLossesTheNodesAreInOrderAndAllWithNewRanksAreNamed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const nodes = 40
		some := func(label string, most int) []int {
			return rapid.SliceOfNDistinct(rapid.IntRange(0, nodes-1), 1, most, rapid.ID).Draw(t, label)
		}
		l, status := orderedLayout(t, nodes, some("spares", 8)...)
		order := topology.Positions(l.Names)
		for dead, round := 0, 0; round < 3; round++ {
			for _, i := range some("lost", 3) {
				if status.Nodes[i].Up {
					dead++
				}
				kill(status.Nodes[i])
			}
			before := slices.Clone(l.slots)
			_, moved := l.replace(status, terms{})
			require.Equal(t, max(0, dead-l.spares), len(l.down(status)))
			for slot, name := range l.slots {
				require.True(t, slot == 0 || order[l.slots[slot-1]] < order[name], l.slots)
				require.Equal(t, name != before[slot], slices.Contains(moved, name))
			}
		}
	})
}
