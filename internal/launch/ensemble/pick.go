package ensemble

import (
	"cmp"
	"slices"
)

// Need is a member's call for nodes.
type Need struct {
	Total    int      // how many it must have claimed in all
	Unfit    []string // those that it has, and cannot use
	Borrowed []string // those that count as its own, whatever the log says
}

// How much a member wants a free node, most first.
const (
	ownHome = iota // the disk may have copies that the store lacks
	nobodysHome
	othersHome
	doubtful
)

// pick chooses the nodes that a member lacks, or none if too few are free: two members that each took a part would both stand still.
//
// No domain gets more than its quota of a member's nodes while another has any. It draws on the domains with the most
// free nodes, which leaves later members a choice, and exposes each member to few.
func (s *state) pick(store string, need Need) []string {
	held, free := append(Without(s.nodesOf(store), need.Borrowed), need.Borrowed...), Without(s.nodesOf(""), need.Borrowed)
	lacking := need.Total - len(held)
	if lacking <= 0 || lacking > len(free) {
		return nil
	}
	has, lost, stock := s.countByDomain(held), s.countByDomain(need.Unfit), s.countByDomain(free)
	rank := func(node string) int {
		switch {
		case s.suspect[node] || lost[s.domains[node]] > 1: // two losses may be the whole domain's
			return doubtful
		case s.homes[node] == store:
			return ownHome
		case s.homes[node] == "" || s.seats[s.homes[node]].placed:
			return nobodysHome
		}
		return othersHome
	}
	slices.SortStableFunc(free, func(a, b string) int {
		da, db := s.domains[a], s.domains[b]
		return cmp.Or(rank(a)-rank(b), lost[da]-lost[db], stock[db]-stock[da], cmp.Compare(da, db))
	})
	var picked []string
	for worst := ownHome; len(picked) < lacking; worst++ {
		for most := quota(need.Total - len(need.Unfit)); len(picked) < lacking && rank(free[0]) <= worst; most++ {
			free = slices.DeleteFunc(free, func(node string) bool {
				domain := s.domains[node]
				if len(picked) == lacking || rank(node) > worst || has[domain]-lost[domain] >= most {
					return false
				}
				has[domain]++
				picked = append(picked, node)
				return true
			})
		}
	}
	return picked
}

// quota is a third of a member, since a lossy domain shows only beside the paths between two others.
// It is also less than half, since a domain with half could keep the epoch when it is cut off.
func quota(size int) int { return max(1, min((size+2)/3, (size-1)/2)) }

func (s *state) countByDomain(nodes []string) map[string]int {
	counts := map[string]int{}
	for _, node := range nodes {
		counts[s.domains[node]]++
	}
	return counts
}
