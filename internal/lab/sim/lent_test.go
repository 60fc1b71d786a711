package sim

import (
	"maps"
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// lent reports whether a copy lies in memory that the job may take back.
func lent(n *node, c bundleCopy) bool {
	return !n.diskless && !c.synced
}

// slowDisks keeps the victims' new copies in memory for a while.
func slowDisks(w *world, victims []*node) {
	for _, n := range victims {
		w.logf("the disk of %s is slow", n.name)
		n.slow = true
		w.later(func() { n.slow = false })
	}
}

// takeMemoryBack has the ranks on the victims grow. That is no fault, so it excuses the loss of nothing that was saved.
func takeMemoryBack(w *world, victims []*node) {
	for _, n := range victims {
		for _, id := range slices.Sorted(maps.Keys(n.copies)) {
			if !lent(n, n.copies[id]) {
				continue
			}
			w.logf("%s gives up a lent copy of call %d", n.name, n.copies[id].seq)
			delete(n.copies, id)
			for _, p := range n.parts {
				for i, a := range p.attempts {
					if a.Bundle.GetId() == id {
						p.attempts[i] = &pb.AttemptReport{Seq: a.Seq, Step: a.Step, Pin: a.Pin, Skip: &pb.Skip{Cause: "memory", Shortage: pb.Skip_MEMORY}}
					}
				}
			}
			if w.harmed[id] || w.short[id] {
				w.excuse() // faults have taken the others, or only the store was to save it
			}
		}
	}
}

// stranded reports whether a slow disk keeps a copy of a bundle lent.
func (w *world) stranded(b *pb.Bundle) bool {
	return slices.ContainsFunc(w.nodes, func(n *node) bool { c, has := n.copies[b.GetId()]; return has && n.slow && lent(n, c) })
}
