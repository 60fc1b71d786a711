package sim

import (
	"fmt"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

// addNodes has two more join while the store is read-only. After the job has saved on them all nodes lose power,
// some of the others lose their disks, and the two return last.
func addNodes(w *world) {
	old := slices.Clone(w.nodes)
	after := func(ms int, do func()) {
		w.undo = append(w.undo, timed{w.now.Add(time.Duration(ms) * time.Millisecond), do})
	}
	w.logf("the store turns read-only, and two nodes are added")
	w.readOnly = true
	for i := range 2 {
		n := &node{name: fmt.Sprint("node", len(w.nodes)), domain: old[i%len(old)].domain, row: old[i%len(old)].row, disk: w.newDisk()}
		w.nodes = append(w.nodes, n)
		w.start(n)
	}
	kind, cut := w.rand.IntN(3), 3000+w.rand.IntN(3000)
	wipe := kind == 0
	for _, n := range old {
		n.deaf = kind == 1
	}
	after(500, w.launch)
	after(cut, func() {
		for _, n := range w.nodes {
			cutPower(w, n)
		}
		for _, n := range old {
			if n.deaf = false; wipe && w.rand.IntN(8) > 0 {
				w.wipe(n)
			}
			w.start(n)
		}
		w.readOnly = false
		w.excuse()
	})
	after(cut+w.rand.IntN(12_000), func() {
		for _, n := range w.nodes {
			w.start(n)
		}
	})
}

func (w *world) wipe(n *node) {
	w.logf("wipe %s", n.name)
	for id := range n.copies {
		w.harmed[id] = true
	}
	n.disk, w.amnesia = w.newDisk(), w.now
}

// checkRoster requires an epoch that chooses before the restore wait is over to know of every node that a newer save rests on.
func checkRoster(w *world, l *leader, entry *pb.Entry) {
	cat, choice := l.group.cat, entry.GetChoose()
	for _, name := range entry.GetMembers().GetForget() {
		w.forgotten[name] = w.now
	}
	if choice == nil || choice.Error != "" || cat.Round(choice.Round) != nil || cat.HasSaved || w.now.Sub(l.group.founded).Milliseconds() >= w.settings.RestoreWaitMs {
		return
	}
	for _, f := range w.facts {
		// An allocation that has all of its nodes expects no others, and a disk that is put back to an old image keeps its ID.
		if f.id <= choice.Id || f.saved.IsZero() || !f.saved.Before(l.group.founded) || f.passed || f.allocation != w.allocation ||
			!f.call.at.After(w.resetAt) || !w.reverted.IsZero() {
			continue
		}
		for _, b := range f.record.Bundles {
			for _, name := range b.Holders {
				if w.forgotten[name].Before(f.call.at) && !slices.ContainsFunc(cat.Members, func(m *pb.Member) bool { return m.Name == name }) {
					w.violate("checkpoint %d was chosen early by an epoch that knew nothing of %s, which holds a part of %d", choice.Id, name, f.id)
				}
			}
		}
	}
}

// checkHoldersKnown requires that a save, if there is one, rests only on nodes that the store log or most of its roster have had word of.
func checkHoldersKnown(w *world, stored *pb.Ledger, saved *pb.Record) {
	for _, b := range saved.GetBundles() {
		for _, name := range b.Holders {
			roster := catalog.Present(stored.Roster)
			told := slices.DeleteFunc(slices.Clone(roster), func(m *pb.Member) bool { return !w.told[[2]string{m.Name, name}] })
			logged := !w.forgotten[name].IsZero() || slices.ContainsFunc(stored.Roster, func(m *pb.Member) bool { return m.Name == name })
			if !logged && 2*len(told) <= len(roster) {
				w.violate("checkpoint %d was saved on %s, of which only %d of %d logged nodes knew", saved.Id, name, len(told), len(roster))
			}
		}
	}
}
