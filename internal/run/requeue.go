package run

import (
	"context"
	"errors"
	"os"
	"slices"
	"syscall"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/launch/waits"
)

// requeue does no harm if Slurm has requeued the job already.
func (r *runner) requeue(ctx context.Context, reason string) error {
	// Slurm may end this process before the caller can report anything.
	r.emit(Event{Kind: "requeue", Text: "requeueing the Slurm job: " + reason})
	err := r.site.slurm.Requeue(ctx, r.NodeWait)
	if errors.Is(err, slurm.ErrCancelled) {
		r.emit(Event{Kind: "requeue", Text: err.Error()})
		return nil
	}
	return err
}

// requeueAtTerm runs beside the last drain, which may go on until Slurm kills this process. It asks
// once Slurm has begun to end the allocation, since a requeue before that would cut the drain short.
func (r *runner) requeueAtTerm(ctx context.Context, result Result) {
	for r.site.limit.Await(ctx); ctx.Err() == nil; rpc.Sleep(ctx, waits.PollEvery) {
		if slices.Contains(r.signalsSoFar(), os.Signal(syscall.SIGTERM)) {
			if result.HeedHalt(r.halt.Load()); result.Requeue {
				_ = r.requeue(ctx, result.Reason) // Run tries again, and reports
			}
			return
		}
	}
}
