package storework

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/pb"
)

func (w *Work) writeManifest(k *pb.Checkpoint) {
	if slices.Contains(w.manifesting, k.Record.Id) || !w.term.StoreUsable() {
		return
	}
	w.manifesting = append(w.manifesting, k.Record.Id)
	w.term.AskStore(&storejob.WriteManifest{Dir: k.Dir, Record: k.Record})
}

func (w *Work) FinishManifest(job *storejob.WriteManifest, err error) {
	id := job.Record.Id
	w.manifesting = slices.DeleteFunc(w.manifesting, func(other uint64) bool { return other == id })
	switch k := w.cat.Find(id); {
	case err != nil:
		w.drainError = "the manifest could not be written: " + err.Error()
		if errcode.CodeOf(err) == errcode.NoRoom {
			w.makeRoomInStore(k)
		}
	case k == nil:
	case len(job.Missing) > 0:
		for _, position := range job.Missing {
			if n := w.writers[k.Record.Bundles[position].Id]; n != nil {
				n.NoteFailure(w.term.Now())
				fleet.Notes[refusal](n).at = w.term.Now()
				w.drainError = n.Name() + " wrote a bundle that the store does not have; check its mount of the store"
			}
		}
		w.copies.NoteFlaws(k, job.Missing, false, "missing from the store")
	case k.Health.NoManifest:
		w.drainError = ""
		w.term.Log(catalog.Mended(&pb.Upkeep_Files{Id: id, Manifest: true}))
	case w.mayFinish(k):
		w.term.Log(&pb.Entry{Op: &pb.Entry_Manifest{Manifest: id}})
		if w.drainError = ""; id == w.cat.Drain.Id {
			w.lastDrain = w.term.Since(time.UnixMilli(w.cat.Drain.StartedUnixMs))
			w.headStart = slices.ContainsFunc(k.Record.Bundles, func(b *pb.Bundle) bool { return w.writers[b.Id] == nil })
			w.stoodStill, w.lastStall = 0, w.stalls.end(w.term.Now())
			w.setDrain(nil, false)
			w.planRest(k)
		}
	}
}

// AnnounceDurable logs the event of a checkpoint that the store log has just listed.
func (w *Work) AnnounceDurable(k *pb.Checkpoint) {
	event := &pb.Event{Id: k.Record.Id, Step: k.Record.Step, Bytes: k.StoredBytes}
	// A whole drain takes at least as long as one with a head start, so that may raise the figure.
	if took := w.lastDrain.Milliseconds(); !w.headStart {
		event.TookMs, event.StallMs = took, w.lastStall.Milliseconds()
	} else if last, stall := w.lastTookMs(); last > 0 && took > last {
		event.TookMs, event.StallMs = took, min(w.lastStall.Milliseconds(), took-(last-stall))
	}
	w.confirmer.Announce(pb.Checkpoint_DURABLE, event)
}
