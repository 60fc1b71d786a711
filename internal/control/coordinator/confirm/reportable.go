package confirm

import (
	"math"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

// Reportable is leave to say that one checkpoint is saved. Only Confirmer.Reportable gives it, and
// its methods make every such announcement: to ranks, in lists, in answers and in the event log.
type Reportable struct {
	id uint64
	k  *pb.Checkpoint // nil if it has been collected
}

// Reportable decides whether anyone may hear now that checkpoint id is saved.
func (w *Confirmer) Reportable(id uint64) (leave Reportable, ok bool) {
	k := w.cat.Find(id)
	unsaved := k != nil && (!k.Saved() || catalog.AwaitsLedger(k))
	withheld := w.cat.Withheld(id) && !w.cat.Inherited(id) // an earlier epoch may have said so already
	if unsaved || withheld || !w.cat.JobStored() {
		return Reportable{}, false
	}
	return Reportable{id, k}, true
}

func (r Reportable) mustCover(id uint64) {
	if r.id == 0 || r.id != id {
		panic("a checkpoint was announced without leave")
	}
}

// State returns the checkpoint's state in a list or an answer.
func (r Reportable) State(lost bool) string {
	switch r.mustCover(r.k.GetRecord().GetId()); {
	case lost:
		return pb.StateLost
	case catalog.Secure(r.k):
		return pb.StateDurable
	}
	return pb.StateSaved
}

// Outcome returns the outcome of the call that made the checkpoint, to send to its ranks.
func (r Reportable) Outcome(o *pb.Outcome) *pb.Outcome {
	r.mustCover(o.Id)
	return &pb.Outcome{Seq: o.Seq, Step: o.Step, Id: o.Id, AwaitsStore: r.k.GetRecord().GetPinnedInOneRow()}
}

func (r Reportable) event(a announcement) *pb.Event {
	r.mustCover(a.event.Id)
	if a.event.Kind = "saved"; a.stage == pb.Checkpoint_DURABLE {
		a.event.Kind = "durable"
	}
	return a.event
}

// announcement is an event that waits for leave.
type announcement struct {
	stage pb.Checkpoint_Stage
	event *pb.Event
}

// Announce logs that the checkpoint event.Id is saved, or durable, as soon as it is reportable.
func (w *Confirmer) Announce(stage pb.Checkpoint_Stage, event *pb.Event) {
	w.announcements = append(w.announcements, announcement{stage, event})
	w.StepAnnouncements()
}

// StepAnnouncements logs the events that have got their leave.
func (w *Confirmer) StepAnnouncements() {
	var waiting []announcement
	for _, a := range w.announcements {
		switch leave, ok := w.Reportable(a.event.Id); {
		case a.event.Id < w.cat.Next.ResetAt:
		case ok:
			w.term.Event(leave.event(a))
		default:
			waiting = append(waiting, a)
		}
	}
	w.announcements = waiting
}

// Visible reports whether k is reportable, and is not as good as deleted.
func (w *Confirmer) Visible(k *pb.Checkpoint) bool {
	_, ok := w.Reportable(k.Record.Id)
	return ok && !k.SingleCopy() && (!w.cat.Relic(k) || w.copies.Whole(k))
}

// FirstUnsavedSeq returns the current run's oldest commit that its ranks may not yet hear of. They go on from it, so they wait longer than others.
func (w *Confirmer) FirstUnsavedSeq() uint64 {
	for _, o := range w.cat.Run.Outcomes {
		if _, ok := w.Reportable(o.Id); o.Id != 0 && (!ok || w.cat.Withheld(o.Id) || w.AwaitsRecord(o.Id)) {
			return o.Seq
		}
	}
	for _, k := range w.cat.Checkpoints {
		if k.Record.Run == w.cat.Run.Origin && !k.Saved() {
			return k.Record.Seq
		}
	}
	return math.MaxUint64
}
