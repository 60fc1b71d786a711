package epoch

import (
	"context"
	"slices"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// passOverAbandoned keeps the drains that adoptFinished took in from becoming durable, if the job has since been rolled back behind them.
// An old log does not say so, but the rollback has its manifest in the directory of the checkpoint that it went back to.
func passOverAbandoned(ctx context.Context, st store.Store, cat catalog.Catalog, beat func(context.Context) error) error {
	if !slices.ContainsFunc(cat.Checkpoints, cat.Unlogged) {
		return nil
	}
	newest, err := newestManifest(ctx, st, cat.Stored, beat)
	if err != nil || newest.Id == 0 || cat.Find(newest.Id) != nil {
		return err
	}
	var record *pb.Record
	err = briefly(ctx, func(ctx context.Context) (err error) {
		record, err = readManifest(ctx, st, newest)
		return err
	})
	if record == nil || !catalog.IsRollback(&pb.Checkpoint{Record: record}) || !catalog.Unannounced(cat.Stored, record) {
		return err
	}
	source := slices.IndexFunc(cat.Checkpoints, func(k *pb.Checkpoint) bool { return k.Dir == newest.Dir })
	if source < 0 {
		return nil
	}
	pins := slices.ContainsFunc(record.Gaps, func(g *pb.Gap) bool { return g.Before == record.Id && g.Pins })
	for _, k := range cat.Checkpoints[source:] {
		if id := k.Record.Id; cat.Unlogged(k) && id < record.Id && k.Dir != newest.Dir {
			cat.Apply(&pb.Entry{Op: &pb.Entry_Notices{Notices: &pb.Notices{Gaps: []*pb.Gap{{After: id - 1, Before: id + 1, Pins: pins}}}}})
		}
	}
	return nil
}

// newestManifest returns the highest ID that has a manifest in one of claim's directories, or 0. It goes on with load's beats.
func newestManifest(ctx context.Context, st store.Store, claim *pb.Ledger, beat func(context.Context) error) (*pb.DurableEntry, error) {
	newest := &pb.DurableEntry{}
	return newest, readAll(ctx, st, ledger.Dirs(claim), beat, func(ctx context.Context, dir string) ([]uint64, error) {
		return ledger.Manifests(ctx, st, dir)
	}, func(dir string, ids []uint64) {
		if len(ids) > 0 && slices.Max(ids) > newest.Id {
			newest.Id, newest.Dir = slices.Max(ids), dir
		}
	})
}
