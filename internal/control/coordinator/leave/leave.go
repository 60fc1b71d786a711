// Package leave gives the one answer to whether the job can do without the nodes whose copies no longer count. Those are the
// donors of a hand-over, or the leavers of an allocation that shrinks.
package leave

import (
	"fmt"
	"slices"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/collect"
	"halyard.example/kedge/internal/control/coordinator/confirm"
	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/repair"
	"halyard.example/kedge/internal/control/coordinator/storework"
	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/format/pb"
)

// Judge follows one such departure.
type Judge struct {
	cat       catalog.Catalog
	term      *term.Term
	fleet     *fleet.Fleet
	copies    *copies.Copies
	confirmer *confirm.Confirmer
	tasks     *tasks.Tasks
	collector *collect.Collector

	proofs *storework.Proofs // once nothing else keeps the nodes
}

// New returns a Judge of a new leader.
func New(tm *term.Term, fl *fleet.Fleet, cp *copies.Copies, wi *confirm.Confirmer, ts *tasks.Tasks, wk *storework.Work, co *collect.Collector) *Judge {
	return &Judge{cat: tm.Catalog(), term: tm, fleet: fl, copies: cp, confirmer: wi, tasks: ts, collector: co, proofs: wk.NewProofs()}
}

// MayGo reports whether nothing depends on the nodes, and the store is shown to have whatever they take the last copies of.
// hindrance is the caller's own reason to keep them, or empty.
func (j *Judge) MayGo(hindrance string, readsBack func(id uint64) bool) bool {
	if hindrance != "" || j.Dependence() != "" {
		j.Reset()
		return false
	}
	return j.proofs.Hold(readsBack)
}

// Reset gives up the proofs, which hold only while nothing else keeps the nodes.
func (j *Judge) Reset() { j.proofs.Close() }

// Proving reports whether only the proofs are still awaited.
func (j *Judge) Proving() bool { return j.proofs.Begun() }

// NeedsProof reports whether k is durable, and the nodes would take the last copies of a part of it.
func (j *Judge) NeedsProof(k *pb.Checkpoint) bool { return j.proofs.Needed(k) }

// AtStake reports whether k is kept, and would be lost with the nodes' copies.
func (j *Judge) AtStake(k *pb.Checkpoint) bool {
	stays := j.copies.IsLocal(k.Record.Id) || !j.copies.Retaining()
	return stays && !catalog.Secure(k) && j.cat.History().Usable(k) && (!j.cat.Relic(k) || j.copies.Whole(k))
}

// Dependence says why the nodes' copies or records are still needed, or is empty.
func (j *Judge) Dependence() string {
	for _, k := range slices.Backward(j.cat.Checkpoints) {
		if j.AtStake(k) && j.unsettled(k) && !j.copies.Lost(k) && !j.collector.BeyondRepair(k) {
			return fmt.Sprintf("checkpoint %d (step %d) is neither durable nor in enough of the new domains", k.Record.Id, k.Record.Step)
		}
	}
	if j.fleet.Overdue() { // it may have died with a copy that was counted
		return "a node has not answered"
	}
	return ""
}

// unsettled reports whether k has yet to reach enough domains of the nodes that stay. A file of an unfinished drain is none,
// but a bundle that only the store has any more gains nothing from those that go. Keepers gather a durable checkpoint too, if it has a flaw.
func (j *Judge) unsettled(k *pb.Checkpoint) bool {
	lacking := func(b *pb.Bundle) bool { return len(j.copies.Holders(b)) > 0 && !j.copies.RedundantWith(b, nil, false) }
	health := j.copies.HealthOf(k)
	if len(health.Short()) > 0 || !j.copies.Whole(k) {
		return len(health.Short()) > 0
	}
	gathered := !k.Durable() || j.fleet.Keepers.Only()
	return gathered && health.Exposed() > 0 && slices.ContainsFunc(k.Record.Bundles, lacking) || !j.confirmer.Recorded(k)
}

// Release forgets the nodes' copies and tasks. It adds to each one's farewell the copies
// whose room other jobs may have, since it will never hear that they have become durable.
func (j *Judge) Release(nodes []*fleet.Node, farewell func(session uint64) *pb.Down) {
	j.Reset()
	j.term.NoteWork(len(nodes))
	j.collector.Review()
	// All are judged before any goes. Otherwise each node's verdicts would need a new survey of every bundle.
	for _, n := range nodes {
		down := farewell(n.Session())
		down.Orders = &pb.Orders{}
		for _, holding := range n.Up().Report.GetHoldings() {
			if leave, ok := j.collector.Dispensable(collect.Donated{Holding: holding}); ok {
				leave.Order(down)
			}
		}
	}
	for _, n := range nodes {
		j.copies.RemoveCopies(n, n.Up().Report.GetHoldings())
		j.copies.Caches.Take(n, nil)
		j.tasks.Orphan(n)
	}
	repair.EndNeedless(j.tasks, j.copies)
}
