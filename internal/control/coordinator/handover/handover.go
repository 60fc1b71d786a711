// Package handover passes the job from one allocation to the next. Each has epochs of its own. The successor's agents wait in the
// old leader's lobby, and the old agents then serve the new leader as donors, until nothing that is kept depends on them.
// See journal/hand-over.md.
package handover

import (
	"cmp"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/attempts"
	"halyard.example/kedge/internal/control/coordinator/collect"
	"halyard.example/kedge/internal/control/coordinator/confirm"
	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/keepers"
	"halyard.example/kedge/internal/control/coordinator/leave"
	"halyard.example/kedge/internal/control/coordinator/runs"
	"halyard.example/kedge/internal/control/coordinator/storework"
	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/format/pb"
)

// Handover is a leader's dealings with other allocations.
type Handover struct {
	cat       catalog.Catalog
	term      *term.Term
	fleet     *fleet.Fleet
	copies    *copies.Copies
	runs      *runs.Runs
	attempts  *attempts.Attempts
	collector *collect.Collector
	keepers   *keepers.Keepers

	lobby
	judge    *leave.Judge
	effort   int       // that this step has left for trials of keepers
	recalled time.Time // when a donor that had been given up came back
	ceding   bool      // the store is being told
	halted   bool      // by its user, so the job goes neither on to a successor nor back to the donors
	attended bool      // a launcher has told this leader that it supervises the job
	forgone  bool      // by a donor, which would not take the job back
}

// New returns the Handover of a new leader.
func New(tm *term.Term, fl *fleet.Fleet, cp *copies.Copies, wi *confirm.Confirmer, ru *runs.Runs, ts *tasks.Tasks, wk *storework.Work, at *attempts.Attempts, co *collect.Collector, ke *keepers.Keepers) *Handover {
	return &Handover{
		cat: tm.Catalog(), term: tm, fleet: fl, copies: cp, runs: ru, attempts: at, collector: co, keepers: ke,
		lobby: newLobby(), judge: leave.New(tm, fl, cp, wi, ts, wk, co),
	}
}

// Step follows retention and repair.
func (h *Handover) Step() {
	h.stepCession()
	h.stepBids()
	if h.cat.HasDonors() {
		h.stepDonors()
	}
}

// NoteHalt takes in that the user has halted the job. No later epoch would know of that.
func (h *Handover) NoteHalt() { h.halted = true }

// NoteLeaving takes in a FORGO or a GIVE_BACK. The status shows what has come of it.
func (h *Handover) NoteLeaving(command *pb.Command) {
	if command.Verb == pb.Command_FORGO {
		h.forgone = h.forgone || slices.Contains(h.cat.Next.Handover.GetDonors(), command.From)
	} else if !h.cat.GivenBack && h.cat.HasDonors() && command.From == h.cat.Stored.Allocation {
		h.term.Log(&pb.Entry{Op: &pb.Entry_GiveBack{GiveBack: true}}) // a donor repeats its wish to a new leader, but this side is about to end
	}
	h.term.StepAgain()
}

// Describe adds the hand-over to a status. It takes the time at which a `kedge run` last supervised the job.
func (h *Handover) Describe(s *pb.Status, supervised time.Time) {
	s.Allocation, s.Successors = h.cat.Stored.Allocation, h.successors()
	s.MissedDonors, s.WithKeepers = h.cat.Stored.MissedDonors, h.cat.Stored.Keeping != nil
	stored := h.cat.Stored.Handover
	if stored == nil {
		return
	}
	s.Handover = &pb.HandoverStatus{Donors: stored.Donors, Unasked: stored.Unasked, GivenBack: h.cat.GivenBack, Nodes: uint32(len(h.fleet.Heard()) - len(h.fleet.Live()))}
	if h.unbegun() {
		s.Handover.UnattendedMs = min(h.term.Since(supervised), h.term.Since(h.term.Started())).Milliseconds()
	}
	switch dependence := cmp.Or(h.hindrance(), h.judge.Dependence()); {
	case !h.cat.HasDonors():
		s.Handover.Secured, s.Handover.Waiting = true, "the store log has yet to say so"
	case dependence != "":
		s.Handover.Waiting = dependence
	case h.judge.Proving():
		s.Handover.Waiting = "the store's files are being checked before the old nodes' copies go"
	default:
		s.Handover.Secured, s.Handover.Waiting = !slices.ContainsFunc(h.cat.Checkpoints, h.judge.NeedsProof), "the job has yet to settle on its new nodes"
	}
}

func (h *Handover) tell(detail string) { h.term.Event(&pb.Event{Kind: "hand-over", Detail: detail}) }
