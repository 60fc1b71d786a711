package copies

import (
	"slices"
	"strings"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// Caches is which live nodes can still read the bundles that they have dropped. It tells readers where to look
// before the store, and who might write a bad file again. Nothing that judges whether a checkpoint is whole, safe or dispensable may ask it.
type Caches struct {
	byBundle map[uint64][]*fleet.Node // in the order of their names
	byNode   map[*fleet.Node][]uint64
	moved    func(bundle uint64)
}

// Take takes in what n caches now, which is nothing if it is down.
func (cs Caches) Take(n *fleet.Node, bundles []uint64) {
	before := cs.byNode[n]
	if slices.Equal(before, bundles) {
		return
	}
	for _, bundle := range before {
		if cs.byBundle[bundle] = slices.DeleteFunc(cs.byBundle[bundle], func(m *fleet.Node) bool { return m == n }); len(cs.byBundle[bundle]) == 0 {
			delete(cs.byBundle, bundle)
		}
		cs.moved(bundle)
	}
	for _, bundle := range bundles {
		nodes := cs.byBundle[bundle]
		if i, listed := slices.BinarySearchFunc(nodes, n.Name(), func(m *fleet.Node, name string) int { return strings.Compare(m.Name(), name) }); !listed {
			cs.byBundle[bundle] = slices.Insert(nodes, i, n)
		}
		cs.moved(bundle)
	}
	if cs.byNode[n] = bundles; len(bundles) == 0 {
		delete(cs.byNode, n)
	}
}

// Of returns the nodes that cache b.
func (cs Caches) Of(b *pb.Bundle) []*fleet.Node { return cs.byBundle[b.Id] }

// Any reports whether some node caches anything.
func (cs Caches) Any() bool { return len(cs.byNode) > 0 }
