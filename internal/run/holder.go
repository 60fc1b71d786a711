package run

import (
	"context"
	"fmt"
	"os"
	"time"

	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/ending"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/launch/waits"
)

// awaitHolder keeps new agents from claiming the store over a silent allocation that Slurm still runs. That may have work which
// the store lacks, or be saving more. It returns once that answers or has ended, or else with a result. If that is one of keepers, it returns its
// name at once, for agents that take over and so wait by themselves.
func awaitHolder(ctx context.Context, r *runner) (keepers string, stopped *Result) {
	if r.takesOver || !r.inSlurm() {
		return "", nil
	}
	for began, told := time.Now(), false; ; told = true {
		entry := silentHolder(ctx, r.Store)
		if entry == nil || ctx.Err() != nil {
			return "", nil
		} else if entry.Keeping != nil && !r.isErrand() && r.Ensemble.Place == "" {
			return entry.Allocation, nil
		}
		what := entry.Allocation + ", which does not answer, and may have checkpoints that the store lacks"
		if !told {
			r.emit(Event{Kind: "wait", Text: "waiting for " + what})
		}
		signalled, late := len(r.signalsSoFar()) > 0, !r.Deadline.IsZero() && time.Now().After(r.Deadline)
		if signalled || late || time.Since(began) > r.NodeWait {
			return "", &Result{Outcome: Stopped, Cause: ending.Outage,
				Reason: fmt.Sprintf("waited %v for %s; to go on without those, cancel that Slurm job", time.Since(began).Round(time.Second), what)}
		}
		rpc.Sleep(ctx, waits.RetryEvery)
	}
}

// silentHolder returns the last entry of such an allocation, or nil. Keepers that Slurm has ended get their lease ended, so that no restore waits for them.
func silentHolder(ctx context.Context, store string) *pb.Ledger {
	entry, _ := lastEntry(ctx, store) // the start reads the store again, and waits for it
	job := slurm.JobOf(entry.GetAllocation())
	if job == "" || job == os.Getenv("SLURM_JOB_ID") || leaseHasEnded(ctx, store) {
		return nil
	}
	limited, cancel := context.WithTimeout(ctx, waits.SlurmEvery)
	defer cancel()
	switch refusing := knockAtVoters(ctx, store) == operator.Refusing; {
	case refusing && entry.Keeping == nil:
	case !slurm.MayRun(limited, entry.Allocation):
		if entry.Keeping != nil {
			endLease(ctx, store, entry.Allocation)
		}
	case !refusing && peek(ctx, store) == nil:
		return entry
	}
	return nil
}
