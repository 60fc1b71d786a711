package storejob

import (
	"context"
	"slices"
	"sync"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// ManifestPosition stands for a checkpoint's manifest and its copy, where a bundle's position is expected.
const ManifestPosition = -1

// KeptFile is a file that the store should have.
type KeptFile struct {
	Dir      string
	Record   *pb.Record
	Position int
}

// spoiled leaves a manifest that cannot be read to its own turn.
func (f KeptFile) spoiled(ctx context.Context, st store.Store, whole func() *pb.Record) bool {
	if f.Position == ManifestPosition {
		return ledger.ManifestSpoiled(ctx, st, f.Dir, f.Record.Id)
	}
	record := whole()
	return record != nil && ledger.BundleSpoiled(ctx, st, f.Dir, record, f.Position)
}

// Patrol looks for a few files, one at a time.
type Patrol struct {
	Stored  *pb.Ledger
	Files   []KeptFile
	Reached *pb.Patrol // the place after the last
	Hung    *Hung      // which it shares with the leader's other jobs
	Spoiled []KeptFile // the result
}

// Run implements Job. A store that is away lacks every file. So one counts as spoiled only if
// it is found so twice, and the store shows the leader's own log entry after each time.
func (j *Patrol) Run(ctx context.Context, st store.Store) error {
	ctx = store.Unnoticed(ctx)
	suspects := slices.Clone(j.Files)
	wholes := map[*pb.Record]func() *pb.Record{}
	for _, f := range j.Files {
		wholes[f.Record] = sync.OnceValue(func() *pb.Record {
			record, _ := wholeRecord(ctx, st, j.Stored, f.Dir, f.Record)
			return record
		})
	}
	passes := func(f KeptFile) bool {
		return !j.Hung.await(f, func() bool { return f.spoiled(ctx, st, wholes[f.Record]) })
	}
	for range 2 {
		if suspects = slices.DeleteFunc(suspects, passes); len(suspects) == 0 {
			return ctx.Err()
		}
		if err := ledger.Check(ctx, st, j.Stored); err != nil {
			return err
		}
	}
	j.Spoiled = suspects
	return nil
}
