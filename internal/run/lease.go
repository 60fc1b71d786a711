package run

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/reach"
	"halyard.example/kedge/internal/store"
)

// pulse changes for as long as some leader reaches the store.
type pulse struct{ epoch, term, beat uint64 }

// readPulse returns nil if the store does not answer.
func readPulse(ctx context.Context, location string, limit time.Duration) *pulse {
	var p pulse
	if reach.WithStore(ctx, location, limit, func(ctx context.Context, st store.Store) error {
		entry, err := ledger.Read(ctx, st)
		if err != nil {
			return err
		}
		lease, err := ledger.ReadLease(ctx, st, entry)
		p = pulse{entry.Epoch, lease.GetTerm(), lease.GetBeat()}
		return err
	}) != nil {
		return nil
	}
	return &p
}

// takesRenewals reports whether a live leader could have renewed its lease. On a store that is full or read-only, the
// lease stands still while the job saves on.
func takesRenewals(ctx context.Context, location string, limit time.Duration) bool {
	return reach.WithStore(ctx, location, limit, func(ctx context.Context, st store.Store) error {
		return ledger.ProbeLease(ctx, st, probeNonce)
	}) == nil
}

// probeNonce is the same for each probe, so that those which are cut short leave one file at most.
var probeNonce = rand.Uint64()

// leaseWatch tells a cluster that has died from one that only this machine cannot reach, and whose job may be saving.
type leaseWatch struct {
	last          *pulse
	since, probed time.Time

	loaded atomic.Uint64 // the most beats of an agent that was reading the manifests, which it does before any term
}

// still looks once more, and returns for how long the store has shown that no leader renews its lease.
func (w *leaseWatch) still(ctx context.Context, location string) time.Duration {
	now := readPulse(ctx, location, timing.StoreRead)
	if now != nil && now.term == 0 {
		w.loaded.Store(max(w.loaded.Load(), now.beat))
	}
	isStill := now != nil && w.last != nil && *now == *w.last
	if isStill && time.Since(w.probed) > waits.ProbeLeaseEvery {
		isStill, w.probed = takesRenewals(ctx, location, waits.AskTimeout), time.Now()
	}
	if !isStill {
		w.last, w.since, w.probed = now, time.Now(), time.Now()
	}
	return time.Since(w.since)
}

// endLease spares the next allocation the wait for the lease to lapse. That wait protects a job that may still run, and this one's model
// has ended, with its agents. The lease of a hand-over is left alone, since its donors have turns of their own.
func endLease(ctx context.Context, location, allocation string) {
	_ = reach.WithStore(ctx, location, waits.AskTimeout, func(ctx context.Context, st store.Store) error { // it only saves time
		entry, err := ledger.Read(ctx, st)
		if err != nil || entry.Allocation != allocation || entry.Handover != nil || operator.Knock(ctx, st) == operator.Listening {
			return err
		}
		return ledger.EndLease(ctx, st, entry)
	})
}

// leaseHasEnded reports whether the last cluster has ended in that way, and none has begun since.
func leaseHasEnded(ctx context.Context, location string) (ended bool) {
	_ = reach.WithStore(ctx, location, waits.PeekTimeout, func(ctx context.Context, st store.Store) error { // it only saves time
		entry, err := ledger.Read(ctx, st)
		if err != nil {
			return err
		}
		lease, err := ledger.ReadLease(ctx, st, entry)
		ended = err == nil && lease.Ended && operator.Knock(ctx, st) != operator.Listening
		return err
	})
	return ended
}
