package confirm

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/format/pb"
)

// A checkpoint that passes others over, or is pinned, is withheld until every later epoch is sure
// to learn of that: from the store log or, while the store is away, from the disks
// of more than half of the roster, since that epoch waits for half of it. Only the store will do for a real fall back.
type noticeState struct {
	unwitnessedSince time.Time
	askingNodes      bool
	gapsWait         bool // for the store, as the nodes cannot vouch for them
	nodesKnow        bool // most of them keep the notices that are due
}

// AskingNodes reports whether the nodes are to keep notices in the store's place.
func (n *noticeState) AskingNodes() bool { return n.askingNodes }

// GapsWait reports whether some gaps wait for the store, since the nodes cannot vouch for them.
func (n *noticeState) GapsWait() bool { return n.gapsWait }

// NodesKnow reports whether most nodes keep the notices that are due.
func (n *noticeState) NodesKnow() bool { return n.nodesKnow }

// LearnNotices takes in what earlier epochs passed over or pinned.
func (w *Confirmer) LearnNotices() {
	var all []*pb.Notices
	for _, n := range w.fleet.Heard() {
		w.learnPins(n.Up().Notices) // a foreign epoch's too, since one pin too many loses nothing
		if kept := w.cat.History().Believed(n.Up().Notices); kept.Len() > 0 {
			all = append(all, kept)
			w.learnFlaws(kept)
		}
	}
	// A record alone may be of a commit that was given up, after which the job went on
	// from what it names as passed over. Once it is whole, it is as good as saved.
	for _, k := range w.cat.Checkpoints {
		switch id := k.Record.Id; {
		case !k.Saved() || k.InStore() || k.PassedOver:
		case w.cat.Refuted(k):
			all = append(all, &pb.Notices{Gaps: []*pb.Gap{{After: id - 1, Before: id + 1}}})
		case w.copies.Whole(k):
			all = append(all, k.Record.Notices())
		}
	}
	if unknown := catalog.Unknown(w.cat.Next, all...); unknown.Len() > 0 {
		w.term.Log(&pb.Entry{Op: &pb.Entry_Notices{Notices: unknown}})
	}
}

// WitnessNotices turns to the nodes if the store fails or is slow. The store has a long
// head start, since it alone outlives their disks and their allocation.
func (w *Confirmer) WitnessNotices() {
	if !w.cat.Unwitnessed {
		w.noticeState = noticeState{}
		return
	}
	w.unwitnessedSince = term.Earliest(w.unwitnessedSince, w.term.Now())
	if !w.askingNodes && (w.term.StoreError() != "" || w.term.Since(w.unwitnessedSince) > 4*w.fleet.Pace().Lag) {
		w.askingNodes = true
	}
	w.gapsWait = w.LeavesUnstored()
	due := w.noticesDue()
	keepsAll := func(n *fleet.Node) bool {
		return n.Live() && catalog.Lacking(w.cat.History().Believed(n.Up().Notices), due).Len() == 0
	}
	if w.nodesKnow = w.askingNodes && w.mostOfRoster(keepsAll); w.nodesKnow && !w.gapsWait {
		w.term.Log(&pb.Entry{Op: &pb.Entry_Witnessed{Witnessed: true}})
	}
}

// noticesDue returns those that the nodes should keep. A gap that waits for the store is of a save that nobody
// has heard of, and a later epoch that learned of it would give up a checkpoint for nothing.
func (w *Confirmer) noticesDue() *pb.Notices {
	if w.gapsWait {
		return &pb.Notices{Pins: w.cat.Unstored.GetPins(), Missed: w.cat.Unstored.GetMissed()}
	}
	return w.cat.Unstored
}

// LeavesUnstored reports whether the job has passed over a checkpoint, known or possible, that the store log does not rule out.
// The nodes cannot vouch for that: a later allocation may have the holders of that checkpoint, and none of the others.
func (w *Confirmer) LeavesUnstored() bool {
	gaps := w.cat.Unstored.GetGaps()
	inherited := slices.ContainsFunc(gaps, func(g *pb.Gap) bool { return w.cat.Inherited(g.After) })
	return inherited && !w.cat.AllHeard || slices.ContainsFunc(w.cat.Checkpoints, func(k *pb.Checkpoint) bool {
		return catalog.InGap(gaps, k.Record.Id) && !catalog.InGap(w.cat.Stored.Gaps, k.Record.Id)
	})
}

// NoticesFor returns those that n is to keep, or nil for no change. It gives one up only once the store has it, or if it is foreign.
func (w *Confirmer) NoticesFor(n *fleet.Node) *pb.Notices {
	if w.cat.Unwitnessed && !w.askingNodes {
		return nil
	}
	notices := catalog.Unknown(w.cat.Stored, w.cat.History().Believed(n.Up().Notices), w.noticesDue())
	if notices.Members, notices.Flaws, notices.UndrainedPins = w.unlogged.dueFrom(n.Up().Notices), w.flaws, w.pins; notices.Len() > 0 {
		notices.Epoch = &pb.Epoch{Number: w.cat.Epoch(), Nonce: w.cat.Stored.Nonce}
	}
	return notices
}

// MayTell reports whether ranks may hear of a restore's choice. The job goes on from it, so it waits
// until the store has what that checkpoint passed over. A rollback holds all restores up.
func (w *Confirmer) MayTell(choice *pb.Choice) bool {
	holdsUp := func(g *pb.Gap) bool { return w.cat.OfRollback(g) || w.gapsWait && g.Before <= choice.Id }
	return !w.cat.Unwitnessed || w.nodesKnow && !slices.ContainsFunc(w.cat.Unstored.GetGaps(), holdsUp)
}
