// Package storelog appends to the store log, and renews the leader's lease.
package storelog

import (
	"errors"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/collect"
	"halyard.example/kedge/internal/control/coordinator/confirm"
	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/roles"
	"halyard.example/kedge/internal/control/coordinator/runs"
	"halyard.example/kedge/internal/control/coordinator/storework"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/control/coordinator/timekeeper"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// Writer writes the store log and the lease.
type Writer struct {
	cat       catalog.Catalog
	term      *term.Term
	fleet     *fleet.Fleet
	roles     *roles.Roles
	confirmer *confirm.Confirmer
	runs      *runs.Runs
	copies    *copies.Copies
	work      *storework.Work
	collector *collect.Collector
	clock     *timekeeper.Clock

	appending   bool
	appendError string // stands until an append succeeds, whatever else does
	reserving   bool
	reserved    time.Time
	troubled    time.Time // when the store last failed, until an event has said that it works
	leaseState
}

// New returns the Writer of a new leader.
func New(tm *term.Term, fl *fleet.Fleet, ro *roles.Roles, wi *confirm.Confirmer, ru *runs.Runs, cp *copies.Copies, wk *storework.Work, co *collect.Collector, tk *timekeeper.Clock) *Writer {
	return &Writer{
		cat: tm.Catalog(), term: tm, fleet: fl, roles: ro,
		confirmer: wi, runs: ru, copies: cp, work: wk, collector: co, clock: tk,
		troubled: inheritedTrouble(tm.Catalog().Events, tm.Now()), leaseState: leaseState{unseenRun: tm.Catalog().Running().GetNumber()},
	}
}

func (w *Writer) Step() {
	w.announceTrouble()
	if !w.term.StoreUsable() {
		return
	}
	// An entry would take the number that a cession is about to write. The next epoch finds what it says, as after any restart.
	ceding := w.cat.Cession != nil && w.term.StoreError() == ""
	if entry := w.cat.Pending; entry != nil && !w.appending && !ceding {
		w.appending = true
		w.term.AskStore(&storejob.Append{Entry: entry})
	}
	stored := w.cat.Stored
	w.stepLease()
	w.collector.StepSweep()
	if stored.Job != "" && !w.reserving && w.term.Since(w.reserved) > timing.Sweep {
		w.reserving, w.reserved = true, w.term.Now()
		w.term.AskStore(&storejob.Reserve{Stored: stored})
	}
}

func (w *Writer) FinishAppend(err error) {
	if w.appending, w.appendError = false, ""; err != nil {
		w.appendError = err.Error()
	} else {
		w.noteStored()
	}
}

// FinishSweep takes in the end of a sweep.
func (w *Writer) FinishSweep(job *storejob.Sweep, err error) {
	if _, partly := errors.AsType[*ledger.Undeleted](err); partly {
		// The rest of the store works, or the next renewal says otherwise.
		w.term.NoteStoreWorks(w.appendError)
		w.term.EndStoreRest()
	}
	if w.collector.NoteSwept(job, err) {
		w.reserved = time.Time{} // before the next drain takes the room
	}
}

// FinishReserve takes in the end of a try at setting room aside.
func (w *Writer) FinishReserve() { w.reserving = false }

func (w *Writer) noteStored() {
	var nowDurable []*pb.Checkpoint
	for _, d := range w.cat.Pending.Durable {
		if k := w.cat.Find(d.Id); k != nil && !k.Durable() {
			nowDurable = append(nowDurable, k)
		}
	}
	w.term.Log(&pb.Entry{Op: &pb.Entry_Stored{Stored: w.cat.Pending.Number}})
	for _, k := range nowDurable {
		w.confirmer.AwaitRecord(k)
		w.work.AnnounceDurable(k)
	}
	w.collector.SweepSoon()
}
