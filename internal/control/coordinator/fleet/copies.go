package fleet

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// Holding returns the node's copy of a bundle, or nil.
func (n *Node) Holding(bundle uint64) *pb.Holding { return n.picture.Holding(bundle) }

// TouchCopy says that a copy must be judged anew when the node's orders are next worked out.
func (n *Node) TouchCopy(bundle uint64) { n.touchedCopies = append(n.touchedCopies, bundle) }

// TakeTouchedCopies returns their bundles, rising, and forgets them.
func (n *Node) TakeTouchedCopies() []uint64 {
	bundles := n.touchedCopies
	n.touchedCopies = nil
	slices.Sort(bundles)
	return slices.Compact(bundles)
}
