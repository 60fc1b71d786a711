package fleet

import (
	"slices"

	"halyard.example/kedge/internal/control/placement"
	"halyard.example/kedge/internal/format/pb"
)

// Place returns where the node stands, for a placement.Cover.
func (n *Node) Place() placement.Place { return placement.Place{Rack: n.Domain(), Zone: n.zone} }

// SetZone is for package roles, and reports whether that is a change.
func (n *Node) SetZone(zone string) bool {
	if zone == n.zone {
		return false
	}
	n.zone, n.receiver = zone, nil
	return true
}

// In reports whether the name is that of the node, of its rack, or of a wider domain around it.
func (n *Node) In(name string) bool {
	return name == n.Name() || name == n.Domain() || slices.Contains(n.hello.Within, name)
}

// Around returns the domains wider than a rack that have all of the nodes.
func Around(nodes []*Node) (domains []string) {
	if len(nodes) == 0 {
		return nil
	}
	deepest := slices.MaxFunc(nodes, func(a, b *Node) int { return len(a.hello.Within) - len(b.hello.Within) })
	for _, domain := range deepest.hello.Within {
		if !slices.ContainsFunc(nodes, func(n *Node) bool { return n.Domain() != domain && !slices.Contains(n.hello.Within, domain) }) {
			domains = append(domains, domain)
		}
	}
	return domains
}

// Layout is where the live nodes stand.
type Layout struct {
	racks  map[string][]*Node
	nested bool
}

func layoutOf(live []*Node) Layout {
	l := Layout{racks: map[string][]*Node{}}
	for _, n := range live {
		l.racks[n.Domain()], l.nested = append(l.racks[n.Domain()], n), l.nested || len(n.hello.Within) > 0
	}
	return l
}

// Racks returns the live nodes of each rack that has any, in the order of their names.
func (l *Layout) Racks() map[string][]*Node { return l.racks }

// Nested reports whether any of those lies in a wider domain.
func (l *Layout) Nested() bool { return l.nested }

// CoverOf returns the cover that nodes would give to so many copies.
func CoverOf(copies int, nodes ...*Node) placement.Cover {
	cover := placement.NewCover(copies)
	for _, n := range nodes {
		cover.Add(n.Place())
	}
	return cover
}

// Apart reports whether one of the nodes would outlive the loss of any one domain.
func Apart(nodes []*Node) bool { return CoverOf(2, nodes...).Suffices() }

// Cover is CoverOf for the copies that each bundle should have.
func (f *Fleet) Cover(nodes ...*Node) placement.Cover { return CoverOf(f.CopiesWanted(), nodes...) }

// Zoning describes the zones that the nodes have now.
func Zoning(nodes []*Node) *pb.Zoning {
	return placement.ZoningOf(func(yield func(placement.Place, []string) bool) {
		for _, n := range nodes {
			if !yield(n.Place(), n.hello.Within) {
				return
			}
		}
	})
}
