package run

import (
	"context"
	"errors"
	"time"

	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/ending"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/reach"
)

// mayBeRequeued is true of any job that is going to be. It costs no question.
func (e *ender) mayBeRequeued(result Result) bool {
	f := e.r.facts(result, nil)
	f.Standing, f.Advanced = ending.TimeLimit, true
	return ending.Decide(f).Requeue
}

// lookForHalt is the last look before a requeue. The leader refuses any halt that comes after it.
func (e *ender) lookForHalt(ctx context.Context, result Result) {
	r := e.r
	if !e.mayBeRequeued(result) || result.Place.IsElsewhere() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, waits.AskTimeout)
	defer cancel()
	answer, _ := reach.AnswerTo(ctx, r.Store, &pb.Command{Verb: pb.Command_REQUEUE, From: r.name}) // lookForStoredHalt makes up for none
	r.hearHalt(answer.GetStatus())
}

// lookForStoredHalt is for when the agents have ended. It finds a halt that went to a leader which this process could not reach.
func (e *ender) lookForStoredHalt(ctx context.Context, result Result) {
	r := e.r
	if r.supervised && e.mayBeRequeued(result) {
		ctx, cancel := context.WithTimeout(ctx, waits.AskTimeout)
		defer cancel()
		entry, _ := lastEntry(ctx, r.Store) // a store that is down must not end the campaign
		r.hearHalts(entry.GetHalts())
	}
}

// requeue does no harm if Slurm has requeued the job already.
func (e *ender) requeue(ctx context.Context, reason string, pause time.Duration) error {
	r := e.r
	if pause > 0 {
		reason += "; it has got nowhere, so it stays in the queue for " + units.FormatDuration(pause) + " at least"
	}
	// Slurm may end this process before the caller can report anything.
	r.emit(Event{Kind: "requeue", Text: "requeueing the Slurm job: " + reason})
	err := r.slurmJob.Load().Requeue(ctx, patience(&r.Config, r.emit), pause)
	if errors.Is(err, slurm.ErrCancelled) {
		r.emit(Event{Kind: "requeue", Text: err.Error()})
	} else if err == nil && r.chain != nil {
		r.chain.Defer(ctx, max(pause, r.chain.deferral), r.chain.behind)
	} else if err == nil {
		slurm.Postpone(ctx, pause)
	}
	return err
}
