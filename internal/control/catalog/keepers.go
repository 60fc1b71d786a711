package catalog

// HasKeepers reports whether the allocation shrinks, or has shrunk.
func (c Catalog) HasKeepers() bool { return len(c.Keepers.GetNames()) > 0 }

// Shrinks reports whether the allocation has chosen its keepers, and still has its other nodes.
func (c Catalog) Shrinks() bool { return c.HasKeepers() && c.Keepers.Released == 0 }
