package sim

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/pb"
)

// ownDomains is domains without the donors.
func (l *leader) ownDomains(test func(*pb.Up) bool) int {
	found := map[string]bool{}
	for n, up := range l.heard {
		if l.allocations[n] == l.group.cat.Stored.Allocation && test(up) {
			found[n.domain] = true
		}
	}
	return len(found)
}

// noteDonated takes in, as a drain ends, whether the new nodes lack good copies of its checkpoint.
func (w *world) noteDonated(l *leader, job storejob.Job) {
	if written, ok := job.(*storejob.WriteManifest); ok {
		w.fact(written.Record.Id).donated = slices.ContainsFunc(written.Record.Bundles, func(b *pb.Bundle) bool {
			return w.harmed[b.Id] || l.ownDomains(owns(b)) < int(w.settings.Copies)
		})
	}
}

// checkRelease holds the release of the donors to what their leader knew of its own nodes.
func checkRelease(w *world, l *leader) {
	w.chain.releases++
	cat := l.group.cat
	checkKeepersAttend(w.chain, cat.Stored.Allocation)
	for _, f := range w.facts {
		k := cat.Find(f.id)
		// One that was passed over is kept for a while too, so that a rollback can be undone.
		left := k.GetPassedOver() && k.Saved() && !k.Lost() && !k.SingleCopy() && !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.room > 0 }) &&
			!slices.ContainsFunc(f.record.Bundles, func(b *pb.Bundle) bool { return l.domains(holds(b, false)) == 0 })
		if !left && !slices.Contains(w.needing(f.call.bundles[0]), f) || f.expired || catalog.Secure(k) || cat.Epoch() != w.ledger().Epoch {
			continue
		}
		if l.ownDomains(keeps(f.id)) < 2 || slices.ContainsFunc(f.record.Bundles, func(b *pb.Bundle) bool { return l.ownDomains(owns(b)) < 2 }) {
			w.violate("the donors were released, though checkpoint %d (pinned: %v) is neither durable nor in two new domains", f.id, f.pinned)
		}
		checkReleaseByRows(w, l, f)
	}
	if !w.chain.withKeepers(cat.Stored.Allocation) && !slices.ContainsFunc(w.runs, func(r *run) bool { return r.allocation.name == cat.Stored.Allocation && r.id == cat.Run.GetId() }) {
		w.violate("the donors were released before the job ran on its new nodes")
	}
}

// checkCalmEnd requires that, with no faults, the nodes that remain really have what must be kept. Their loss would be excused afterwards.
func checkCalmEnd(w *world) {
	for _, f := range w.facts {
		if !w.chain.calm || f.expired || !slices.Contains(w.needing(f.call.bundles[0]), f) {
			continue
		}
		if !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.records[f.id] != nil && !w.idle(n) }) ||
			slices.ContainsFunc(f.call.bundles, func(b uint64) bool { return !w.heldGood(b) }) {
			w.violate("checkpoint %d (pinned: %v) went with its allocation, with no faults", f.id, f.pinned)
		}
	}
}

// leave ends an agent that has heard that it is released.
func (w *world) leave(n *node) {
	if stored := w.ledger(); stored.Allocation == n.hello.Allocation || slices.Contains(stored.Handover.GetDonors(), n.hello.Allocation) {
		w.violate("%s was released, though the store log counts on it", n.name)
	}
	cutPower(w, n)
}

// checkOwnRoles requires that no node of another allocation gets a copy, a record, a vote or a run.
func checkOwnRoles(w *world, l *leader, to *node, down *pb.Down) {
	foreign := func(n *node) bool { a, met := l.allocations[n]; return met && a != l.group.cat.Stored.Allocation }
	if slices.ContainsFunc(slices.Concat(down.Orders.Partners, down.Orders.Neighbors), func(p *pb.Peer) bool { return foreign(w.node(p.Name)) }) ||
		slices.ContainsFunc(l.c.WantedVoters(), func(v *pb.Voter) bool { return foreign(w.node(v.Name)) }) {
		w.violate("%s was told to rely on a node of another allocation", to.name)
	}
	if foreign(to) && (len(down.Keep) > 0 || slices.ContainsFunc(down.Orders.Runs, func(o *pb.RunOrders) bool { return o.Refused == "" })) {
		w.violate("%s was given a record or a run, though it is of another allocation", to.name)
	}
}

// checkOwnNodes requires that a launcher is offered no spare of another allocation.
func checkOwnNodes(w *world, status *pb.Status) {
	for _, n := range status.Nodes {
		if n.Up && n.Hello.Allocation != status.Allocation {
			w.violate("%s is listed among the nodes of %s", n.Hello.Name, status.Allocation)
		}
	}
}

// checkCalmResume requires that, with no faults, a run goes on from the last call that all ranks of the one before had made, and soon.
func checkCalmResume(w *world, r *run, id uint64) {
	if w.chain == nil || !w.chain.calm {
		return
	}
	for _, f := range w.facts {
		if f.id > id && f.call.run != r && int(f.call.seq) == len(f.call.run.calls) {
			w.violate("%s resumed from %d, though the run before had ended with %d", r.id, id, f.id)
		}
	}
	if took := w.now.Sub(r.launched); took > time.Duration(w.settings.RestoreWaitMs)*time.Millisecond && w.storeSpeed > 10 {
		w.violate("%s took %v to resume, with no faults", r.id, took)
	}
}

// checkStoreRead requires that, with no faults, what the last allocation saved comes from its nodes. Those with little memory may have left it to the store.
func checkStoreRead(w *world, n *node, source *pb.Source) {
	if w.chain != nil && w.chain.calm && n.room == 0 && len(source.Holders) == 0 && w.callOf[source.Bundle.Id].run.allocation.name == n.allocation.from {
		w.violate("%s read the store, with no faults", n.name)
	}
}
