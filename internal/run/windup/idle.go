package windup

import (
	"context"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/reach"
)

// AwaitIdle is for an agent that is to end, and has no `kedge run` to say when. It returns once the job has no ranks and
// nothing to drain, or has long had no leader though the store answers, as when the other agents have seen that first.
// It also returns if the agent's allocation only waits for the job, and is not going to get it.
func AwaitIdle(ctx context.Context, store, allocation string) {
	done := func(status *pb.Status) bool { return isIdle(status) || waitsInVain(status, allocation) }
	for heard := time.Now(); ctx.Err() == nil && time.Since(heard) < waits.StillLimit; {
		status := askInTurn(ctx, store)
		if done(status) {
			if status = reach.StatusWithin(ctx, store, timing.StoreRead); !facts.Tells(status) || done(status) { // a run may have begun in the pause
				return
			}
		}
		if status != nil || reach.IsOutage(reach.WithStore(ctx, store, timing.StoreRead, setup.Check)) {
			heard = time.Now()
		}
	}
}

// askInTurn is for a question that every agent has. The pause after it also lets the others get the same answer, and a `kedge run` its own.
func askInTurn(ctx context.Context, store string) *pb.Status {
	status := reach.StatusWithin(ctx, store, timing.StoreRead)
	rpc.Sleep(ctx, 2*waits.LookEvery+time.Duration(len(status.GetNodes()))*waits.AllAskPerNode)
	return status
}

func isIdle(status *pb.Status) bool {
	return facts.Tells(status) && !hasRanks(status) && status.Run.GetOpenAttempts() == 0 && !facts.Undrained(status)
}

func hasRanks(status *pb.Status) bool {
	return status.GetRanksWaiting()+status.GetRun().GetConnected() > 0
}

// waitsInVain reports whether an allocation's agents are in the lobby, where they hold nothing, and its launcher no longer asks for the job.
func waitsInVain(status *pb.Status, allocation string) bool {
	return slices.ContainsFunc(status.GetSuccessors(), func(s *pb.Successor) bool { return s.Allocation == allocation && !s.Ready })
}
