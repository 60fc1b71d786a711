package storework

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/control/patrol"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// lookRetry leaves the store to other work, which every failure holds up for a moment.
const lookRetry = 4 * timing.StoreRetry

// flawState serves to find what the store lacks of the checkpoints that it should have, and to write that again.
type flawState struct {
	patrol  patrol.Patrol
	looks   map[uint64]*look // by checkpoint
	looking int
	writers map[uint64]*fleet.Node // of the bundles of the drain in hand
}

// look is the leader's listings of one checkpoint's directory.
type look struct {
	running       bool
	began, failed time.Time
	proves        time.Time // when the last that succeeded began
	suspected     time.Time // when the patrol missed a first file; a purge seldom takes just one
}

func (s *flawState) lookOf(k *pb.Checkpoint) *look {
	if s.looks[k.Record.Id] == nil {
		s.looks[k.Record.Id] = &look{}
	}
	return s.looks[k.Record.Id]
}

// LookedAt reports whether k's directory has been listed since the given time, and sees to that if not.
func (w *Work) LookedAt(k *pb.Checkpoint, since time.Time) bool {
	l := w.lookOf(k)
	if !k.Health.Unsearched && !l.proves.Before(since) {
		return true
	}
	if w.term.StoreUsable() {
		w.startLook(k)
	}
	return false
}

func (w *Work) startLook(k *pb.Checkpoint) {
	l := w.lookOf(k)
	if l.running || w.looking >= ledger.CheckpointsAtOnce(k.Record.BundleCount()) || w.term.Since(l.failed) <= lookRetry {
		return
	}
	l.running, l.began = true, w.term.Now()
	if w.looking++; k.InStore() {
		w.term.AskStore(&storejob.Look{Stored: w.cat.Stored, Dir: k.Dir, Record: k.Record})
	} else {
		w.term.AskStore(&storejob.Resume{Dir: k.Dir, Record: k.Record})
	}
}

// endLook returns the checkpoint that was looked at, or nil if there is nothing to take in.
func (w *Work) endLook(id uint64, err error) *pb.Checkpoint {
	l := w.looks[id]
	w.looking--
	if l.running = false; err != nil {
		l.failed = w.term.Now()
		return nil
	}
	l.proves = l.began
	return w.cat.Find(id)
}

func (w *Work) FinishResume(job *storejob.Resume, err error) {
	if k := w.endLook(job.Record.Id, err); k.GetHealth().GetUnsearched() {
		w.noteSearched(k, job.Positions)
		w.drainMoved = w.term.Now()
	}
}

func (w *Work) FinishLook(job *storejob.Look, err error) {
	if k := w.endLook(job.Record.Id, err); k != nil {
		w.copies.NoteFlaws(k, job.Missing, job.NoManifest, spoiledDetail)
		if k.Health.Unsearched {
			w.noteSearched(k, nil)
		}
	}
}

func (w *Work) noteSearched(k *pb.Checkpoint, found []uint32) {
	w.term.Log(catalog.Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Resumed_{Resumed: &pb.Upkeep_Resumed{Id: k.Record.Id, Positions: found}}}))
}

// StepFlaws searches the directories of which nothing is known, and has bad files written again, the newest
// checkpoint's first. That goes before any drain, since the nodes must keep their copies until it is done.
func (w *Work) StepFlaws() {
	maps.DeleteFunc(w.looks, func(id uint64, l *look) bool { return !l.running && w.cat.Find(id) == nil })
	if job := w.patrol.Next(w.term.Now(), w.cat); job != nil {
		w.term.AskStore(job)
	}
	for _, k := range slices.Backward(w.cat.Checkpoints) {
		if l := w.looks[k.Record.Id]; l != nil && !k.Lost() {
			w.LookedAt(k, l.suspected)
		}
		switch {
		case k.Lost():
			w.Regaining(k)
		case k.Summarized(): // it is expanded first
		case k.Health.Unsearched:
			w.LookedAt(k, w.term.Now())
		case len(k.Health.Bad) > 0:
			w.rewrite(k)
		case k.Health.NoManifest:
			w.writeManifest(k)
		}
	}
}

// Regaining has a lost checkpoint searched for if a node here has what it lacks, and reports whether that goes on. Other nodes may have found it lost.
func (w *Work) Regaining(k *pb.Checkpoint) bool {
	return k.Lost() && k.InStore() && w.copies.IsLacking(k.Health.LostBundle) && len(w.copies.Of(k.Health.LostBundle)) > 0 && w.inspector.Searching([]*pb.Checkpoint{k}, w.term.Started())
}

// rewrite replaces k's bad files from the nodes' copies. One that no node has is read once more, since it may be back.
func (w *Work) rewrite(k *pb.Checkpoint) {
	w.tasks.Offer(tasks.Rewrite, func(room tasks.Room) { w.beginRewrites(room, k) })
	if k.InStore() && !w.copies.Whole(k) && w.cat.Recalled && w.fleet.Gathered() {
		w.inspector.Searching([]*pb.Checkpoint{k}, w.copies.Flawed())
	}
}

func (w *Work) beginRewrites(room tasks.Room, k *pb.Checkpoint) {
	busy := map[int]bool{}
	for _, t := range w.tasks.All() {
		if t.Kind == pb.Task_DRAIN && !t.Ended() && t.Checkpoint.Dir == k.Dir {
			busy[t.Position] = true
		}
	}
	for _, bad := range k.Health.Bad {
		position := int(bad)
		if busy[position] || !room.Free() || w.copies.IsRotten(k, position) {
			continue
		}
		if n := cmp.Or(w.drainer(k, k.Record.Bundles[position], nil), cacher(w, k.Record.Bundles[position])); n != nil {
			w.rewriteBundle(room, n, k, position)
		}
	}
}

// cacher returns a node that may be able to write a bundle that none holds, or nil. If it cannot, the bundle is as lost as with no cache.
func cacher(w *Work, b *pb.Bundle) *fleet.Node {
	cachers := w.copies.Caches.Of(b)
	i := slices.IndexFunc(cachers, func(n *fleet.Node) bool { return w.tasks.Rested(n, pb.Task_DRAIN, drainsPerNode) })
	if i < 0 || len(w.copies.Holders(b)) > 0 {
		return nil
	}
	return cachers[i]
}

func (w *Work) rewriteBundle(room tasks.Room, n *fleet.Node, k *pb.Checkpoint, position int) {
	t := &tasks.Task{Kind: pb.Task_DRAIN, Node: n, Checkpoint: k, Position: position}
	t.Finish = func(report *pb.TaskReport) {
		switch {
		case report == nil:
		case report.Corrupt:
			n.NoteFailure(w.term.Now())
			w.copies.NoteRotten(k, t.Bundle().Id, t.Started())
		case report.Error != "":
			w.drainError = fmt.Sprintf("%s could not write a bundle again: %s", n.Name(), report.Error)
		default:
			w.drainError, w.writers[t.Bundle().Id] = "", n
			w.copies.NoteMended(k, position)
		}
	}
	room.Start(t)
}
