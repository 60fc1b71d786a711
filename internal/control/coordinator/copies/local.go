package copies

import (
	"maps"
)

// KeepOnly takes in which checkpoints stay on the nodes, and which bundles of lost ones stay to mend the store from.
func (c *Copies) KeepOnly(local, lacking map[uint64]bool) {
	c.lacking = lacking
	bundles := 0 // a checkpoint gains them when its manifest is found
	for _, k := range c.cat.Checkpoints {
		bundles += len(k.Record.Bundles)
	}
	if !c.Retaining() || !maps.Equal(c.local, local) || bundles != c.neededFor {
		c.local, c.needed, c.neededFor = local, map[uint64]bool{}, bundles
		for _, k := range c.cat.Checkpoints {
			for _, b := range k.Record.Bundles {
				if c.IsLocal(k.Record.Id) {
					c.needed[b.Id] = true
				}
			}
		}
		maps.DeleteFunc(c.rotten, func(bundle uint64, _ []string) bool { return c.CommittedBundle(bundle) == nil })
	}
}

// KeepAll suspends retention, so that no record or copy is dropped.
func (c *Copies) KeepAll() { c.local, c.needed = nil, nil }

// Retaining reports whether KeepOnly is in force.
func (c *Copies) Retaining() bool { return c.local != nil }

// IsLocal reports whether retention keeps a checkpoint on the nodes.
func (c *Copies) IsLocal(id uint64) bool { return c.local[id] }

// IsNeeded reports whether a bundle is of such a checkpoint.
func (c *Copies) IsNeeded(bundle uint64) bool { return c.needed[bundle] }

// IsLacking reports whether a bundle stays to mend the store from.
func (c *Copies) IsLacking(bundle uint64) bool { return c.lacking[bundle] }

// CountLacking counts those.
func (c *Copies) CountLacking() int { return len(c.lacking) }

// LocalSet returns a copy of what KeepOnly was given, or nil.
func (c *Copies) LocalSet() map[uint64]bool { return maps.Clone(c.local) }
