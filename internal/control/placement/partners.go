package placement

import (
	"cmp"
	"container/heap"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

const hedges = 2

type member struct {
	*Node
	domain  *domain
	index   int     // in domain.members
	rack    int     // in domain.racks
	size    float64 // Bytes, or 1 if no node has any
	load    float64 // size, plus the copies that it holds
	holders []*member
}

// domain is a zone, or a rack that is in none.
type domain struct {
	name    string
	hash    uint64
	members []*member // by rack and name
	racks   [][]*member
	start   int // of its members in the ring
	size    float64
	workers int

	// While a group is planned:
	quota, unsent float64
	queued        int
	incoming      []*member
}

// Partners returns, for each node, the nodes that should hold its copies, best
// first and never in its own rack. The first copies-1 complete a Cover if that can be
// done, and up to two more follow for hedging, in other zones. A diskless node's
// first partner has a disk if any node outside its zone has one.
//
// Domains form small closed groups, pairs where sizes allow, so that two dead
// domains rarely share a bundle and a change in one group leaves the others alone.
func Partners(nodes []Node, copies int) map[string][]string {
	copies = max(copies, 2)
	domains, ring := arrange(nodes, copies-1+hedges, (*Node).zoneName)
	nested := slices.ContainsFunc(domains, func(d *domain) bool { return len(d.racks) > 1 })
	others := min(copies, len(domains)) - 1
	if nested && slices.ContainsFunc(domains, func(d *domain) bool { return len(d.members)*copies > len(ring) }) {
		others = min(others, 1) // a third zone would have more than its share, and a third rack is enough
	}
	if others > 0 {
		for _, g := range groups(domains, others) {
			g.assign(others)
		}
		ensureDisks(domains, ring)
	}
	for have := others + 1; nested && have < copies; have++ {
		addRack(ring, domains)
	}
	partners := make(map[string][]string, len(ring))
	names := make([]string, 0, len(ring)*(copies-1+hedges))
	for _, m := range ring {
		m.addHedges(ring, copies-1+hedges)
		start := len(names)
		for _, holder := range m.holders {
			names = append(names, holder.Name)
		}
		partners[m.Name] = slices.Clip(names[start:])
	}
	return partners
}

// arrange orders domains by hash, and lays their members end to end in a ring.
func arrange(nodes []Node, holders int, domainOf func(*Node) string) (domains []*domain, ring []*member) {
	sized := slices.ContainsFunc(nodes, func(n Node) bool { return n.Bytes > 0 })
	byName := map[string]*domain{}
	members, slots := make([]member, len(nodes)), make([]*member, len(nodes)*holders)
	for i := range nodes {
		node := &nodes[i]
		name := domainOf(node)
		d := byName[name]
		if d == nil {
			d = &domain{name: name, hash: xxh3.HashString(name)}
			byName[name] = d
			domains = append(domains, d)
		}
		members[i] = member{Node: node, domain: d, size: 1, holders: slots[i*holders:][:0:holders]}
		if sized {
			members[i].size = float64(max(node.Bytes, 0))
		}
		d.members = append(d.members, &members[i])
	}
	slices.SortFunc(domains, func(a, b *domain) int { return cmp.Or(cmp.Compare(a.hash, b.hash), cmp.Compare(a.name, b.name)) })
	ring = make([]*member, 0, len(nodes))
	for _, d := range domains {
		slices.SortFunc(d.members, func(a, b *member) int {
			return cmp.Or(strings.Compare(a.Domain, b.Domain), strings.Compare(a.Name, b.Name))
		})
		d.racks = d.splitRacks()
		for i, rack := range d.racks {
			for _, m := range rack {
				m.rack = i
			}
		}
		for i, m := range d.members {
			m.index = i
			d.size += m.size
			d.workers += int(byCount(m))
		}
		d.start = len(ring)
		ring = append(ring, d.members...)
	}
	return domains, ring
}

func (m *member) position() int { return m.domain.start + m.index }

func lighter(a, b *member) bool {
	return a.load < b.load || a.load == b.load && a.position() < b.position()
}

// ensureDisks puts a holder with a disk first for each diskless owner.
func ensureDisks(domains []*domain, ring []*member) {
	hasDisk := func(m *member) bool { return !m.Diskless }
	disks := &queue[*member]{less: lighter}
	for _, m := range ring {
		if hasDisk(m) {
			disks.items = append(disks.items, m)
		}
	}
	heap.Init(disks)
	for _, d := range domains {
		var aside []*member
		for _, m := range d.members {
			if hasDisk(m) {
				continue
			}
			i := slices.IndexFunc(m.holders, hasDisk)
			for i < 0 && disks.Len() > 0 {
				disk := disks.pop()
				if disk.domain == d {
					aside = append(aside, disk)
					continue
				}
				i = max(0, slices.IndexFunc(m.holders, func(h *member) bool { return h.domain == disk.domain }))
				m.holders[i] = disk
				disk.load += m.size
				heap.Push(disks, disk)
			}
			if i > 0 {
				m.holders[0], m.holders[i] = m.holders[i], m.holders[0]
			}
		}
		for _, disk := range aside {
			heap.Push(disks, disk)
		}
	}
}

// addHedges fills m.holders. New domains come first, since a partner may be slow
// because its whole rack is. The last is a partner's neighbour, which keeps the pairing.
func (m *member) addHedges(ring []*member, want int) {
	for len(m.holders) < want {
		var next *member
		if len(m.holders) == want-1 {
			next = m.neighbour()
		}
		if next == nil {
			next = m.stranger(ring)
		}
		if next == nil {
			next = m.inFurtherRack()
		}
		if next == nil {
			next = m.neighbour()
		}
		if next == nil {
			return
		}
		m.holders = append(m.holders, next)
	}
}

// neighbour returns a further node from a holder's domain. Each domain gets one before any gets two.
func (m *member) neighbour() *member {
	company := func(holder *member) (n int) {
		for _, other := range m.holders {
			if other.domain == holder.domain {
				n++
			}
		}
		return n
	}
	for _, holder := range slices.SortedStableFunc(slices.Values(m.holders), func(a, b *member) int { return company(a) - company(b) }) {
		peers := holder.domain.members
		for step := 1; step < len(peers) && holder.domain != m.domain; step++ {
			if peer := peers[(holder.index+step)%len(peers)]; !slices.Contains(m.holders, peer) {
				return peer
			}
		}
	}
	return nil
}

// stranger returns the m.index-th node after m's domain in the ring, not
// counting the domains that already hold a copy.
func (m *member) stranger(ring []*member) *member {
	origin := m.domain.start + len(m.domain.members)
	distance := func(d *domain) int { return (d.start - origin + len(ring)) % len(ring) }
	used := append(make([]*domain, 0, 8), m.domain)
	free := len(ring) - len(m.domain.members)
	for _, holder := range m.holders {
		if !slices.Contains(used, holder.domain) {
			used = append(used, holder.domain)
			free -= len(holder.domain.members)
		}
	}
	if free == 0 {
		return nil
	}
	slices.SortFunc(used, func(a, b *domain) int { return distance(a) - distance(b) })
	offset := m.index % free
	for _, d := range used {
		if offset >= distance(d) {
			offset += len(d.members)
		}
	}
	return ring[(origin+offset)%len(ring)]
}
