package sim

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

// bury notes what a run has passed over, when a rank first hears of a checkpoint of
// that run. It goes by what the ranks were told, and by no gap that the service made.
func (w *world) bury(by *fact) {
	r := by.call.run
	if r.base == 0 || r.buried || by.record.Run == 0 {
		return
	}
	r.buried = true
	for _, f := range w.facts {
		if r.base < f.id && f.id < by.id && (f.call.run != r || f.record.Run == 0) && f.buriedBy == nil {
			f.buriedBy, f.passed = by, true
		}
	}
}

// wentOnFrom notes that f counts as saved. A run or rollback that made it has then given up what came after its base.
func wentOnFrom(w *world, by *fact) {
	base, rollback := by.call.run.base, by.record.Run == 0
	if rollback {
		base = by.record.Parent
	} else if r := by.call.run; r.branch == nil || by.id <= r.branch.id {
		r.branch = by
	} else {
		return
	}
	for _, f := range w.facts {
		f.passed = f.passed || base != 0 && base < f.id && f.id < by.id && (rollback || f.call.run != by.call.run || f.record.Run == 0)
	}
}

// checkWitnesses holds a leader's word that most nodes keep its notices to what they told it.
func checkWitnesses(w *world, l *leader) {
	cat := l.group.cat
	roster := catalog.Present(cat.Stored.Roster)
	w.witnessed = append(w.witnessed, cat.Unstored.GetGaps()...)
	var notices []*pb.Notices
	for _, gap := range cat.Unstored.GetGaps() {
		notices = append(notices, &pb.Notices{Gaps: []*pb.Gap{gap}})
	}
	for _, pin := range cat.Unstored.GetPins() {
		notices = append(notices, &pb.Notices{Pins: []*pb.PinnedCall{pin}})
	}
	for _, notice := range notices {
		count := 0
		for n, up := range l.heard {
			if catalog.Lacking(up.Notices, notice).Len() == 0 && slices.ContainsFunc(roster, func(m *pb.Member) bool { return m.Name == n.name }) {
				count++
			}
		}
		if 2*count <= len(roster) {
			w.violate("%v was left to %d of %d nodes", notice, count, len(roster))
		}
	}
}

// checkHeard requires that what a checkpoint passed over is in the store log before its leader reports it. One that
// the leader cannot know of, or that was never saved, may be left to most nodes.
func checkHeard(w *world, l *leader, down *pb.Down) {
	for _, o := range down.Orders.Runs {
		for _, outcome := range o.Outcomes {
			by := w.fact(outcome.Id)
			if by == nil || by.call.run.buried {
				continue
			}
			for _, f := range w.facts {
				if w.fact(f.id) != f && w.beforeFork(f) { // its ID was given out again
					continue
				}
				if r := by.call.run; r.base != 0 && r.base < f.id && f.id < by.id && f.call.run != r && (!covers(w.witnessed, f.id) || l.group.cat.Find(f.id) != nil) && !covers(w.ledger().Gaps, f.id) && w.ledger().ResetAt < f.id {
					w.violate("%s reported %d saved, though a later epoch need not learn that it passed over %d", l.node.name, by.id, f.id)
				}
			}
		}
	}
}

func covers(gaps []*pb.Gap, id uint64) bool {
	return slices.ContainsFunc(gaps, func(g *pb.Gap) bool { return g.After < id && id < g.Before })
}

// checkNotBuried judges a leader's decision to restore or drain a checkpoint. It is
// excused only if the store never heard, and faults have erased what its nodes knew.
func checkNotBuried(w *world, l *leader, id uint64, what string) {
	f := w.fact(id)
	if f == nil || f.buriedBy == nil || !l.group.superseded.IsZero() {
		return
	}
	known := covers(w.ledger().Gaps, id) || w.amnesia.Before(f.buriedBy.call.at) || l.domains(func(up *pb.Up) bool { return covers(up.Notices.GetGaps(), id) }) > 0
	if known {
		w.violate("checkpoint %d was %s, though the job had gone on without it and saved %d", id, what, f.buriedBy.id)
	}
}

// fallBack keeps the holders of a bundle of the newest checkpoint away for longer than a restore waits.
func fallBack(w *world) {
	if len(w.facts) == 0 {
		return
	}
	newest := w.facts[len(w.facts)-1]
	w.logf("the holders of %d go away", newest.id)
	away := time.Duration(w.settings.RestoreWaitMs+2000+w.rand.Int64N(6000)) * time.Millisecond
	for _, n := range w.nodes {
		if _, has := n.copies[newest.call.bundles[0]]; has {
			cutPower(w, n)
			w.undo = append(w.undo, timed{w.now.Add(away), func() { w.start(n) }})
		}
	}
	w.launch()
}

// ambush follows a run that has gone back to base with the faults under which what it
// passed over could return: a store outage, or a new epoch before its first commit;
// then a restart of the cluster, with damage to all that the run has saved.
func ambush(w *world, base uint64) {
	newest, wait := w.facts[len(w.facts)-1].id, time.Duration(w.rand.IntN(5000))*time.Millisecond
	if newest == base || w.ambushed || w.now.Sub(epochStart) > faultTime-15*time.Second || w.rand.IntN(2) == 0 {
		return
	}
	if w.ambushed = true; w.rand.IntN(3) > 0 {
		w.logf("the store goes down")
		w.storeDown = true
	} else {
		const claimTime = 6 * time.Second
		for _, n := range w.leastQuorum() {
			if n != nil {
				w.logf("freeze %s", n.name)
				n.frozen = true
				w.undo = append(w.undo, timed{w.now.Add(claimTime), func() { n.frozen = false }})
			}
		}
		wait += claimTime
	}
	vanish := w.rand.IntN(2) == 0
	w.undo = append(w.undo, timed{w.now.Add(wait), func() {
		for _, n := range w.nodes {
			cutPower(w, n)
			w.start(n)
		}
		for _, f := range w.facts {
			if f.id > newest {
				w.destroy(f)
			}
			for _, n := range w.nodes {
				if f.id > newest && vanish {
					delete(n.copies, f.call.bundles[0])
				}
			}
		}
		w.storeDown, w.ambushed = false, false
		w.excuse()
	}})
}

func cutPower(w *world, n *node) {
	held := n.copies
	if w.kill(n); n.diskless {
		w.amnesia = w.now
	}
	for id := range held {
		_, still := n.copies[id]
		w.harmed[id] = w.harmed[id] || !still
	}
}
