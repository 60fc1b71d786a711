package process

import (
	"context"

	"halyard.example/kedge/internal/base/proc"
	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/launch/waits"
)

// WhileAgentLives is for a rank's tether or a watcher. A launch that loses an agent is always ended, but a `kedge run` that is frozen cannot do
// that, and another allocation launches OustWait after the agents have gone. So the context ends by itself, well before then.
func WhileAgentLives(ctx context.Context, socket string) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		pid, _ := AgentAt(socket)
		agent, err := proc.Find(pid)
		if err != nil {
			return // one that cannot be seen from here may well live
		}
		for ctx.Err() == nil && !agent.Ended() {
			rpc.Sleep(ctx, tick.Until(waits.LookEvery))
		}
		rpc.Sleep(ctx, waits.OustWait/2)
		cancel()
	}()
	return ctx, cancel
}

// EndWithAgent does that for what a launcher has started on this node, which has no tether.
func EndWithAgent(ctx context.Context, socket, launch string) {
	lives, cancel := WhileAgentLives(ctx, socket)
	defer cancel()
	if <-lives.Done(); ctx.Err() == nil && launch != "" {
		EndLaunch(launch)
	}
}
