package storework

import (
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/pb"
)

const spoiledDetail = "missing from the store, or not whole there; exempt the store from purges"

func (w *Work) FinishPatrol(job *storejob.Patrol, err error) {
	if w.patrol.Done(w.term.Now()); err != nil {
		return
	}
	for _, f := range job.Spoiled {
		k := w.cat.Find(f.Record.Id)
		if k.GetDir() != f.Dir || k.Lost() {
			continue
		} else if catalog.Secure(k) {
			w.lookOf(k).suspected = w.term.Now()
		}
		if f.Position == storejob.ManifestPosition {
			w.copies.NoteFlaws(k, nil, true, spoiledDetail)
		} else {
			w.copies.NoteFlaws(k, []uint32{uint32(f.Position)}, false, spoiledDetail)
		}
	}
	w.term.Log(catalog.Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Patrolled{Patrolled: job.Reached}}))
}

// PatrolWait returns how long the store has kept the patrol waiting.
func (w *Work) PatrolWait() time.Duration { return w.patrol.Waited(w.term.Now()) }
