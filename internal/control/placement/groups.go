package placement

import (
	"cmp"
	"container/heap"
	"slices"
	"sort"
)

// heavySlack is how far a group's bytes a node may exceed the cluster's.
const heavySlack = 1.25

// group is a set of domains that hold each other's copies.
type group struct {
	domains []*domain
	nodes   int
	size    float64
	needs   int // the nodes it takes for none to hold more than its share of bundles
}

func (g *group) absorb(other group) {
	g.domains = append(g.domains, other.domains...)
	g.nodes += other.nodes
	g.size += other.size
	g.needs = max(g.needs, other.needs)
}

// groups splits domains, which are in hash order, into groups that can each keep
// their own copies in `others` other domains. A match that is too unequal or too
// heavy for that takes in the next.
func groups(domains []*domain, others int) []group {
	var nodes, size float64
	for _, d := range domains {
		nodes += float64(len(d.members))
		size += d.size
	}
	balanced := func(g group) bool {
		return len(g.domains) > others && g.nodes >= g.needs && g.size/float64(g.nodes) <= heavySlack*size/nodes
	}
	var closed []group
	var rest group
	for _, g := range match(domains, others+1) {
		if rest.absorb(g); balanced(rest) {
			closed, rest = append(closed, rest), group{}
		}
	}
	if rest.nodes == 0 {
		return closed
	}
	for !balanced(rest) && len(closed) > 0 {
		rest.absorb(closed[len(closed)-1])
		closed = closed[:len(closed)-1]
	}
	return append(closed, rest)
}

// match forms groups of at least n domains, and one of those left over. It works
// upwards through the trie of hashes, so one domain more or less changes only
// the groups on its path.
func match(domains []*domain, n int) (matches []group) {
	var climb func(part []*domain, bit int) group
	climb = func(part []*domain, bit int) (open group) {
		if len(part) <= 1 || bit < 0 {
			for _, d := range part {
				open.absorb(group{[]*domain{d}, len(d.members), d.size, len(d.members) + (n-1)*d.workers})
			}
			return open
		}
		split := sort.Search(len(part), func(i int) bool { return part[i].hash>>bit&1 == 1 })
		open = climb(part[:split], bit-1)
		if open.absorb(climb(part[split:], bit-1)); len(open.domains) < n {
			return open
		}
		matches = append(matches, open)
		return group{}
	}
	left := climb(domains, 63)
	return append(matches, left)
}

func byBytes(m *member) float64 { return m.size }
func byCount(m *member) float64 { return min(m.size, 1) }

// assign gives each member its holders. Sharing out bundles by count is exact
// when they are about equal, and by bytes is better when they are not, so it
// keeps whichever leaves less on the fullest node.
func (g group) assign(others int) {
	owners := make([]*member, 0, g.nodes)
	for _, d := range g.domains {
		owners = append(owners, d.members...)
	}
	slices.SortFunc(owners, func(a, b *member) int { return cmp.Or(cmp.Compare(b.size, a.size), a.position()-b.position()) })
	peak := g.plan(owners, others, byCount, moreUrgent)
	forced, equal := len(g.domains) == others+1, owners[0].size == owners[len(owners)-1].size
	if !forced && !equal && g.plan(owners, others, byBytes, roomier) >= peak {
		g.plan(owners, others, byCount, moreUrgent)
	}
}

// plan picks domains for each owner, largest first, then nodes within each
// domain. It returns the highest load.
func (g group) plan(owners []*member, others int, weight func(*member) float64, before func(a, b *domain) bool) (peak float64) {
	for _, d := range g.domains {
		d.unsent, d.incoming = 0, d.incoming[:0]
	}
	for _, m := range owners {
		m.load, m.holders = m.size, m.holders[:0]
		m.domain.unsent += weight(m)
	}
	g.setQuotas(others)
	targets := &queue[*domain]{less: before, moved: func(d *domain, i int) { d.queued = i }}
	for _, d := range g.domains {
		heap.Push(targets, d)
	}
	var picked []*domain
	for _, m := range owners {
		heap.Remove(targets, m.domain.queued)
		m.domain.unsent -= weight(m)
		picked = append(picked[:0], m.domain)
		for range others {
			d := targets.pop()
			d.quota -= weight(m)
			d.incoming = append(d.incoming, m)
			picked = append(picked, d)
		}
		for _, d := range picked {
			heap.Push(targets, d)
		}
	}
	for _, d := range g.domains {
		peak = max(peak, d.receive(weight))
	}
	return peak
}

// moreUrgent puts first the domain that has the fewest chances left to fill its
// quota, since it cannot take its own members' bundles. So the last owner never
// finds room only at home.
func moreUrgent(a, b *domain) bool {
	const rounding = 1e-3
	x, y := a.quota+a.unsent, b.quota+b.unsent
	switch roomA, roomB := a.quota > rounding, b.quota > rounding; {
	case roomA != roomB:
		return roomA
	case !roomA:
		return roomier(a, b)
	}
	return x > y || x == y && a.start < b.start
}

func roomier(a, b *domain) bool {
	x, y := a.quota/float64(len(a.members)), b.quota/float64(len(b.members))
	return x > y || x == y && a.start < b.start
}

// setQuotas finds the level of load a node at which the domains take all copies.
func (g group) setQuotas(others int) {
	var total float64
	for _, d := range g.domains {
		total += d.unsent
	}
	raiseLevel(total, func(level float64) bool {
		sum := 0.0
		for _, d := range g.domains {
			d.quota = min(max(level*float64(len(d.members))-d.unsent, 0), total-d.unsent)
			sum += d.quota
		}
		return sum >= total*float64(others)
	})
}

// raiseLevel tries levels up to high. The last is the least that is enough.
func raiseLevel(high float64, enough func(level float64) bool) {
	low := 0.0
	for range 50 {
		if level := (low + high) / 2; enough(level) {
			high = level
		} else {
			low = level
		}
	}
}

// receive gives each incoming bundle to the lightest member of a rack. Between two racks
// this pairs the largest with the smallest, both ways. It returns the highest load.
func (d *domain) receive(weight func(*member) float64) (peak float64) {
	for i, incoming := range d.shareOut(weight) {
		rack := d.racks[i]
		members := &queue[*member]{items: slices.Clone(rack), less: lighter}
		heap.Init(members)
		for _, owner := range incoming {
			holder := members.items[0]
			if owner.size == 0 {
				// A spare may get ranks before the next plan, so spares must not all pick one node.
				holder = rack[owner.position()%len(rack)]
			}
			owner.holders = append(owner.holders, holder)
			holder.load += owner.size
			heap.Fix(members, 0)
		}
	}
	for _, m := range d.members {
		peak = max(peak, m.load)
	}
	return peak
}
