package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/waits"
)

var errStill = errors.New("its drain made no progress")

var errDeadline = errors.New("the deadline has passed, so the copies are left on the nodes")

// tellingStatus asks until a status shows all that the job has, for as long as a node would get.
func (r *runner) tellingStatus(ctx context.Context) (*pb.Status, error) {
	for began := time.Now(); ; rpc.Sleep(ctx, waits.PollEvery) {
		status, err := r.status(ctx)
		if facts.Tells(status) {
			return status, nil
		}
		r.site.agents.revive(status, time.Now())
		over := time.Since(began) > r.NodeWait || !r.Deadline.IsZero() && time.Now().After(r.Deadline)
		if ctx.Err() != nil || r.starved || r.agentsEnded(status) || over && time.Since(began) > waits.OustWait {
			return nil, cmp.Or(err, errors.New(cmp.Or(status.GetWaiting(), "the nodes are still joining")))
		}
	}
}

// agentsEnded reports whether a signal has ended the agents too.
func (r *runner) agentsEnded(status *pb.Status) bool {
	return status == nil && len(r.signalsSoFar()) > 0 && r.site.agents.gone()
}

// awaitFirstSave gives a job's first save the time that the drain gives any later one. Until
// that has ended, the job seems to have nothing to drain. If it fails, the job has indeed nothing.
func (r *runner) awaitFirstSave(ctx context.Context) {
	var headway facts.Headway
	for asked, began := false, time.Now(); ctx.Err() == nil; asked = true {
		if r.last.GetJob() != "" {
			return
		}
		status, err := r.tellingStatus(ctx)
		if err != nil {
			r.emit(Event{Kind: "drain", Text: "it is not known whether a first save is under way: " + err.Error()})
			return
		}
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
// takes as long as the store needs, but gives up once no byte has moved for NodeWait, or if it is stuck after the deadline,
// unless that would end the only copies.
func (r *runner) drain(ctx context.Context, clean bool) (*pb.CheckpointInfo, error) {
	status, _ := r.status(ctx)
	if facts.Tells(status) && status.Job == "" {
		return nil, nil
	}
	if last := facts.Newest(status); last != nil && last.State != pb.StateDurable {
		r.emit(Event{Kind: "drain", Text: fmt.Sprintf("draining checkpoint %d (step %d, %s)", last.Id, last.Step, units.Size(last.Bytes))})
	}
	if pinned := facts.UndrainedPins(status); len(pinned) > 0 {
		r.emit(Event{Kind: "drain", Text: "draining the pins: " + facts.Describe(pinned...)})
	}
	var missed time.Time // when the leader first lacked the copies of nodes that are away
	staysFor := func(status *pb.Status, failure error) bool {
		if !r.memoryMayReturn(status, failure) {
			return false
		} else if missed.IsZero() {
			missed = time.Now()
			r.emit(Event{Kind: "drain", Text: fmt.Sprintf("diskless nodes that are away may have the only copies, so the agents stay for %v; three signals give them up", r.NodeWait)})
		}
		return time.Since(missed) < r.NodeWait
	}
	for rallied := false; ; rpc.Sleep(ctx, waits.LookEvery) {
		durable, err := r.awaitDrain(ctx, clean)
		if err == nil && (r.Deadline.IsZero() || time.Now().Before(r.Deadline)) {
			if status, _ := r.status(ctx); staysFor(status, operator.Stranded(status, durable.GetId())) {
				continue
			}
		}
		if err == nil || ctx.Err() != nil || errors.Is(err, errDeadline) || errors.Is(err, errAgentsEnded) {
			return durable, err
		}
		switch status, _ := r.status(ctx); {
		case facts.Tells(status) && status.Job == "":
			return nil, nil
		case status.GetTooFewNodes() && r.site.agents != nil && facts.HeldBy(status, r.site.allocation) && (!rallied || r.holdsOnlyCopies()):
			_ = r.site.goOnWithSurvivors(ctx, status) // the next drain shows whether it has worked
			rallied = true
		case staysFor(status, err):
		case !r.holdsOnlyCopies() || facts.Tells(status) && errcode.CodeOf(err) != errcode.NoAgent: // the second is the leader's word that no copy is left
			return durable, err
		}
	}
}

// memoryMayReturn reports whether a drain has failed for want of copies, while a diskless agent is away that is not known to have ended.
func (r *runner) memoryMayReturn(status *pb.Status, failure error) bool {
	code := errcode.CodeOf(failure)
	if code != errcode.Unreachable && code != errcode.Lost || errors.Is(failure, errStill) || r.starved || r.site.agents == nil || !facts.HeldBy(status, r.site.allocation) {
		return false
	}
	return slices.ContainsFunc(status.Nodes, func(n *pb.NodeStatus) bool {
		// A new leader knows only the name of a node that it has not met.
		return !n.Up && (n.Hello.GetDiskless() || facts.LeaderOf(status).GetDiskless()) && len(r.site.agents.runningOf([]string{n.Hello.GetName()})) > 0
	})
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
	answer, err := leader.Do(moving, &pb.Command{Verb: pb.Command_DRAIN, Wait: true, Last: r.site.agents != nil})
	if err == nil && clean {
		if _, uncleaned := leader.Do(moving, &pb.Command{Verb: pb.Command_CLEAN}); uncleaned != nil {
			r.emit(Event{Kind: "drain", Text: fmt.Sprintf("the nodes' disks were not freed: %v", cmp.Or(context.Cause(moving), uncleaned))})
		}
	} else if moving.Err() != nil {
		err = context.Cause(moving)
	}
	stalled(nil)
	<-watched
	durable := facts.Newest(&pb.Status{Checkpoints: answer.GetCheckpoints()})
	switch stranded := facts.UndrainedPins(r.last); {
	case err == nil:
		return durable, nil
	case len(stranded) > 0 && errcode.CodeOf(err) != errcode.Lost: // which names them itself
		err = fmt.Errorf("the store lacks the pins of %s; run again on the same nodes before their disks are wiped: %w", facts.Describe(stranded...), err)
	}
	if durable == nil && facts.Newest(r.last).GetState() != pb.StateDurable {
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
		case <-time.After(r.shrinker.nextLook(began)):
		}
		status, err := r.status(ctx)
		if r.agentsEnded(status) {
			return errAgentsEnded
		}
		r.stall.Follow(status, time.Now())
		r.shrinker.consider(status)
		r.site.agents.revive(status, time.Now())
		d := status.GetDrain()
		if problem := status.GetStoreError() + status.GetWaiting(); problem != "" {
			err = errors.New(problem)
		}
		if r.starved && status.GetTooFewNodes() && !status.Gathering {
			return errcode.New(errcode.Unreachable, "the cluster cannot serve: %s", status.Waiting)
		}
		headway.Update(time.Now(), status)
		switch late := headway.StuckAfter(r.Deadline, time.Now(), began, status); {
		case !late && headway.Still(time.Now(), began) <= r.NodeWait:
		case r.holdsOnlyCopies():
			r.holding.Do(func() {
				r.emit(Event{Kind: "drain", Text: "the drain stands still, but only the agents' memory has the copies, so they stay; three signals give them up"})
			})
		case late:
			return fmt.Errorf("%w: %w", errDeadline, cmp.Or(err, errors.New("the drain stands still")))
		case err != nil:
			return fmt.Errorf("%w for %v: %w", errStill, r.NodeWait, err)
		default:
			return fmt.Errorf("%w for %v", errStill, r.NodeWait)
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
