package coordinator

import (
	"errors"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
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
			c.finishStoreVouch(job)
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
		c.finishManifest(job, err)
	case *storejob.Look:
		c.finishLook(job, err)
	case *storejob.Patrol:
		c.finishPatrol(job, err)
	case *storejob.ReadManifest:
		c.finishReread(job)
	case *storejob.Mend:
		c.finishMend(job, err)
	}
}

func (c *Coordinator) finishManifest(job *storejob.WriteManifest, err error) {
	id := job.Record.Id
	c.manifesting = slices.DeleteFunc(c.manifesting, func(other uint64) bool { return other == id })
	switch k := c.cat.Find(id); {
	case err != nil:
		c.drainError = "the manifest could not be written: " + err.Error()
		if errcode.CodeOf(err) == errcode.NoRoom {
			c.makeRoomInStore(k)
		}
	case k == nil:
	case len(job.Missing) > 0:
		for _, position := range job.Missing {
			if n := c.writers[k.Record.Bundles[position].Id]; n != nil {
				n.failed, c.drainError = c.now, n.name()+" wrote a bundle that the store does not have; check its mount of the store"
			}
		}
		c.noteFlaws(k, job.Missing, false, "missing from the store")
	case k.Health.NoManifest:
		c.drainError = ""
		c.log(catalog.Mended(&pb.Upkeep_Files{Id: id, Manifest: true}))
	case c.cat.Drainable(k):
		c.log(&pb.Entry{Op: &pb.Entry_Manifest{Manifest: id}})
		if c.drainError = ""; id == c.cat.Drain.Id {
			c.lastDrain = c.since(time.UnixMilli(c.cat.Drain.StartedUnixMs))
			c.headStart = slices.ContainsFunc(k.Record.Bundles, func(b *pb.Bundle) bool { return c.writers[b.Id] == nil })
			c.stoodStill, c.lastStall = 0, c.stalls.end(c.now)
			c.setDrain(nil, false)
		}
	}
}
