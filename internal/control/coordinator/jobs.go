package coordinator

import (
	"errors"
	"time"

	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/ledger"
)

// Finish takes in the result of a job.
func (c *Coordinator) Finish(job storejob.Job, err error, now time.Time) {
	c.term.Advance(c.onEpochClock(now))
	if errors.Is(err, ledger.ErrFenced) {
		c.fenced = true
	}
	if err != nil {
		c.term.NoteStoreFailed(err)
	}
	switch job := job.(type) {
	case *storejob.Append:
		c.storeLog.FinishAppend(err)
	case *storejob.Check:
		if c.confirmer.FinishCheck(job, err); err == nil {
			c.runs.FinishStoreVouch(job)
		}
	case *storejob.Renew:
		c.storeLog.FinishRenewal(job, err)
	case *storejob.Sweep:
		c.storeLog.FinishSweep(job, err)
	case *storejob.Reserve:
		c.storeLog.FinishReserve()
	case *storejob.Vacate:
		c.term.FinishVacate()
	case *storejob.Cede:
		c.handover.FinishCession()
	case *storejob.Resume:
		c.work.FinishResume(job, err)
	case *storejob.WriteManifest:
		c.work.FinishManifest(job, err)
	case *storejob.WriteEarlyRecord:
		c.work.FinishEarlyRecord(job, err)
	case *storejob.Look:
		c.work.FinishLook(job, err)
	case *storejob.Patrol:
		c.work.FinishPatrol(job, err)
	case *storejob.ReadManifest:
		c.inspector.FinishReread(job, err)
	case *storejob.Expand:
		c.summarizer.FinishRead(job, err)
	case *storejob.Mend:
		c.inspector.FinishMend(job, err)
	}
}
