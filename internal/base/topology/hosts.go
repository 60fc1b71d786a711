package topology

import "strings"

// ShortHost drops the domain of a host's name, and leaves an address whole.
func ShortHost(host string) string {
	if strings.Trim(host, "0123456789.") != "" {
		host, _, _ = strings.Cut(host, ".")
	}
	return host
}

// Positions returns each name's index.
func Positions(names []string) map[string]int {
	at := make(map[string]int, len(names))
	for i, name := range names {
		at[name] = i
	}
	return at
}

// Spread returns how many ranks each node has, when they fill the nodes in blocks.
func Spread(ranks, nodes int) []int {
	counts := make([]int, nodes)
	for rank := range ranks {
		counts[rank*nodes/ranks]++
	}
	return counts
}

// ByRank returns each rank's node, when the nodes have so many ranks each.
func ByRank[Node any](nodes []Node, counts []int) []Node {
	ranks := 0
	for _, n := range counts {
		ranks += n
	}
	all := make([]Node, 0, ranks)
	for i, n := range counts {
		for range n {
			all = append(all, nodes[i])
		}
	}
	return all
}
