package coordinator

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// packState says who compresses each bundle of the drain in hand. All nodes are
// told in one step, whatever the store's slots, so the job is slowed once.
type packState struct {
	packing uint64
	packers []*node // by position; nil once the store has the bundle
	packs   map[*node][]uint64
}

// assignPackers gives each bundle that the store lacks to one holder, until that holder goes. k may be nil.
func (c *Coordinator) assignPackers(k *pb.Checkpoint) {
	if id := k.GetRecord().GetId(); id != c.packing {
		for n := range c.packs {
			n.dirty = true
		}
		c.packState = packState{packing: id, packers: make([]*node, len(k.GetInStore())), packs: map[*node][]uint64{}}
	}
	for position, was := range c.packers {
		b := k.Record.Bundles[position]
		var packer *node
		if !k.InStore[position] {
			packer = c.choosePacker(b, was)
		}
		if c.packers[position] = packer; packer == was {
			continue
		}
		if was != nil {
			c.packs[was], was.dirty = slices.DeleteFunc(c.packs[was], func(id uint64) bool { return id == b.Id }), true
		}
		if packer != nil {
			c.packs[packer], packer.dirty = append(c.packs[packer], b.Id), true
		}
	}
}

// choosePacker prefers the node whose ranks wrote the bundle, which has it in memory.
func (c *Coordinator) choosePacker(b *pb.Bundle, was *node) (best *node) {
	holders := c.holders(b)
	if slices.ContainsFunc(holders, func(h held) bool { return h.node == was }) {
		return was
	}
	for _, h := range holders {
		switch n := h.node; {
		case len(b.Holders) > 0 && n.name() == b.Holders[0] && !c.failedLately(n):
			return n
		case best == nil, n.failed.Before(best.failed), n.failed.Equal(best.failed) && len(c.packs[n]) < len(c.packs[best]):
			best = n
		}
	}
	return best
}

// failedLately reports whether a task of n failed or was overtaken within the last few drains. It is
// forgiven after that, since a partner that packs two bundles makes the whole job wait twice as long.
func (c *Coordinator) failedLately(n *node) bool {
	return c.since(n.failed) < max(3*c.lastDrain, c.attemptDeadline())
}

// packOrders returns the bundles that n is to compress.
func (c *Coordinator) packOrders(n *node) []uint64 { return slices.Clone(c.packs[n]) }
