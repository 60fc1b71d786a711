package guard

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/ensemble"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/reach"
	"halyard.example/kedge/internal/store"
)

// drain is for an allocation that is about to end. So does every member of an ensemble, and it drains them all.
func (g Guard) drain(ctx context.Context) {
	own, place := g.Store, g.Ensemble
	if g.SameNodes || g.isInLobby(ctx) || g.hasHeir(g.read(ctx).entry) {
		return
	}
	var drains sync.WaitGroup
	defer drains.Wait()
	drain := func(location string) {
		drains.Go(func() {
			drainOrphaned(ctx, location, func(ctx context.Context) bool { return reach.StoreAnswers(ctx, location) && slurm.Answers(ctx) })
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
	for reach.IsOutage(reach.WithStore(ctx, place, reach.PlaceLimit, look)) && rpc.Sleep(ctx, waits.RetryEvery) {
	}
	for _, m := range view.Members {
		if m.State == ensemble.Working && m.Store != own {
			drain(m.Store)
		}
	}
}

// isInLobby reports whether this allocation only waits for the job. Its last drain would then end another's pins.
func (g Guard) isInLobby(ctx context.Context) bool {
	waiting := reach.StatusWithin(ctx, g.Store, waits.AskTimeout).GetSuccessors()
	return slices.ContainsFunc(waiting, func(s *pb.Successor) bool { return s.Allocation == slurm.AllocationName() })
}

// giveUpRemoved keeps the drain from waiting for nodes that Slurm has taken out of the job. It only saves time.
func giveUpRemoved(ctx context.Context, location string, status *pb.Status) {
	ctx, cancel := context.WithTimeout(ctx, waits.SlurmEvery)
	defer cancel()
	if left, _ := slurm.HostsLeft(ctx); len(left) > 0 {
		gone := ensemble.Without(slices.Collect(maps.Keys(facts.ByName(status))), append(left, facts.NamesUp(status)...))
		_ = reach.Ask(ctx, location, &pb.Command{Verb: pb.Command_GIVE_UP, AssumeDead: gone})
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

// drainOrphaned is the last drain of a job whose `kedge run` has died with its node. It waits until that has long stood still.
// A node that is cut off cannot tell, so silence counts only while inTouch says that this one is not.
// A store that fails is waited for if the requeue would end the only copies.
func drainOrphaned(ctx context.Context, store string, inTouch func(context.Context) bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		var headway facts.Headway
		for began := time.Now(); rpc.Sleep(ctx, waits.LookEvery); {
			status := reach.StatusWithin(ctx, store, waits.OustWait)
			if !facts.Tells(status) && !inTouch(ctx) || status.GetStoreError() != "" && facts.OnlyInMemory(status) {
				began = time.Now()
			} else if status.GetTooFewNodes() && !status.Gathering { // the next allocation would go on without the others too
				giveUpRemoved(ctx, store, status)
				_ = reach.RecoverWithSurvivors(ctx, store) // the next status shows whether it has worked
			}
			if headway.Update(time.Now(), status); headway.Still(time.Now(), began) > waits.StillLimit {
				return
			}
		}
	}()
	for {
		err := reach.Ask(ctx, store, &pb.Command{Verb: pb.Command_DRAIN, Wait: true, Last: true})
		hopeless := errcode.CodeOf(err) == errcode.Lost || errcode.CodeOf(err) == errcode.Unreachable || !reach.IsOutage(err) // if that is the leader's word
		if err == nil || hopeless && nothingMayReturn(ctx, reach.StatusWithin(ctx, store, waits.OustWait)) || !rpc.Sleep(ctx, waits.RetryEvery) {
			return
		}
	}
}
