package agent

import (
	"bytes"
	"context"
	"path/filepath"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// lookAtOtherStore is a tier.Look. A store that is away, or that takes long, frees nothing. Nor does a bucket, whose keys this job lacks.
func (a *Agent) lookAtOtherStore(home string, bundles []uint64, listed time.Time) []uint64 {
	origin := setup.OriginOf(home)
	if !filepath.IsAbs(origin.Location) {
		return nil
	}
	ctx, cancel := context.WithTimeout(a.Life, timing.StoreRead)
	defer cancel()
	found := make(chan []uint64, 1)
	go func() { found <- needlessTo(ctx, origin, bundles, listed) }() // a mount that hangs keeps it
	select {
	case spare := <-found:
		return spare
	case <-ctx.Done():
		return nil
	}
}

// needlessTo returns those of a store's bundles that its job can do without: the store has their files, or the job has gone on
// since they were listed, and keeps them no longer. A pin's copies are left to that job's own leader, which reads it back first.
// No manifest names the bundles of a pin that the store lacks, so while there is one, any of the others may be its.
func needlessTo(ctx context.Context, origin setup.Origin, bundles []uint64, listed time.Time) (spare []uint64) {
	st, err := store.Open(origin.Location)
	if err != nil {
		return nil
	}
	defer st.Close()
	entry, err := ledger.Read(ctx, st)
	if err != nil || !bytes.Equal(entry.Identity, origin.Identity) {
		return nil
	}
	unkept, wentOn := slices.Clone(bundles), false
	for _, d := range slices.Backward(entry.Durable) {
		record, err := ledger.ReadManifest(ctx, st, d)
		if err != nil || len(unkept) == 0 {
			return spare
		}
		wentOn = wentOn || time.UnixMilli(record.TakenUnixMs).After(listed)
		// A rollback shares its source's directory.
		needed := slices.ContainsFunc(entry.Durable, func(other *pb.DurableEntry) bool {
			return other.Dir == d.Dir && (other.Lost || len(other.Bad) > 0 || slices.Contains(entry.Pins, other.Id))
		})
		for position, b := range record.Bundles {
			if !slices.Contains(unkept, b.Id) {
				continue
			}
			unkept = slices.DeleteFunc(unkept, func(id uint64) bool { return id == b.Id })
			if !needed && bundle.CheckEnd(bundle.InStore(ctx, st, ledger.BundleKey(d.Dir, position, b.Id))) == nil {
				spare = append(spare, b.Id)
			}
		}
	}
	if wentOn && !ledger.LacksPins(entry) {
		spare = append(spare, unkept...)
	}
	return spare
}
