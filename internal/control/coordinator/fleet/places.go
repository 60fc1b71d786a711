package fleet

import "halyard.example/kedge/internal/control/placement"

// Place returns where the node stands, for a placement.Cover.
func (n *Node) Place() placement.Place { return placement.Place{Rack: n.Domain()} }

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
