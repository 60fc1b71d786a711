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

// replace gives slots to better spares, as far as those last, and the worst nodes' first. It also returns every node that has a new slot.
func (l *layout) replace(status *pb.Status, t terms) (swaps []swap, moved []string) {
	nodes, before := facts.ByName(status), slices.Clone(l.slots)
	if groups := l.unfitGroups(nodes, t); len(groups) > 0 {
		spares, order, slotOf := l.sparesBetter(gone, nodes, t), topology.Positions(l.pool(nodes)), topology.Positions(before)
		for _, group := range groups {
			worse := l.grade(group[0], nodes[group[0]], t)
			better := slices.DeleteFunc(slices.Clone(spares), func(name string) bool { return l.grade(name, nodes[name], t) >= worse })
			for _, taken := range l.match(group, better, nodes, order, t) {
				l.slots[slotOf[taken.gone]], swaps = taken.spare, append(swaps, taken)
				spares = slices.DeleteFunc(spares, func(name string) bool { return name == taken.spare })
			}
		}
	}
	if !t.ranksMustStay {
		l.sortParts(l.pool(nodes))
	}
	for slot, name := range l.slots {
		if name != before[slot] {
			moved = append(moved, name)
		}
	}
	return swaps, moved
}

// match finds a spare for each node of a group, or for none. The best come first in spares.
func (l *layout) match(group, spares []string, nodes map[string]*pb.NodeStatus, order map[string]int, t terms) (swaps []swap) {
	if len(spares) < len(group) {
		return nil
	}
	for _, name := range group {
		best := l.sparesFor(name, spares)
		if len(best) == 0 {
			return nil
		}
		first := l.grade(best[0], nodes[best[0]], t)
		best = fittest(nodes, slices.DeleteFunc(best, func(spare string) bool { return l.grade(spare, nodes[spare], t) > first }))
		var spare string
		if l.Ordered {
			spare = nearestSpare(nodes, name, best, order)
		} else {
			spare = pickSpare(nodes, name, best)
		}
		swaps, spares = append(swaps, swap{name, spare}), slices.DeleteFunc(spares, func(name string) bool { return name == spare })
	}
	return swaps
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
