package run

import (
	"context"

	"halyard.example/kedge/internal/run/guard"
)

// guardOf returns what the guards must know to end this run in its place.
func guardOf(ctx context.Context, s *site, retried bool) guard.Guard {
	g := guard.Guard{Job: kindOf(s.Config), Retried: retried, SameNodes: s.SameNodes, Store: s.Store, Ensemble: s.Ensemble.Place, Notify: s.Notify, Halts: -1}
	if entry, err := lastEntry(ctx, s.Store); err == nil { // the start reads the store again, and waits for it
		g.Halts, g.Floor, g.Holder = int64(entry.GetHalts()), entry.GetFloor(), entry.GetAllocation()
	}
	return g
}
