package run

import (
	"context"

	"halyard.example/kedge/internal/run/guard"
)

// guard returns what the guards must know to end this run in its place. A member's requeue waits for no other, since they end together.
func (s *site) guard(ctx context.Context, retried bool) guard.Guard {
	g := guard.Guard{Job: s.kind(), Retried: retried, SameNodes: s.SameNodes, Store: s.Store, Ensemble: s.Ensemble.Place, Notify: s.Notify, Halts: -1}
	if entry, err := lastEntry(ctx, s.Store); err == nil { // the start reads the store again, and waits for it
		g.Halts, g.Floor = int64(entry.GetHalts()), entry.GetFloor()
	}
	return g
}
