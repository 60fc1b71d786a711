// Package placement chooses nodes: holders of copies, voters and spares. Its
// functions are pure, and their results do not depend on the order of the nodes.
package placement

import (
	"cmp"
	"container/heap"
	"slices"
)

// Node is a live node. Names are unique.
type Node struct {
	Name     string
	Domain   string // its rack
	Zone     string // see Place
	Bytes    int64  // its own state; 0 for a spare
	Diskless bool
}

func (n *Node) rackName() string { return n.Domain }
func (n *Node) zoneName() string { return cmp.Or(n.Zone, n.Domain) }

// Spread returns n names, or all if there are fewer, as evenly spread over zones, and then
// over racks, as can be. Within that it keeps as many of current as it can, earlier
// ones first, and then prefers nodes with a disk.
func Spread(nodes []Node, current []string, n int) []string {
	return spread(nodes, current, n, func(Node) bool { return false })
}

// Voters is Spread, but puts nodes with no state of their own before all else within the spread.
// Their work then holds up no rank.
func Voters(nodes []Node, current []string, n int) []string {
	return spread(nodes, current, n, func(node Node) bool { return node.Bytes > 0 })
}

func spread(nodes []Node, current []string, n int, shunned func(Node) bool) []string {
	seniority := make(map[string]int, len(current))
	for i, name := range slices.Backward(current) {
		seniority[name] = len(current) - i
	}
	nodes = slices.Clone(nodes)
	slices.SortFunc(nodes, func(a, b Node) int {
		return cmp.Or(falseFirst(shunned(a), shunned(b)), seniority[b.Name]-seniority[a.Name], falseFirst(a.Diskless, b.Diskless), cmp.Compare(a.Name, b.Name))
	})
	var chosen []string
	inZone, inRack := map[string]int{}, map[string]int{}
	for len(chosen) < n && len(nodes) > 0 {
		best, least := 0, [2]int{n, n}
		for i := 0; i < len(nodes) && least != [2]int{}; i++ {
			if company := [2]int{inZone[nodes[i].zoneName()], inRack[nodes[i].Domain]}; slices.Compare(company[:], least[:]) < 0 {
				best, least = i, company
			}
		}
		inZone[nodes[best].zoneName()]++
		inRack[nodes[best].Domain]++
		chosen, nodes = append(chosen, nodes[best].Name), slices.Delete(nodes, best, best+1)
	}
	return chosen
}

// Spare picks the spare to take over from dead; all holds the live nodes. It
// prefers one with a disk, then dead's rack, which keeps racks paired, then its
// zone, where what the spare restores counts as a copy, then the rack with the fewest working nodes.
func Spare(spares, all []Node, dead Node) (Node, bool) {
	spares = slices.DeleteFunc(slices.Clone(spares), func(n Node) bool { return n.Name == dead.Name })
	if len(spares) == 0 {
		return Node{}, false
	}
	idle := map[string]bool{dead.Name: true}
	for _, spare := range spares {
		idle[spare.Name] = true
	}
	working := map[string]int{}
	for _, node := range all {
		if !idle[node.Name] {
			working[node.Domain]++
		}
	}
	return slices.MinFunc(spares, func(a, b Node) int {
		return cmp.Or(
			falseFirst(a.Diskless, b.Diskless),
			falseFirst(a.Domain != dead.Domain, b.Domain != dead.Domain),
			falseFirst(a.Zone != dead.Zone, b.Zone != dead.Zone),
			working[a.Domain]-working[b.Domain],
			cmp.Compare(a.Name, b.Name))
	}), true
}

func falseFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}

// queue is a priority queue whose least item is items[0].
type queue[T any] struct {
	items []T
	less  func(a, b T) bool
	moved func(item T, index int) // optional
}

func (q *queue[T]) Len() int           { return len(q.items) }
func (q *queue[T]) Less(i, j int) bool { return q.less(q.items[i], q.items[j]) }

func (q *queue[T]) Swap(i, j int) {
	q.items[i], q.items[j] = q.items[j], q.items[i]
	if q.moved != nil {
		q.moved(q.items[i], i)
		q.moved(q.items[j], j)
	}
}

func (q *queue[T]) Push(item any) {
	q.items = append(q.items, item.(T))
	q.Swap(len(q.items)-1, len(q.items)-1)
}

func (q *queue[T]) Pop() any {
	last := q.items[len(q.items)-1]
	q.items = q.items[:len(q.items)-1]
	return last
}

func (q *queue[T]) pop() T { return heap.Pop(q).(T) }
