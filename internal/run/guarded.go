package run

import (
	"context"
	"maps"
	"slices"
	"sync"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/ensemble"
	"halyard.example/kedge/internal/launch/facts"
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

// giveUpRemoved keeps the drain from waiting for nodes that Slurm has taken out of the job. It only saves time.
func giveUpRemoved(ctx context.Context, location string, status *pb.Status) {
	ctx, cancel := context.WithTimeout(ctx, waits.SlurmEvery)
	defer cancel()
	if left, _ := slurm.HostsLeft(ctx); len(left) > 0 {
		gone := ensemble.Without(slices.Collect(maps.Keys(facts.ByName(status))), append(left, facts.NamesUp(status)...))
		_ = ask(ctx, location, &pb.Command{Verb: pb.Command_GIVE_UP, AssumeDead: gone})
	}
}

// nothingMayReturn reports whether a status shows all that the requeue would end. An absent diskless node that Slurm still lists may only be paused.
func nothingMayReturn(ctx context.Context, status *pb.Status) bool {
	if !facts.Tells(status) || !facts.LeaderOf(status).GetDiskless() {
		return facts.Tells(status)
	}
	ctx, cancel := context.WithTimeout(ctx, waits.SlurmEvery)
	defer cancel()
	left, err := slurm.HostsLeft(ctx)
	return err == nil && !slices.ContainsFunc(status.Nodes, func(n *pb.NodeStatus) bool { return !n.Up && slices.Contains(left, n.Hello.GetName()) })
}
