package run

import (
	"context"
	"errors"
	"os"
	"slices"
	"syscall"
	"time"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/reach"
)

// lookForHalt is the last look before a requeue. The leader refuses any halt that comes after it.
func (r *runner) lookForHalt(ctx context.Context, result *Result) {
	if result.HeedHalt(r.halt.Load(), 0); !r.Requeue || !result.Requeue || result.Elsewhere {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, waits.AskTimeout)
	defer cancel()
	answer, _ := reach.AnswerTo(ctx, r.Store, &pb.Command{Verb: pb.Command_REQUEUE, From: r.name}) // lookForStoredHalt makes up for none
	result.HeedHalt(answer.GetStatus().GetHaltUnixMs(), answer.GetStatus().GetHalts())
}

// heedStraySignals reports whether the job has been stopped only by signals that no person has sent, and then judges its requeue anew.
func heedStraySignals(ctx context.Context, r *runner, result *Result) bool {
	stopped := r.Requeue && result.Outcome == Stopped && !result.Requeue && !result.Halted && result.Heir == "" && !result.Ousted
	if signals := r.signalsSoFar(); !stopped || !slices.Contains(signals, os.Signal(syscall.SIGTERM)) || !slurm.AreStray(ctx, patience(&r.Config, r.emit), signals) {
		return false
	}
	result.HeedStraySignal()
	result.HeedHalt(r.halt.Load(), r.last.GetHalts())
	return true
}

// lookForStoredHalt is for when the agents have ended. It finds a halt that went to a leader which this process could not reach.
func (r *runner) lookForStoredHalt(ctx context.Context, result *Result) {
	if r.Requeue && result.Requeue {
		ctx, cancel := context.WithTimeout(ctx, waits.AskTimeout)
		defer cancel()
		entry, _ := lastEntry(ctx, r.Store) // a store that is down must not end the campaign
		result.HeedHalt(0, entry.GetHalts())
	}
}

// requeue does no harm if Slurm has requeued the job already.
func (r *runner) requeue(ctx context.Context, reason string) error {
	// Slurm may end this process before the caller can report anything.
	r.emit(Event{Kind: "requeue", Text: "requeueing the Slurm job: " + reason})
	var allocation *slurm.Allocation
	if r.site != nil {
		allocation = r.site.slurm
	}
	err := allocation.Requeue(ctx, patience(&r.Config, r.emit))
	if err == nil && r.chain != nil {
		r.chain.Defer(ctx, r.chain.deferral, r.chain.behind)
	}
	if errors.Is(err, slurm.ErrCancelled) {
		if r.emit(Event{Kind: "requeue", Text: err.Error()}); r.chain != nil {
			r.chain.close(ctx, r.chain.own.Allocation+wasCancelled, time.Now())
		}
		return nil
	}
	return err
}

// requeueAtTerm runs beside the last drain, which may go on until Slurm kills this process. It asks
// once Slurm has begun to end the allocation, since a requeue before that would cut the drain short.
func (r *runner) requeueAtTerm(ctx context.Context, result Result) {
	for r.site.limit.Await(ctx); ctx.Err() == nil; rpc.Sleep(ctx, waits.PollEvery) {
		if slices.Contains(r.signalsSoFar(), os.Signal(syscall.SIGTERM)) {
			if r.lookForHalt(ctx, &result); result.Requeue {
				_ = r.requeue(ctx, result.Reason) // Run tries again, and reports
			}
			return
		}
	}
}
