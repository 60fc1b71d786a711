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
	"halyard.example/kedge/internal/launch/ending"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/reach"
	"halyard.example/kedge/internal/store"
)

// runOnceStoreAnswers is run, for a store that exists. Until the first launch, it waits out an outage as it would a node's.
func (r *runner) runOnceStoreAnswers(ctx context.Context, way entrance) (Result, error) {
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
			if result, err = r.run(ctx, way); errors.Is(err, errTaken) && time.Now().Before(until) {
				switch awaitWindUp(ctx, r) {
				case holderGone:
					until = time.Now().Add(r.NodeWait)
					continue
				case holderEnding:
					return Result{Outcome: Stopped, Cause: ending.Outage, Reason: "the last `kedge run` of this job is ending, and its agents have yet to leave"}, nil
				case holderErrand:
					if result.Place = ending.Here; r.job().Queues() {
						return Result{Outcome: Stopped, Cause: ending.Outage, Reason: "an operator's command has the job's store"}, nil
					}
				}
				return result, err
			} else if errors.Is(err, errAfresh) || errors.Is(err, errServed) && time.Now().Before(until) {
				way = entrance{takesOver: errors.Is(err, errServed) && r.site.takesOver}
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
		} else if !r.isOutage(err) {
			return Result{}, err
		}
		if tries == 0 {
			r.emit(Event{Kind: "wait", Text: "waiting for the store: " + err.Error()})
		}
		if time.Now().After(until) || len(r.signalsSoFar()) > 0 {
			return Result{Outcome: Stopped, Cause: ending.Outage, Reason: fmt.Sprintf("waited %v for the store: %v", time.Since(began).Round(time.Second), err)}, nil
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
	if store.Caused(r.Store, err) && r.isOutage(err) || errors.Is(err, errStoreSilent) {
		return true
	}
	return r.isOutage(reach.WithStore(ctx, r.Store, timing.StoreRead, setup.Check))
}

// isOutage reports whether an error from the store may pass. One that has worked for this campaign is in an outage whatever it says:
// its file system may be read-only for a while, or not mounted.
func (r *runner) isOutage(err error) bool { return reach.IsOutage(err) || err != nil && r.hadStore }

// writeToStore is reach.WithStore for work that writes, which would make a directory where a store has been moved or is not mounted.
func writeToStore(ctx context.Context, location string, limit time.Duration, work func(context.Context, store.Store) error) error {
	return reach.WithStore(ctx, location, limit, func(ctx context.Context, st store.Store) error {
		if err := setup.Check(ctx, st); err != nil {
			return err
		}
		return work(ctx, st)
	})
}

// probeStore refuses a store on which agents would wait in vain. This machine may not mount it as the one
// that ran `kedge init` does. One that is full or slow passes, since a job must still be restored from it.
func probeStore(ctx context.Context, location string) error {
	if err := reach.WithStore(ctx, location, timing.StoreRead, store.Probe); !reach.IsOutage(err) {
		return err
	}
	return nil
}
