package storejob

import (
	"context"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// Expand reads the manifest that a summary was made from.
type Expand struct {
	Stored   *pb.Ledger
	Dir      string
	Record   *pb.Record
	Manifest *pb.Record // the result; nil if the store has lost it
}

// Run implements Job.
func (j *Expand) Run(ctx context.Context, st store.Store) (err error) {
	if j.Manifest, err = wholeRecord(ctx, st, j.Stored, j.Dir, j.Record); err == nil && j.Manifest == nil {
		return ledger.Check(ctx, st, j.Stored) // the store may have gone meanwhile
	}
	return err
}

// wholeRecord returns record, or the manifest of which it is a summary. It returns nil if the store has lost that.
func wholeRecord(ctx context.Context, st store.Store, stored *pb.Ledger, dir string, record *pb.Record) (*pb.Record, error) {
	if record.Summary == nil {
		return record, nil
	}
	manifest, err := ledger.FindListed(ctx, st, stored, &pb.DurableEntry{Id: record.Id, Dir: dir})
	if manifest == nil || !record.Summary.Admits(manifest) {
		return nil, err
	}
	return manifest, nil
}
