// Package summaries keeps the leader's memory from growing with the checkpoints that the store keeps.
package summaries

import (
	"slices"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/pb"
)

const readsAtOnce = 2

// Summarizer summarizes the records that nothing needs, and reads them again when something does.
type Summarizer struct {
	cat    catalog.Catalog
	term   *term.Term
	copies *copies.Copies

	reading map[uint64]bool
}

// New returns the Summarizer of a new leader.
func New(tm *term.Term, cp *copies.Copies) *Summarizer {
	return &Summarizer{cat: tm.Catalog(), term: tm, copies: cp, reading: map[uint64]bool{}}
}

// Step takes the IDs of the checkpoints whose bundles commands need.
func (s *Summarizer) Step(asked []uint64) {
	spare, source := catalog.NewSpare(s.term.Config().SpareBundles), s.cat.RollbackSource()
	for _, k := range slices.Backward(s.cat.Checkpoints) {
		id := k.Record.Id
		needed := slices.Contains(asked, id) || k == source || s.needed(k)
		switch {
		case k.Summarized() && needed:
			s.read(k)
		case k.Summarized(), needed, !s.copies.Retaining(), s.copies.IsLocal(id):
		case !spare.Fits(k.Record):
			s.term.Log(catalog.Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Summarize{Summarize: id}}))
		}
	}
}

// needed reports whether any rule of the leader's may have to look at k's bundles.
func (s *Summarizer) needed(k *pb.Checkpoint) bool {
	id, run := k.Record.Id, s.cat.Run
	restorable := id >= min(s.cat.Stored.Floor, s.cat.Next.Floor) || id == run.GetRestored() || id == run.GetChosen() ||
		slices.ContainsFunc(run.GetRounds(), func(r *pb.Round) bool { return r.Choice.Id == id })
	return restorable || !catalog.Secure(k) || s.copies.Summaries.Held(k) || id == s.cat.Drain.Id
}

// read leaves a lost checkpoint to the next search.
func (s *Summarizer) read(k *pb.Checkpoint) {
	id := k.Record.Id
	if !k.Lost() && !s.reading[id] && len(s.reading) < readsAtOnce && s.term.StoreUsable() {
		s.reading[id] = true
		s.term.AskStore(&storejob.Expand{Stored: s.cat.Stored, Dir: k.Dir, Record: k.Record})
	}
}

// FinishRead takes in the end of one.
func (s *Summarizer) FinishRead(job *storejob.Expand, err error) {
	delete(s.reading, job.Record.Id)
	switch k := s.cat.Find(job.Record.Id); {
	case err != nil || !k.Summarized() || k.Lost():
	case job.Manifest == nil:
		s.copies.Summaries.NoteUnreadable(k)
	default:
		s.term.Log(catalog.Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Expand{Expand: job.Manifest}}))
	}
}
