package supervisor

import (
	"cmp"
	"slices"
	"strings"

	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/control/placement"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
)

// A spare takes the slot of a node that leaves. Where the launcher sorts its nodes, that is the nearest spare,
// and the nodes from there to the gap each move by one slot. Every node that has a new slot reads ahead.

// swap is a spare that joins the job, for a node that leaves it.
type swap struct{ gone, spare string }

// sparesFor returns the live nodes that could take one's slot, and that are sick, or that are not.
func (l *layout) sparesFor(node string, nodes map[string]*pb.NodeStatus, sick bool) []string {
	taken := make(map[string]bool, len(l.slots))
	for _, name := range l.slots {
		taken[name] = true
	}
	return slices.DeleteFunc(slices.Clone(l.pool(nodes)), func(name string) bool {
		return taken[name] || !nodes[name].GetUp() || (nodes[name].Sick != "") != sick || l.Components[name] != l.Components[node]
	})
}

// replace gives the slots of dead and sick nodes to spares, as far as they last. It also returns every node that has a new slot.
func (l *layout) replace(status *pb.Status, ranksMustStay bool) (swaps []swap, moved []string) {
	nodes := facts.ByName(status)
	before, curable := slices.Clone(l.slots), l.curable(nodes)
	for slot, name := range l.slots {
		gone := l.dead(nodes[name])
		if !gone && !slices.Contains(curable, name) {
			continue
		}
		spares := l.sparesFor(name, nodes, false)
		if len(spares) == 0 && gone {
			spares = l.sparesFor(name, nodes, true)
		}
		if len(spares) == 0 {
			continue
		}
		if spares = fittest(nodes, spares); l.Ordered {
			l.slots[slot] = nearestSpare(nodes, name, spares, topology.Positions(l.pool(nodes)))
		} else {
			l.slots[slot] = pickSpare(nodes, name, spares)
		}
		swaps = append(swaps, swap{name, l.slots[slot]})
	}
	if !ranksMustStay {
		l.sortParts(l.pool(nodes))
	}
	for slot, name := range l.slots {
		if name != before[slot] {
			moved = append(moved, name)
		}
	}
	return swaps, moved
}

// sortParts trades nodes until each part's all come before the next part's, within a
// component. Slurm's PMIx numbers a step's nodes part by part but lists them sorted,
// and MPI_Init fails if the two differ. A spare costs one trade for each border that it crosses.
func (l *layout) sortParts(pool []string) {
	order := topology.Positions(pool)
	slotsOf := map[int][]int{}
	for slot := range l.Parts {
		component := l.Components[l.slots[slot]]
		slotsOf[component] = append(slotsOf[component], slot)
	}
	for _, slots := range slotsOf {
		held := slices.SortedFunc(slices.Values(slots), func(a, b int) int { return order[l.slots[a]] - order[l.slots[b]] })
		// The node in held[i] belongs in the part of slots[i].
		arriving := map[int][]string{}
		var vacated []int
		for i, slot := range held {
			if part := l.Parts[slots[i]]; part != l.Parts[slot] {
				arriving[part], vacated = append(arriving[part], l.slots[slot]), append(vacated, slot)
			}
		}
		for _, slot := range vacated {
			part := l.Parts[slot]
			l.slots[slot], arriving[part] = arriving[part][0], arriving[part][1:]
		}
	}
}

func pickSpare(nodes map[string]*pb.NodeStatus, gone string, spares []string) string {
	describe := func(name string) placement.Node {
		hello := nodes[name].GetHello()
		return placement.Node{Name: name, Domain: hello.GetDomain(), Zone: strings.Join(hello.GetWithin(), "/"), Diskless: lacksDisk(nodes[name])}
	}
	var live, idle []placement.Node
	for name, n := range nodes {
		if n.Up {
			live = append(live, describe(name))
		}
	}
	for _, name := range spares {
		idle = append(idle, describe(name))
	}
	spare, _ := placement.Spare(idle, live, describe(gone))
	return spare.Name
}

// nearestSpare moves the fewest nodes. Like pickSpare, it first prefers one with a disk.
func nearestSpare(nodes map[string]*pb.NodeStatus, gone string, spares []string, order map[string]int) string {
	cost := func(name string) int {
		distance := max(order[name]-order[gone], order[gone]-order[name])
		if lacksDisk(nodes[name]) {
			return len(order) + distance
		}
		return distance
	}
	return slices.MinFunc(spares, func(a, b string) int { return cmp.Compare(cost(a), cost(b)) })
}

func lacksDisk(n *pb.NodeStatus) bool { return n.GetHello().GetDiskless() || n.GetDiskTrouble() != "" }
