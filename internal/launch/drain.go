package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/waits"
)

// statusTries is how often a busy leader is asked how the job stands after its drain.
const statusTries = 3

var errDeadline = errors.New("the deadline has passed, so the copies are left on the nodes")

// finish drains the job, and completes its result with what has become of its pins.
func (r *runner) finish(ctx context.Context, result *Result) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.starved = result.Starved
	if r.Requeue && result.Requeue {
		go r.requeueAtTerm(ctx, result.Reason)
	}
	if result.Outcome == Stopped {
		r.awaitFirstSave(ctx, r.Requeue && result.Requeue)
	}
	if r.SameNodes && result.Outcome == Stopped && !result.Starved && r.leaveOnDisks(ctx, result) {
		result.CreditLastSave()
		return nil
	}
	if result.Outcome != Finished {
		if result.Durable, err = r.drain(ctx, false); result.Outcome == GaveUp && errcode.CodeOf(err) == errcode.Unreachable {
			result.Reason += ". Nothing could be drained: " + err.Error() // which is likely why it failed
			return nil
		}
		result.CreditLastSave()
		return err
	}
	if result.Durable, err = r.drain(ctx, r.Clean); err != nil {
		return err
	}
	status, err := r.status(ctx)
	for try := 1; err != nil && try < statusTries; try++ {
		status, err = r.status(ctx)
	}
	if err != nil {
		return fmt.Errorf("it is not known whether the last checkpoint and every pin are durable: %w", err)
	}
	events, err := result.Confirm(status)
	for _, e := range events {
		r.emit(e)
	}
	return err
}

// awaitFirstSave gives a job's first save the time that the drain gives any later one. Until
// that has ended, the job seems to have nothing to drain. If it fails, the job has indeed nothing.
// If a requeue is due, the wait ends with the allocation, since Slurm is about to kill this process.
func (r *runner) awaitFirstSave(ctx context.Context, requeue bool) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if requeue {
		go func() {
			r.site.slurm.Limit().Await(ctx)
			cancel(errors.New("the allocation has ended"))
		}()
	}
	var headway facts.Headway
	for asked, began := false, time.Now(); ctx.Err() == nil; asked = true {
		status, _ := r.status(ctx)
		inHand := status.GetDrain()
		if status.GetJob() != "" || status.GetRun().GetOpenAttempts() == 0 || asked && inHand.GetId() == 0 || inHand.GetStillMs() > r.NodeWait.Milliseconds() {
			return
		}
		if headway.Update(time.Now(), status); asked && headway.StuckAfter(r.Deadline, time.Now(), began, status) {
			return
		}
		// The leader finds nothing to drain if the save cannot end, and also if the store pauses.
		if _, err := r.awaitDrain(ctx, false); errcode.CodeOf(err) != errcode.Invalid {
			if err != nil {
				r.emit(Event{Kind: "drain", Text: "no longer waiting for the first save: " + err.Error()})
			}
			return
		}
		rpc.Sleep(ctx, waits.LookEvery)
	}
}

// drain makes the newest checkpoint and the pins durable, and returns the newest. It
// takes as long as the store needs, but gives up once no byte has moved for NodeWait, or if it is stuck after the deadline.
func (r *runner) drain(ctx context.Context, clean bool) (*pb.CheckpointInfo, error) {
	status, err := r.status(ctx)
	if err == nil && status.Waiting == "" && status.Job == "" {
		return nil, nil
	}
	if last := facts.Newest(status); last != nil && last.State != "durable" {
		r.emit(Event{Kind: "drain", Text: fmt.Sprintf("draining checkpoint %d (step %d, %s)", last.Id, last.Step, units.Size(last.Bytes))})
	}
	if pinned := facts.UndrainedPins(status); len(pinned) > 0 {
		r.emit(Event{Kind: "drain", Text: "draining the pins: " + facts.Describe(pinned...)})
	}
	return r.awaitDrain(ctx, clean)
}

