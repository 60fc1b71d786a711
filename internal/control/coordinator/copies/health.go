package copies

import (
	"slices"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

// Health is how a checkpoint's bundles stand.
type Health struct {
	short       []int // positions of those with a live copy, but too few good ones
	unreachable int   // with no source that could serve them
	unsynced    int   // with a copy that has yet to reach its node's disk
	bytes       int64
}

// Short returns the positions of the bundles that have a live copy, but too few good ones.
func (h *Health) Short() []int { return h.short }

// Unreachable counts the bundles that no source could serve.
func (h *Health) Unreachable() int { return h.unreachable }

// Unsynced counts the bundles with a copy that has yet to reach its node's disk.
func (h *Health) Unsynced() int { return h.unsynced }

func awaitsDisk(h Held) bool { return !h.Synced && !h.Lent && !h.Node.Hello().Diskless }

// Bytes returns the size of all the bundles.
func (h *Health) Bytes() int64 { return h.bytes }

// CommittedBundle returns the bundle with this ID, if a checkpoint has it.
func (c *Copies) CommittedBundle(id uint64) *pb.Bundle {
	c.Survey()
	return c.committed[id]
}

// HealthOf returns nil for a checkpoint that the catalog lacks.
func (c *Copies) HealthOf(k *pb.Checkpoint) *Health {
	c.Survey()
	return c.health[k.Record.Id]
}

// Survey brings health, surplusAt and committed up to date, if a change has made them stale.
func (c *Copies) Survey() {
	if c.committed == nil {
		c.committed, c.stale = make(map[uint64]*pb.Bundle, len(c.copies)), true
		for _, k := range c.cat.Checkpoints {
			for _, b := range k.Record.Bundles {
				c.committed[b.Id] = b
			}
		}
	}
	if !c.stale {
		return
	}
	c.stale = false
	c.health, c.surplusAt, c.unreachable = map[uint64]*Health{}, map[Place]bool{}, 0
	for _, k := range c.cat.Checkpoints {
		h := &Health{}
		for i, b := range k.Record.Bundles {
			h.bytes += b.Bytes
			for _, copy := range c.copies[b.Id] {
				if k.Thinned() && c.secondCopy(copy.Node, k, b) || !k.Thinned() && c.surplus(copy.Node, c.committed[b.Id]) {
					c.surplusAt[Place{Bundle: b.Id, Node: copy.Node.Name()}] = true
					copy.Node.Touch()
				}
			}
			if slices.ContainsFunc(c.copies[b.Id], awaitsDisk) {
				h.unsynced++
			}
			live := len(c.Holders(b)) > 0
			if !live && (!Written(k, i) || catalog.IsBad(k, i)) || c.IsRotten(k, i) {
				h.unreachable++
			} else if live && !k.Lost() && !k.Thinned() && !c.redundant(b) && (c.fleet.Domains() > 1 && !c.roles.NoRoomForPartners() || !Written(k, i)) {
				h.short = append(h.short, i)
			}
		}
		c.health[k.Record.Id] = h
		if k.Saved() && !k.Lost() && h.unreachable > 0 {
			c.unreachable++
		}
	}
}

// Whole reports whether every bundle of k can be read now.
func (c *Copies) Whole(k *pb.Checkpoint) bool {
	h := c.HealthOf(k)
	return !k.Lost() && h != nil && h.unreachable == 0
}

// Lost reports whether k is beyond hope: no absent node could make it whole.
func (c *Copies) Lost(k *pb.Checkpoint) bool {
	return k.Lost() || !c.Whole(k) && !k.Health.Unsearched && !c.fleet.AnyAbsent() && c.cat.Recalled && c.fleet.Gathered()
}
