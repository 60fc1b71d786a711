package coordinator

import (
	"errors"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

func (c *Coordinator) askStore(job storejob.Job) { c.out.Jobs = append(c.out.Jobs, job) }

// Finish takes in the result of a job.
func (c *Coordinator) Finish(job storejob.Job, err error, now time.Time) {
	c.now = now
	if errors.Is(err, ledger.ErrFenced) {
		c.out.Fenced = true
	}
	if err != nil {
		c.storeError, c.storeFailed = err.Error(), now
	}
	switch job := job.(type) {
	case *storejob.Append:
		c.finishAppend(err)
	case *storejob.Check:
		if c.checking = false; err == nil {
			c.confirm(job.Version)
		}
	case *storejob.Renew:
		c.finishRenewal(job, err)
	case *storejob.Sweep:
		c.finishSweep(job, err)
	case *storejob.Reserve:
		c.reserving = false
	case *storejob.Vacate:
		c.vacating = false
	case *storejob.Resume:
		c.finishResume(job, err)
	case *storejob.WriteManifest:
		c.finishManifest(job.Record.Id, err)
	case *storejob.ReadManifest:
		c.finishReread(job)
	case *storejob.Mend:
		c.finishMend(job, err)
	}
}

func (c *Coordinator) finishResume(job *storejob.Resume, err error) {
	if c.resuming = false; err == nil && c.cat.Find(job.Record.Id).GetResumable() {
		c.log(catalog.Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Resumed_{Resumed: &pb.Upkeep_Resumed{Id: job.Record.Id, Positions: job.Positions}}}))
		c.stale, c.drainMoved = true, c.now
	}
}

func (c *Coordinator) finishManifest(id uint64, err error) {
	c.manifesting = slices.DeleteFunc(c.manifesting, func(other uint64) bool { return other == id })
	if err != nil {
		c.drainError = "the manifest could not be written: " + err.Error()
	} else if c.cat.Drainable(c.cat.Find(id)) {
		c.log(&pb.Entry{Op: &pb.Entry_Manifest{Manifest: id}})
		if c.drainError = ""; id == c.cat.Drain.Id {
			c.lastDrain = c.since(time.UnixMilli(c.cat.Drain.StartedUnixMs))
			c.setDrain(nil, false)
		}
	}
}
