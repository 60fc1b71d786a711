package restores

import (
	"slices"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

// Read is a bundle for which a node's ranks wait, or will once they have started.
type Read struct {
	Node   *fleet.Node
	Bundle *pb.Bundle
	Ahead  *tasks.Task // nil if the ranks themselves are reading
}

// Reads returns those that are under way.
func (rs *Restores) Reads() (reads []Read) {
	for _, t := range rs.tasks.All() {
		if t.Kind == pb.Task_STAGE && !t.Ended() && rs.term.Since(t.Moved()) < timing.TaskStall {
			reads = append(reads, Read{t.Node, t.Bundle(), t})
		}
	}
	if rs.runs.ConnectedRanks() == 0 {
		return reads
	}
	for _, logged := range rs.cat.Run.GetRounds() {
		r, k := rs.rounds[logged.Choice.Round], rs.cat.Find(logged.Choice.Id)
		if r == nil || k == nil || !rs.reading(logged.Choice, r) {
			continue
		}
		if r.owners == nil && k.Record.Size == rs.cat.Run.Size {
			r.owners, _ = ranks.Owners(k.Record.Bundles, k.Record.Size) // checked at the commit
		}
		for _, p := range rs.runs.Parts() {
			done := func(report *pb.RoundReport) bool {
				return report.Round == logged.Choice.Round && int(report.Restored) >= ranks.Count(p.Ranks)
			}
			if slices.ContainsFunc(p.Rounds, done) {
				continue
			}
			for _, position := range append(PositionsOf(r.owners, p.Ranks), r.resharding.routes[p.Node].positions...) {
				reads = append(reads, Read{Node: p.Node, Bundle: k.Record.Bundles[position]})
			}
		}
	}
	return reads
}
