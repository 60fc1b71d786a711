package launch

import (
	"context"
	"time"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/waits"
)

// AwaitIdle is for an agent that has been asked to end, and has no `kedge run` to say when. It returns once
// the job has no ranks and nothing to drain, or has long had no leader, as when the other agents have seen that first.
func AwaitIdle(ctx context.Context, store string) {
	for heard := time.Now(); ctx.Err() == nil && time.Since(heard) < waits.StillLimit; {
		status := peek(ctx, store)
		if status != nil {
			heard = time.Now()
		}
		// Every agent asks. The last pause lets the others get the same answer, and a `kedge run` its own.
		rpc.Sleep(ctx, waits.LookEvery+time.Duration(len(status.GetNodes()))*waits.AllAskPerNode)
		if run := status.GetRun(); facts.Tells(status) && run.GetConnected()+run.GetOpenAttempts() == 0 && !facts.Undrained(status) {
			rpc.Sleep(ctx, waits.LookEvery)
			return
		}
	}
}
