package term

import (
	"time"

	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/control/timing"
)

// AskStore hands a job to the driver.
func (tm *Term) AskStore(job storejob.Job) { tm.jobs = append(tm.jobs, job) }

// NoteStoreFailed rests the store for a while.
func (tm *Term) NoteStoreFailed(err error) { tm.storeError, tm.storeFailed = err.Error(), tm.now }

// NoteStoreWorks leaves only the error that still stands, if any.
func (tm *Term) NoteStoreWorks(standing string) { tm.storeError = standing }

// EndStoreRest is for a failure that says nothing of the rest of the store.
func (tm *Term) EndStoreRest() { tm.storeFailed = time.Time{} }

// StoreUsable is false for a moment after a job has failed.
func (tm *Term) StoreUsable() bool { return tm.Since(tm.storeFailed) >= timing.StoreRetry }

// Vacate tries to end the epoch, for one whose IDs are above the given one.
func (tm *Term) Vacate(aboveID uint64) {
	if !tm.vacating && tm.StoreUsable() {
		tm.vacating = true
		tm.AskStore(&storejob.Vacate{Own: tm.cat.Epoch(), AboveID: aboveID})
	}
}

// FinishVacate takes in the end of a try.
func (tm *Term) FinishVacate() { tm.vacating = false }
