package bench

import (
	"context"
	"time"
)

// Drain measures how much of the store's rate a drain and a cold restore use.
// The data does not compress, so every byte has to move.
func Drain(ctx context.Context, cfg Config) (*Report, error) {
	if err := cfg.complete(drainSteps * cfg.Step); err != nil {
		return nil, err
	}
	return run(ctx, "drain", cfg, nil, func(b *bench, ctx context.Context) error {
		newest, err := b.firstSave(ctx, floorStoreWrite, floorStoreRead)
		if err != nil {
			return err
		}
		ideal := float64(b.stateBytes()) / float64(b.StoreRate)
		for range b.Repeats {
			if err := b.drain(ctx); err != nil {
				return err
			}
			took := time.Since(newest.savedAt()).Seconds()
			b.report.add("saved to durable", Seconds, took)
			b.report.add("drain, share of the store's rate", Percent, 100*ideal/took)
			if err := b.newAllocation(ctx); err != nil {
				return err
			}
			if newest, err = b.measureRestore(ctx, "restore, cold", newest, true); err != nil {
				return err
			}
			counters, err := b.cluster.StoreCounters(ctx)
			if err != nil {
				return err
			}
			restores := b.report.Figure("restore, cold").Samples
			b.report.add("restore, share of the store's rate", Percent, 100*ideal/restores[len(restores)-1])
			b.report.add("restore, bytes read / state", Ratio, float64(counters.BytesRead)/float64(b.stateBytes()))
		}
		return nil
	})
}
