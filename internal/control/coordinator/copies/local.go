package copies

import (
	"maps"

	"halyard.example/kedge/internal/format/pb"
)

// KeepOnly takes in which checkpoints stay on the nodes, and which bundles of lost ones stay to mend the store from.
func (c *Copies) KeepOnly(local, lacking map[uint64]bool) {
	c.local, c.lacking = local, lacking
	c.countNeeded()
	maps.DeleteFunc(c.rotten, func(bundle uint64, _ []string) bool { return c.CommittedBundle(bundle) == nil })
}

// KeepAll suspends retention, so that no record or copy is dropped.
func (c *Copies) KeepAll() {
	c.local = nil
	c.countNeeded()
}

func (c *Copies) countNeeded() {
	c.staying.update(c.cat, c.IsLocal, func(goes *pb.Record) {
		for _, b := range goes.Bundles {
			countDown(c.needed, b.Id)
		}
		c.TouchCopies(goes)
	}, func(comes *pb.Record) {
		for _, b := range comes.Bundles {
			c.needed[b.Id]++
		}
	})
}

// Retaining reports whether KeepOnly is in force.
func (c *Copies) Retaining() bool { return c.local != nil }

// IsLocal reports whether retention keeps a checkpoint on the nodes.
func (c *Copies) IsLocal(id uint64) bool { return c.local[id] }

// IsNeeded reports whether a bundle is of such a checkpoint.
func (c *Copies) IsNeeded(bundle uint64) bool { return c.needed[bundle] > 0 }

// IsLacking reports whether a bundle stays to mend the store from.
func (c *Copies) IsLacking(bundle uint64) bool { return c.lacking[bundle] }

// CountLacking counts those.
func (c *Copies) CountLacking() int { return len(c.lacking) }

// LocalSet returns a copy of what KeepOnly was given, or nil.
func (c *Copies) LocalSet() map[uint64]bool { return maps.Clone(c.local) }
