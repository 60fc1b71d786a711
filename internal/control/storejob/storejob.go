// Package storejob is the work that a leader does on the store. The coordinator
// only names a job and reads its result. Its driver calls the function Run, in the background.
package storejob

import (
	"cmp"
	"context"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/epoch"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// Job is one of the types below. Run fills in the fields that are marked as results.
type Job interface {
	Run(context.Context, store.Store) error
}

// Run runs job, unless the store is no longer the one that holds stored, the leader's own last entry.
func Run(ctx context.Context, st store.Store, stored *pb.Ledger, job Job) error {
	switch job := job.(type) {
	case *Check, *Renew: // they begin with that
	case *WriteManifest:
		return job.runIf(ctx, st, func() error { return ledger.Check(ctx, st, stored) })
	default:
		if err := ledger.Check(ctx, st, stored); err != nil {
			return err
		}
	}
	err := job.Run(ctx, st)
	if look, _ := job.(*Look); err == nil && look != nil && (look.NoManifest || len(look.Missing) > 0) {
		return ledger.Check(ctx, st, stored) // the store may have gone meanwhile
	}
	return err
}

// Limit returns the context for a job. It ends once the store has long been silent, since a job may need a call for each of thousands of bundles.
func Limit(ctx context.Context, job Job) (context.Context, context.CancelFunc) {
	switch job.(type) {
	case *Sweep:
		return context.WithTimeout(ctx, timing.Sweep) // drains may wait for it, and the next goes on where it stopped
	case *WriteManifest:
		return store.WhileMoving(ctx, timing.StoreWork+store.MostSettle)
	case *Patrol:
		return context.WithCancel(ctx) // nothing waits for it, and each try at a file that hangs would leave a thread behind
	}
	return store.WhileMoving(ctx, timing.StoreWork)
}

// Append adds an entry to the store log.
type Append struct{ Entry *pb.Ledger }

// Run implements Job.
func (j *Append) Run(ctx context.Context, st store.Store) error {
	return ledger.Append(ctx, st, j.Entry)
}

// Check shows that no later epoch had claimed the store when the catalog reached Version.
type Check struct {
	Stored  *pb.Ledger
	Version uint64
}

// Run implements Job.
func (j *Check) Run(ctx context.Context, st store.Store) error {
	return ledger.Check(ctx, st, j.Stored)
}

// Renew rewrites the lease.
type Renew struct {
	Stored *pb.Ledger
	Lease  *pb.Lease
	Began  time.Time
}

// Run implements Job.
func (j *Renew) Run(ctx context.Context, st store.Store) error {
	return ledger.Renew(ctx, st, j.Stored, j.Lease)
}

// Sweep deletes what the store log has given up.
type Sweep struct {
	Stored     *pb.Ledger
	LastDrain  uint64
	InUse      map[string]bool
	Tombstoned int // how many collected checkpoints that covers
}

// Run implements Job.
func (j *Sweep) Run(ctx context.Context, st store.Store) error {
	return ledger.Sweep(ctx, st, j.Stored, j.LastDrain, j.InUse)
}

// Reserve sets room aside for the log of a store that fills up.
type Reserve struct{ Stored *pb.Ledger }

// Run implements Job.
func (j *Reserve) Run(ctx context.Context, st store.Store) error {
	_ = ledger.Reserve(ctx, st, j.Stored) // the writes that matter report a store that fails
	return nil
}

// Vacate ends the epoch Own, so that the next one's IDs are above AboveID.
type Vacate struct{ Own, AboveID uint64 }

// Run implements Job.
func (j *Vacate) Run(ctx context.Context, st store.Store) error {
	return epoch.Vacate(ctx, st, j.Own, j.AboveID)
}

// Cede ends the epoch Own, and leaves the next to another allocation.
type Cede struct {
	Own     uint64
	Cession *pb.Cession
}

// Run implements Job.
func (j *Cede) Run(ctx context.Context, st store.Store) error {
	return epoch.Cede(ctx, st, j.Own, j.Cession)
}

// Resume finds the bundles that an earlier epoch has already drained.
type Resume struct {
	Dir       string
	Record    *pb.Record
	Positions []uint32 // the result
}

// Run implements Job.
func (j *Resume) Run(ctx context.Context, st store.Store) (err error) {
	j.Positions, err = ledger.Resume(ctx, st, j.Dir, j.Record)
	return err
}

// Look finds out whether a checkpoint is whole in the store.
type Look struct {
	Stored     *pb.Ledger
	Dir        string
	Record     *pb.Record
	Missing    []uint32 // the result: positions
	NoManifest bool     // the result
}

// Run implements Job.
func (j *Look) Run(ctx context.Context, st store.Store) error {
	ids, err := ledger.Manifests(ctx, st, j.Dir)
	if err != nil {
		return err
	}
	record, err := wholeRecord(ctx, st, j.Stored, j.Dir, j.Record)
	if j.NoManifest = !slices.Contains(ids, j.Record.Id) || record == nil; record != nil {
		j.Missing, err = ledger.SpoiledBundles(ctx, st, j.Dir, record)
	}
	return err
}

// WriteEarlyRecord comes before a drain's first bundle.
type WriteEarlyRecord struct {
	Dir    string
	Record *pb.Record
}

// Run implements Job.
func (j *WriteEarlyRecord) Run(ctx context.Context, st store.Store) error {
	return ledger.WriteEarlyRecord(ctx, st, j.Dir, j.Record)
}

// WriteManifest ends a drain, unless bundles are missing. A node may have written its own to something else than the store.
type WriteManifest struct {
	Dir     string
	Record  *pb.Record
	Missing []uint32 // the result: positions
}

// Run implements Job.
func (j *WriteManifest) Run(ctx context.Context, st store.Store) error {
	return j.runIf(ctx, st, func() error { return nil })
}

// runIf looks for the bundles while guard runs. If that fails, nothing is written, and what was seen does not count.
func (j *WriteManifest) runIf(ctx context.Context, st store.Store, guard func() error) error {
	var missing []uint32
	var refused, unlisted error
	_ = store.Each(st, 2, func(i int) error {
		if i == 0 {
			refused = guard()
			return refused
		}
		missing, unlisted = ledger.MissingBundles(ctx, st, j.Dir, j.Record)
		return nil
	})
	if err := cmp.Or(refused, unlisted); err != nil {
		return err
	}
	if j.Missing = missing; len(missing) > 0 {
		return nil
	}
	if err := ledger.WriteManifest(ctx, st, j.Dir, j.Record); err != nil {
		return err
	}
	j.clearUploads(ctx, st)
	return j.settle(ctx, st)
}

// clearUploads ends those that dead writers have left, now that every bundle is there. Any that stay go with the checkpoint.
func (j *WriteManifest) clearUploads(ctx context.Context, st store.Store) {
	if uploads := st.Properties().Uploads; uploads != nil {
		ctx, cancel := context.WithTimeout(ctx, timing.StoreRead)
		defer cancel()
		_ = uploads.Clear(ctx, j.Dir)
	}
}

// settle is for a store where no sync makes a name last. It looks for the files again once time has.
func (j *WriteManifest) settle(ctx context.Context, st store.Store) error {
	wait, err := store.SettleTime(ctx, st)
	if err != nil || wait == 0 {
		return err
	}
	select {
	case <-time.After(wait):
	case <-ctx.Done():
		return ctx.Err()
	}
	if _, err = ledger.ReadManifest(ctx, st, &pb.DurableEntry{Id: j.Record.Id, Dir: j.Dir}); err == nil {
		j.Missing, err = ledger.MissingBundles(ctx, st, j.Dir, j.Record)
	}
	return err
}

// ReadManifest looks again for a manifest that was missing or damaged.
type ReadManifest struct {
	Stored *pb.Ledger
	Entry  *pb.DurableEntry
	Record *pb.Record // the result; nil if it still is
}

// Run implements Job.
func (j *ReadManifest) Run(ctx context.Context, st store.Store) (err error) {
	j.Record, err = ledger.FindListed(ctx, st, j.Stored, j.Entry)
	return err
}

// Mend checks a checkpoint's manifest or, with no Record, the newest log entry, and writes again what is bad.
type Mend struct {
	Stored *pb.Ledger
	Dir    string
	Record *pb.Record
	Mended []string // the result: keys
}

// Run implements Job.
func (j *Mend) Run(ctx context.Context, st store.Store) (err error) {
	if j.Record == nil {
		j.Mended, err = ledger.MendEntry(ctx, st, j.Stored)
	} else {
		j.Mended, err = ledger.MendManifest(ctx, st, j.Dir, j.Record)
	}
	return err
}
