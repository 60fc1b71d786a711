package copies

import (
	"slices"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// Care says how the nodes keep a checkpoint whose last copies go only once the store's files have been checked.
type Care struct {
	// Guarded keeps the last copy even from ranks that need its memory.
	Guarded bool
	// Pared has the nodes drop all but the last at once.
	Pared bool
	// Checked has them drop those that are in the ranks' way.
	Checked bool
}

// yields reports whether a copy that is in the ranks' way goes, though it may be the last.
func (care Care) yields() bool { return care.Checked || care.Pared && !care.Guarded }

// SetCare takes in which checkpoints need it.
func (c *Copies) SetCare(care map[uint64]Care) {
	for id := range c.listed {
		if care[id] != c.care[id] {
			c.due[id] = true
		}
	}
	c.care = care
	c.Survey()
}

// IsLast reports whether n's copy is in memory, and was the one that has to stay at the last Survey.
func (c *Copies) IsLast(n *fleet.Node, bundle uint64) bool {
	return c.lastAt[Place{Bundle: bundle, Node: n.Name()}] > 0
}

func (c *Copies) lastInMemory(n *fleet.Node, k *pb.Checkpoint, b *pb.Bundle) bool {
	onDisk := func(h Held) bool { return h.Synced && !c.IsDamaged(b.Id, h.Node.Name()) }
	return n.Hello().Diskless && !slices.ContainsFunc(c.Holders(b), onDisk) && !c.secondCopy(n, k, b)
}

// IsBequeathed reports whether n should keep the last copy of a bundle, since it is in another node's way.
func (c *Copies) IsBequeathed(n *fleet.Node, bundle uint64) bool {
	inTheWay := func(h Held) bool { return h.Node != n && h.InTheWay && !h.Inherited }
	return n.Hello().Diskless && slices.ContainsFunc(c.copies[bundle], inTheWay)
}

// hasHeir reports whether another node has said that it keeps b in place of this copy.
// An heir has none itself, and ignores an order to drop that was given before it said so. So no two drops can cross.
func (c *Copies) hasHeir(copy Held, b *pb.Bundle) bool {
	return !copy.Inherited && slices.ContainsFunc(c.OwnHolders(b), func(h Held) bool { return h.Inherited && !c.IsDamaged(b.Id, h.Node.Name()) })
}
