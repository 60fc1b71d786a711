package ledger

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// LacksPins reports whether entry tells of a pin that the store does not have, so that only nodes can.
func LacksPins(entry *pb.Ledger) bool {
	lacks := func(id uint64) bool {
		return !slices.ContainsFunc(entry.Durable, func(d *pb.DurableEntry) bool { return d.Id == id })
	}
	called := func(p *pb.PinnedCall) bool {
		return lacks(p.Id) && p.Id > entry.UnpinnedUpTo && !slices.Contains(entry.Unpinned, p.Id)
	}
	return slices.ContainsFunc(entry.GetPins(), lacks) || slices.ContainsFunc(entry.GetPinnedCalls(), called)
}
