package storework

import (
	"slices"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/pb"
)

// Wherever all of a saved checkpoint's bundles can be had, so can its record. Record holders have that, and so do the holders
// of the first bundle. If some nodes are no record holders, the store therefore gets the record before it gets that bundle.
type earlyState struct {
	recordedDir string // the last to get one
	recording   bool
}

// mayDrainFirst reports whether k's first bundle may be written, and sees to that if not.
func (w *Work) mayDrainFirst(k *pb.Checkpoint) bool {
	if w.recordedDir == k.Dir || !k.Saved() || !slices.ContainsFunc(w.fleet.Live(), func(n *fleet.Node) bool { return !w.roles.HoldsRecords(n) }) {
		return true
	}
	if !w.recording && w.cat.Announced(k) && w.term.StoreUsable() { // a later epoch looks only where the store log points
		w.recording = true
		w.term.AskStore(&storejob.WriteEarlyRecord{Dir: k.Dir, Record: k.Record})
	}
	return false
}

// FinishEarlyRecord takes in the end of that write.
func (w *Work) FinishEarlyRecord(job *storejob.WriteEarlyRecord, err error) {
	if w.recording = false; err == nil {
		w.recordedDir = job.Dir
	} else {
		w.drainError = "the commit record could not be written: " + err.Error()
	}
}

// AdoptHalfDrained takes in an earlier epoch's checkpoints that the nodes and the store have between them.
func (w *Work) AdoptHalfDrained() {
	for _, h := range w.cat.HalfDrained {
		if !slices.ContainsFunc(w.cat.Next.Unfinished, func(u *pb.Unfinished) bool { return u.Id == h.Record.Id }) || !w.cat.Adoptable(h.Record) {
			continue
		}
		position := 0
		for position < len(h.Found) && (h.Found[position] || len(w.copies.Holders(h.Record.Bundles[position])) > 0) {
			position++
		}
		if position == len(h.Found) {
			w.term.Log(&pb.Entry{Op: &pb.Entry_Adopt{Adopt: h.Record}})
		}
	}
}
