package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/reach"
	"halyard.example/kedge/internal/store"
)

// runOnceStoreAnswers is run, for a store that exists. Until the first launch, it waits out an outage as it would a node's.
func (r *runner) runOnceStoreAnswers(ctx context.Context) (Result, error) {
	began := time.Now()
	until := began.Add(r.NodeWait)
	if !r.Deadline.IsZero() && r.Deadline.Before(until) {
		until = r.Deadline
	}
	var refused time.Duration // for which Slurm has started no agent, though it answers
	for tries := 0; ; tries++ {
		var err error
		if r.LocalDir == "" { // a local cluster has made its own
			err = reach.WithStore(ctx, r.Store, min(time.Duration(tries+1)*timing.StoreRead, timing.StoreWork), setup.Check)
		}
		if err == nil {
			var result Result
			if result, err = r.run(ctx); errors.Is(err, errTaken) && time.Now().Before(until) && awaitWindUp(ctx, r) {
				until = time.Now().Add(r.NodeWait)
				continue
			} else if errors.Is(err, errAfresh) || errors.Is(err, errServed) && time.Now().Before(until) {
				r.emit(Event{Kind: "agents", Text: err.Error()})
				continue
			} else if errors.Is(err, errNoStep) && refused < r.NodeWait {
				r.emit(Event{Kind: "wait", Text: "waiting for Slurm, which has started no agent"})
				pause := min(refused+waits.RetryEvery, waits.LastRevival)
				if stopped, err := meetSlurm(ctx, r, pause); stopped != nil || err != nil {
					return *cmp.Or(stopped, &Result{}), err
				}
				refused, until = refused+pause, time.Now().Add(r.NodeWait)
				continue
			} else if err == nil || r.launched || !r.storeIsToBlame(ctx, err) {
				return result, err
			}
		} else if !reach.IsOutage(err) {
			return Result{}, err
		}
		if tries == 0 {
			r.emit(Event{Kind: "wait", Text: "waiting for the store: " + err.Error()})
		}
		if time.Now().After(until) || len(r.signalsSoFar()) > 0 {
			return Result{Outcome: Stopped, Reason: fmt.Sprintf("waited %v for the store: %v", time.Since(began).Round(time.Second), err)}, nil
		}
		select {
		case <-ctx.Done():
			return Result{}, ctx.Err()
		case <-time.After(waits.PostRetry):
		}
	}
}

// statusOnceStoreAnswers asks again, since the store may have been silent for just as long as the last look for the leader.
func (r *runner) statusOnceStoreAnswers(ctx context.Context) (*pb.Status, error) {
	if err := reach.WithStore(ctx, r.Store, timing.StoreRead, setup.Check); reach.IsOutage(err) {
		return nil, fmt.Errorf("%w: %w", errStoreSilent, err)
	}
	return r.status(ctx)
}

var errStoreSilent = errors.New("the store does not answer")

func (r *runner) storeIsToBlame(ctx context.Context, err error) bool {
	if store.Caused(r.Store, err) && reach.IsOutage(err) || errors.Is(err, errStoreSilent) {
		return true
	}
	return reach.IsOutage(reach.WithStore(ctx, r.Store, timing.StoreRead, setup.Check))
}

// probeStore refuses a store on which agents would wait in vain. This machine may not mount it as the one
// that ran `kedge init` does. One that is full or slow passes, since a job must still be restored from it.
func probeStore(ctx context.Context, location string) error {
	if err := reach.WithStore(ctx, location, timing.StoreRead, store.Probe); !reach.IsOutage(err) {
		return err
	}
	return nil
}
