package launch

import (
	"context"
	"sync"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/launch/ensemble"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/store"
)

// DrainGuarded is what a guard does before it requeues its Slurm job. That ends every member of an ensemble, so it drains them all.
func DrainGuarded(ctx context.Context, own, place string) {
	var drains sync.WaitGroup
	defer drains.Wait()
	drain := func(location string) {
		drains.Go(func() {
			DrainOrphaned(ctx, location, func(ctx context.Context) bool { return storeAnswers(ctx, location) && slurm.Answers(ctx) })
		})
	}
	if drain(own); place == "" {
		return
	}
	var view ensemble.View
	look := func(ctx context.Context, st store.Store) (err error) {
		view, err = ensemble.Look(ctx, st)
		return err
	}
	for isOutage(withStore(ctx, place, placeLimit, look)) && rpc.Sleep(ctx, waits.RetryEvery) {
	}
	for _, m := range view.Members {
		if m.State == ensemble.Working && m.Store != own {
			drain(m.Store)
		}
	}
}
