// Package inspect has copies read, to verify them or to find a lost checkpoint again, and fetches good ones.
package inspect

import (
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/pb"
)

// Inspector has copies read and replaced.
type Inspector struct {
	cat    catalog.Catalog
	term   *term.Term
	fleet  *fleet.Fleet
	copies *copies.Copies
	tasks  *tasks.Tasks

	open     []*Verification                  // those that somebody waits for
	mendings map[*storejob.Mend]*Verification // that wait for them
	searches map[uint64]*search               // the latest, by checkpoint
	searched time.Time                        // when one last got on with a node's copy
}

// New returns the Inspector of a new leader.
func New(tm *term.Term, fl *fleet.Fleet, cp *copies.Copies, ts *tasks.Tasks) *Inspector {
	in := &Inspector{cat: tm.Catalog(), term: tm, fleet: fl, copies: cp, tasks: ts}
	in.mendings, in.searches = map[*storejob.Mend]*Verification{}, map[uint64]*search{}
	return in
}

// Fetch has n replace its own copy of a bundle, which is bad or missing.
func (in *Inspector) Fetch(n *fleet.Node, k *pb.Checkpoint, position int) *tasks.Task {
	t := &tasks.Task{Kind: pb.Task_FETCH, Node: n, Checkpoint: k, Position: position}
	t.Finish = func(report *pb.TaskReport) {
		switch {
		case report == nil:
		case report.Corrupt:
			n.NoteFailure(in.term.Now())
			in.copies.NoteRotten(k, t.Bundle().Id, t.Started())
		case report.Error == "":
			at := copies.Place{Bundle: t.Bundle().Id, Node: n.Name()}
			in.copies.NoteReplaced(at)
			in.creditMend(at)
		}
	}
	in.tasks.Start(t)
	return t
}
