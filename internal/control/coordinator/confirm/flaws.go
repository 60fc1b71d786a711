package confirm

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// While the store log cannot be written, the nodes keep word of the store's bad files. A later epoch would otherwise call their
// checkpoints durable again. Word that is out of date costs only a read, or a write, of the file.
type flawState struct {
	flaws   []*pb.DurableEntry // that the nodes are to keep
	learned map[flaw]bool
}

type flaw struct {
	id       uint64
	position uint32
}

// learnFlaws takes in, once each, those that a node has kept for an earlier epoch.
func (w *Confirmer) learnFlaws(kept *pb.Notices) {
	for _, d := range kept.GetFlaws() {
		k := w.cat.Find(d.Id)
		if kept.Epoch.GetNumber() == w.cat.Epoch() || k.GetDir() != d.Dir {
			continue
		}
		var news []uint32
		for _, position := range d.Bad {
			if f := (flaw{d.Id, position}); !w.learned[f] && int(position) < len(k.Written) && k.Written[position] {
				w.learned[f], news = true, append(news, position)
			}
		}
		w.copies.NoteFlaws(k, news, false, "found missing or damaged before the cluster started again")
	}
}

// stepFlaws marks the nodes whose orders change with the flaws.
func (w *Confirmer) stepFlaws() {
	flaws := w.cat.History().UnloggedFlaws()
	if w.flaws == nil && w.term.StoreError() == "" && len(w.learned) == 0 || sameFlaws(flaws, w.flaws) {
		return
	}
	w.flaws = flaws
	for _, n := range w.fleet.Heard() {
		n.Touch()
	}
}

func sameFlaws(a, b []*pb.DurableEntry) bool {
	return slices.EqualFunc(a, b, func(x, y *pb.DurableEntry) bool { return proto.Equal(x, y) })
}

// FlawsRecorded reports whether every later epoch of these nodes will know of the bad files that were found so far.
func (w *Confirmer) FlawsRecorded() bool {
	flaws := w.cat.History().UnloggedFlaws()
	return flaws == nil || w.mostOfRoster(func(n *fleet.Node) bool { return sameFlaws(n.Up().GetNotices().GetFlaws(), flaws) })
}