func (r *runner) awaitDrain(ctx context.Context, clean bool) (*pb.CheckpointInfo, error) {
	// The poller may close its client at any time.
	leader, err := operator.Dial(ctx, r.Store)
	if err != nil {
		return nil, err
	}
	defer leader.Close()
	moving, stalled := context.WithCancelCause(ctx)
	watched := make(chan struct{})
	go func() {
		defer close(watched)
		stalled(r.watchDrain(moving))
	}()
	var uncleaned error
	answer, err := leader.Do(moving, &pb.Command{Verb: pb.Command_DRAIN, Wait: true})
	if err == nil && clean {
		if _, uncleaned = leader.Do(moving, &pb.Command{Verb: pb.Command_CLEAN}); uncleaned != nil {
			r.emit(Event{Kind: "drain", Text: fmt.Sprintf("the nodes' disks were not freed: %v", cmp.Or(context.Cause(moving), uncleaned))})
		}
	} else if moving.Err() != nil {
		err = context.Cause(moving)
	}
	stalled(nil)
	<-watched
	durable := facts.Newest(&pb.Status{Checkpoints: answer.GetCheckpoints()})
	if uncleaned != nil { // it reads the store's copies back, and may have found damage
		var status *pb.Status
		for try := 0; status == nil && try < statusTries; try++ {
			status, _ = r.status(ctx)
		}
		if damaged := facts.NoLongerDurable(status, durable.GetId()); len(damaged) > 0 {
			return nil, fmt.Errorf("the store has no whole copy of %s any more; keep the nodes' disks, and run `kedge verify` with agents on them", facts.Describe(damaged...))
		}
	}
	switch stranded := facts.UndrainedPins(r.last); {
	case err == nil:
		return durable, nil
	case len(stranded) > 0 && errcode.CodeOf(err) != errcode.Lost: // which names them itself
		err = fmt.Errorf("the store lacks the pins of %s; run again on the same nodes before their disks are wiped: %w", facts.Describe(stranded...), err)
	}
	if durable == nil && facts.Newest(r.last).GetState() != "durable" {
		err = fmt.Errorf("the newest checkpoint is not durable, so other nodes would resume from an older one: %w", err)
	}
	return durable, err
}

// watchDrain reports progress until ctx ends or the drain stalls.
func (r *runner) watchDrain(ctx context.Context) error {
	var headway facts.Headway
	began, reported := time.Now(), time.Now()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(waits.LookEvery):
		}
		if len(r.signalsSoFar()) > 0 && r.site.agents.gone() {
			return errAgentsEnded
		}
		status, err := r.status(ctx)
		r.site.agents.revive(status, time.Now())
		d := status.GetDrain()
		if problem := status.GetStoreError() + status.GetWaiting(); problem != "" {
			err = errors.New(problem)
		}
		if r.starved && status.GetTooFewNodes() && !status.Gathering {
			return errcode.New(errcode.Unreachable, "the cluster cannot serve: %s", status.Waiting)
		}
		headway.Update(time.Now(), status)
		if headway.StuckAfter(r.Deadline, time.Now(), began, status) && (r.site.agents == nil || !facts.OnlyInMemory(r.last)) {
			return fmt.Errorf("%w: %w", errDeadline, cmp.Or(err, errors.New("the drain stands still")))
		} else if headway.Still(time.Now(), began) > r.NodeWait {
			return errors.Join(fmt.Errorf("its drain made no progress for %v", r.NodeWait), err)
		}
		if d.GetId() != 0 && time.Since(reported) > waits.ProgressEvery {
			reported = time.Now()
			text := fmt.Sprintf("drained %s of %s, at %s", units.Size(d.BytesDone), units.Size(d.Bytes), units.Rate(d.BytesPerS))
			if err != nil {
				text += "; " + err.Error()
			}
			r.emit(Event{Kind: "drain", Text: text})
		}
	}
}
