package pb

import (
	"cmp"
	"slices"
)

// Holds reports whether the gap passes the checkpoint over.
func (x *Gap) Holds(id uint64) bool { return x.After < id && id < x.Before }

// Rejoined returns a test for the checkpoints that were passed over, and from which the job descends again. It does once it
// has gone forward to one of them: the gap that a rollback made is void if that rollback was left in turn.
func (x *Ledger) Rejoined() func(id uint64) bool {
	var standing, void []*Gap
	var ancestors []uint64
	for _, g := range slices.SortedFunc(slices.Values(x.GetGaps()), func(a, b *Gap) int { return cmp.Compare(b.Before, a.Before) }) {
		if len(standing) > 0 && g.Before > standing[len(standing)-1].After {
			void = append(void, g)
			if to := standing[len(standing)-1].After; to == g.After || slices.Contains(g.Ancestors, to) {
				ancestors = append(ancestors, g.Ancestors...)
			}
		} else {
			standing, ancestors = append(standing, g), append(ancestors, g.Ancestors...)
		}
	}
	return func(id uint64) bool {
		holds := func(g *Gap) bool { return g.Holds(id) }
		return (slices.ContainsFunc(void, holds) || slices.Contains(ancestors, id)) && !slices.ContainsFunc(standing, holds)
	}
}
