package run

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/reach"
)

// readBack has the pins and the rule's checkpoints read back, and mended, while diskless agents still have copies of them.
// It follows the last drain, and gives way to a signal, the deadline and the next allocation, since all is durable by then.
func readBack(ctx context.Context, r *runner) {
	diskless := func(n *pb.NodeStatus) bool { return n.Up && n.Hello.GetDiskless() }
	if r.site.agents == nil || !slices.ContainsFunc(r.last.GetNodes(), diskless) || !facts.HeldBy(r.last, r.site.allocation) {
		return
	}
	reading, stop := context.WithCancelCause(ctx)
	watched := make(chan struct{})
	go func() {
		defer close(watched)
		stop(watchReadBack(reading, r))
	}()
	err := reach.Ask(reading, r.Store, &pb.Command{Verb: pb.Command_VERIFY, Last: true})
	if err != nil {
		err = cmp.Or(context.Cause(reading), err)
	}
	stop(nil)
	if <-watched; err != nil {
		r.emit(Event{Kind: "drain", Text: "the newest pins and checkpoints of the rule were not read back from the store, so run `kedge verify`: " + err.Error()})
	}
}

// watchReadBack returns why the read-back has to end early, or nil once ctx has ended.
func watchReadBack(ctx context.Context, r *runner) error {
	var headway facts.Headway
	deadline := cmp.Or(r.stopsBy, r.Deadline) // the scheduler may have moved it
	margin := min(waits.MaxMargin, time.Until(deadline)/2)
	for began, told := time.Now(), false; rpc.Sleep(ctx, waits.LookEvery); {
		status, _ := r.status(ctx)
		takes := time.Duration(status.GetDrain().GetLastTookMs()) * time.Millisecond
		switch headway.Update(time.Now(), status); {
		case len(r.signalsSoFar()) > 0:
			return errors.New("a signal has come")
		case slices.ContainsFunc(status.GetSuccessors(), func(next *pb.Successor) bool { return !next.Keepers }):
			return errors.New("the next allocation waits")
		case !deadline.IsZero() && (time.Until(deadline) <= margin || deadline.Sub(began)-margin < takes):
			return errors.New("the deadline leaves no time for that")
		case headway.Still(time.Now(), began) > min(r.NodeWait, waits.StillLimit):
			return errors.New("the store gives nothing")
		case !told && status.GetVerifyBytes() > 0:
			told = true
			r.emit(Event{Kind: "drain", Text: "reading back the pins and the rule's checkpoints that the agents' memory still has; a signal skips that"})
		}
	}
	return nil
}
