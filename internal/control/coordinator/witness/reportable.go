package witness

import (
	"math"
	"slices"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

// Audience is who is to hear of a checkpoint. The more that they would stake on it, the more must be sure.
type Audience int

// The audiences.
const (
	Events    Audience = iota + 1 // the event log, which times saves
	Requester                     // of a command that has acted on the checkpoint
	Operators                     // through lists and the status
	Ranks                         // as the outcome of their call
	Readers                       // as the choice of their restore
)

// Reportable is leave to tell one audience of one checkpoint. Only Witness.Reportable gives it, and its methods make every announcement of a save.
type Reportable struct {
	id uint64
	to Audience
	k  *pb.Checkpoint // nil if it has been collected
}

// Reportable decides whether an audience may hear now of checkpoint id.
func (w *Witness) Reportable(id uint64, to Audience) (leave Reportable, ok bool) {
	k := w.cat.Find(id)
	saved := k.Saved() && !catalog.AwaitsLedger(k)
	switch to {
	case Events:
		ok = saved
	case Requester:
		ok = k.Saved()
	case Operators:
		// An earlier epoch may have told them already.
		withheld := w.cat.Withheld(id) && catalog.EpochOf(id) >= w.cat.Epoch()
		ok = saved && !k.Thinned() && w.cat.JobStored() && !withheld && (!w.cat.Relic(k) || w.copies.Whole(k))
	case Ranks:
		ok = (saved || k == nil) && w.cat.JobStored() && !w.cat.Withheld(id) && !w.AwaitsRecord(id)
	case Readers:
		// They wait until the store has what the checkpoint passed over. A rollback holds all restores up.
		holdsUp := func(g *pb.Gap) bool { return w.cat.OfRollback(g) || w.gapsWait && g.Before <= id }
		ok = !w.cat.Unwitnessed || w.nodesKnow && !slices.ContainsFunc(w.cat.Unstored.GetGaps(), holdsUp)
	}
	if !ok {
		return Reportable{}, false
	}
	return Reportable{id, to, k}, true
}

// Visible reports whether operators may hear that k is saved, or else lost.
func (w *Witness) Visible(k *pb.Checkpoint) bool { return w.mayHear(k.Record.Id, Operators) }

// MayTell reports whether ranks may hear of a choice.
func (w *Witness) MayTell(choice *pb.Choice) bool { return w.mayHear(choice.Id, Readers) }

func (w *Witness) mayHear(id uint64, to Audience) bool {
	_, ok := w.Reportable(id, to)
	return ok
}

func (r Reportable) mustCover(id uint64, to ...Audience) {
	if r.id != id || !slices.Contains(to, r.to) {
		panic("a checkpoint was announced without leave")
	}
}

// SavedEvent starts the event that tells of the save.
func (r Reportable) SavedEvent() *pb.Event {
	r.mustCover(r.id, Events)
	return &pb.Event{Kind: "saved", Id: r.id, Step: r.k.Record.Step}
}

// DurableEvent starts the event that tells of its entry in the store log.
func (r Reportable) DurableEvent() *pb.Event {
	r.mustCover(r.id, Events)
	return &pb.Event{Kind: "durable", Id: r.id, Step: r.k.Record.Step, Bytes: r.k.StoredBytes}
}

// State returns the checkpoint's state in a list.
func (r Reportable) State(lost bool) string {
	switch r.mustCover(r.id, Operators, Requester); {
	case lost:
		return "lost"
	case catalog.Secure(r.k):
		return "durable"
	}
	return "saved"
}

// Outcome returns the outcome of the call that made the checkpoint, to send to its ranks.
func (r Reportable) Outcome(o *pb.Outcome) *pb.Outcome {
	r.mustCover(o.Id, Ranks)
	return &pb.Outcome{Seq: o.Seq, Step: o.Step, Id: o.Id}
}

// Choice passes a restore's choice of the checkpoint, to send to its ranks.
func (r Reportable) Choice(choice *pb.Choice) *pb.Choice {
	r.mustCover(choice.Id, Readers)
	return choice
}

// FirstUnsavedSeq returns the current run's oldest commit that its ranks may not yet hear of.
func (w *Witness) FirstUnsavedSeq() uint64 {
	for _, o := range w.cat.Run.Outcomes {
		if o.Id != 0 && !w.mayHear(o.Id, Ranks) {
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
