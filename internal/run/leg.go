package run

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/ending"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/legs"
	"halyard.example/kedge/internal/run/reach"
	"halyard.example/kedge/internal/store"
)

// leg is what a runner does for a workflow tool. With no such tool, each of its steps does nothing.
type leg struct {
	legs.Request
	try   string // how the IDs of its runs begin
	place legs.Place
	seen  uint64 // the newest checkpoint in the last status
	// furthest is how far the job has been since this try's first launch. The leg cannot end before it.
	furthest *pb.Mark
	// launchedAt is the job's newest checkpoint at the last launch, or nil.
	launchedAt *pb.Mark
	// unseen is set if status 0 does not show that the model ran: it does not call Kedge, and its script may hide a failure.
	unseen bool
}

// checkLeg drops the leg of an errand, and that of a rehearsal, whose store lacks the earlier ones.
func checkLeg(c *Config) error {
	if c.isErrand() || c.Rehearsal {
		c.Leg = legs.Request{}
	}
	if submitsItself := c.Requeue || c.Chain || c.TakeOver; submitsItself && c.Leg.IsSet() {
		return errcode.New(errcode.Invalid, "with --leg, the workflow tool submits the job and tries it again; leave out --requeue, --chain and --take-over, also from your settings")
	}
	return nil
}

// begin comes before any agent is started. It returns a result if there is nothing to run.
func (l *leg) begin(ctx context.Context, r *runner) (result *Result, err error) {
	if !l.IsSet() {
		return result, nil
	}
	job := &r.Config
	l.try = r.launchPrefix()
	// A tool gives a try up at its signal, and may start the next while that one still takes its last checkpoint, or finishes.
	for began, told := time.Now(), false; ; told = true {
		err := reach.WithStore(ctx, job.Store, timing.StoreWork, func(ctx context.Context, st store.Store) (err error) {
			l.place, err = legs.Admit(ctx, st, l.Request)
			return err
		})
		switch {
		case err != nil:
			return nil, err
		case l.place.Done:
			return l.confirm(ctx, job)
		case len(r.signalsSoFar()) > 0:
			return &Result{Outcome: Stopped, Cause: ending.CauseOf(r.signalsSoFar()[0]), Reason: "got a signal before the first launch"}, nil
		case time.Since(began) > r.NodeWait || !isSupervised(ctx, job):
			return result, nil
		case !told:
			r.emit(Event{Kind: "wait", Text: "waiting for the last try of this job to end"})
		}
		rpc.Sleep(ctx, waits.LookEvery)
	}
}

// isSupervised reports whether another `kedge run` is known to have the job.
func isSupervised(ctx context.Context, c *Config) bool {
	n, _ := c.lastNotice(ctx, timing.StoreRead) // the start reads it again
	unended := n.GetState() == jobstate.Running || n.GetState() == jobstate.Waiting
	return unended && peek(ctx, c.Store).GetSupervised()
}

// confirm is the answer to a tool that has missed the end of a leg.
func (l *leg) confirm(ctx context.Context, c *Config) (*Result, error) {
	if whole, err := c.storeIsWhole(ctx); err != nil {
		return nil, err
	} else if !whole {
		return nil, errcode.New(errcode.Lost, "leg %v has finished, but the store now lacks the job's last checkpoint or a pin; `kedge list` shows which, and `kedge verify` can mend it from the nodes", l.Span)
	}
	return &Result{Outcome: Finished, Reason: fmt.Sprintf("NOTHING WAS RUN: leg %v has already finished, at step %d", l.Span, l.place.Last.Step)}, nil
}

// stepOf returns the step that a checkpoint has for this leg.
func (l *leg) stepOf(m *pb.Mark) int64 { return legs.StepSince(m, l.place.Began()) }

// brief has the supervisor go by what this leg's own model has done. The job's last run may have been a spin-up, another leg, or a look at a checkpoint.
func (l *leg) brief(c *supervisor.Config) {
	if !l.IsSet() {
		return
	}
	l.unseen = c.Watched && c.Lenient
	if c.Reached = l.place.Ended(l.Span); c.Reached != nil {
		c.EndedAt = &c.Reached.Id
	} else {
		c.Unfinished = true
	}
}

// doubt returns why a model that has exited with 0 at a checkpoint is not known to have reached the leg's end, or "".
func (l *leg) doubt(last *pb.Mark) string {
	switch step := l.stepOf(last); {
	case l.LastStep != 0 && step != l.LastStep:
		return fmt.Sprintf("its last checkpoint is of step %d, and leg %v ends at step %d", step, l.Span, l.LastStep)
	case l.LastStep != 0:
	case !l.place.HasSaved(last):
		return fmt.Sprintf("the job was already at step %d before the first recorded try of leg %v. "+
			"If the leg ends there, run it again with --last-step %[1]d. If it ends later, give the model that end; if earlier, roll the job back", step, l.Span)
	case l.unseen && !l.hasMoved(last) && last.Id != l.place.Ended(l.Span).GetId():
		return fmt.Sprintf("its last launch saved no set, and its script would hide a model that did not start. Look at its output. If leg %v does end at step %d, "+
			"run it again with --last-step %[2]d, or with a script that stops at any failure, as with set -eo pipefail", l.Span, step)
	}
	return ""
}

// hasMoved reports whether the last launch has brought the job to a mark.
func (l *leg) hasMoved(m *pb.Mark) bool { return legs.IsAhead(m, l.launchedAt) }

// follow takes in how far the job has come. It reports whether the leg has replaced what it began from, as a first leg may a trial.
func (l *leg) follow(status *pb.Status) (replaced bool) {
	newest, all := legs.MarkOf(facts.Newest(status)), status.GetCheckpoints()
	if newest != nil && newest.Id == all[len(all)-1].Id && l.place.Replace(l.Span, status.NewestCall.GetRun(), newest) {
		l.furthest, l.launchedAt, replaced = nil, l.place.Began(), true
	}
	if !legs.IsBehind(newest, l.furthest) {
		l.furthest = newest
	}
	return replaced
}

// note keeps what the leg's next try must know. If the store does not take it, that try has less evidence.
func (l *leg) note(ctx context.Context, storeURL string, status *pb.Status, reached *pb.Outcome, isLaunching bool) {
	replaced, newest := l.follow(status), legs.MarkOf(facts.Newest(status))
	hasEnded := reached != nil && reached.Id == newest.GetId() && reached.Id != l.place.Ended(l.Span).GetId()
	switch {
	case isLaunching:
		l.launchedAt = newest
		l.place.Launch(l.Span, l.try, newest)
	case hasEnded && !legs.IsBehind(newest, l.furthest) && l.doubt(newest) == "":
		l.place.End(reached)
	case !replaced:
		return
	}
	if l.place.Unstored() {
		_ = reach.WithStore(ctx, storeURL, timing.StoreRead, l.place.Store)
	}
}

// forgive leaves out of a status what is not this leg's to answer for. A missed pin beyond its last checkpoint is a later leg's to make good.
// A checkpoint of the rule that was durable before the leg, and that the store has lost since, is only named.
func (l *leg) forgive(status *pb.Status, last *pb.CheckpointInfo, emit func(Event)) *pb.Status {
	if !l.IsSet() || last == nil {
		return status
	}
	status = proto.CloneOf(status)
	status.MissedPins = slices.DeleteFunc(status.MissedPins, func(m *pb.MissedPin) bool {
		return m.Step > l.stepOf(legs.MarkOf(last)) && m.Before <= last.Id && !m.More
	})
	earlier := &pb.Status{}
	status.Checkpoints = slices.DeleteFunc(status.Checkpoints, func(k *pb.CheckpointInfo) bool {
		wasStored := k.Owed && !k.Pinned && k.StoredBytes > 0 && k.Id <= max(l.place.Last.GetId(), l.place.Began().GetId())
		if wasStored {
			earlier.Checkpoints = append(earlier.Checkpoints, k)
		}
		return wasStored
	})
	if lost := operator.Stranded(earlier, last.Id); lost != nil {
		emit(Event{Kind: "drain", Text: fmt.Sprintf("from before leg %v, which this does not stop: %v", l.Span, lost)})
	}
	return status
}

// allows refuses to fall back into an earlier leg, whose steps this one's command would compute with the wrong input.
func (l *leg) allows(rollback *pb.Command) error {
	if rollback.Verb == pb.Command_ROLLBACK && rollback.Id < l.place.Last.GetId() {
		return fmt.Errorf("checkpoint %d is from before leg %v", rollback.Id, l.Span)
	}
	return nil
}

// heed ends a leg whose job has been taken back to before its start, by whatever means. It asks the store before each relaunch,
// and when the newest checkpoint looks too early. A store that does not answer holds nothing up, since record asks again.
func (l *leg) heed(ctx context.Context, storeURL string, status *pb.Status, h supervisor.History, isLaunching bool) error {
	newest, relaunches := legs.MarkOf(facts.Newest(status)), isLaunching && h.Launches > 1
	if l.IsSet() && h.Launches > 0 {
		l.note(ctx, storeURL, status, h.Reached, isLaunching)
	}
	if l.place.Last == nil || status == nil {
		return nil
	}
	wentBack := newest.GetId() != l.seen && l.place.Precedes(newest)
	if l.seen = newest.GetId(); !wentBack && !relaunches {
		return nil
	}
	if err := reach.WithStore(ctx, storeURL, timing.StoreRead, l.readmit); errors.Is(err, errTakenBack) {
		return err
	}
	return nil
}

var (
	errTakenBack = errors.New("the job was taken back")
	errNotOwn    = errcode.New(errcode.Invalid, "the job exited with status 0, but its last checkpoint was saved by a run that was no try of this leg")
)

func (l *leg) readmit(ctx context.Context, st store.Store) error {
	if err := setup.Check(ctx, st); err != nil { // a store that is away lists no legs
		return err
	}
	_, err := legs.Admit(ctx, st, l.Request)
	if errcode.CodeOf(err) == errcode.Invalid {
		return fmt.Errorf("%w: %w", errTakenBack, err)
	}
	return err
}

// end records a leg whose job has finished and is durable. Otherwise it takes that result back.
func (l *leg) end(ctx context.Context, r *runner, result *Result) {
	if !l.IsSet() || result.Outcome != Finished {
		return
	}
	last := legs.MarkOf(result.Durable)
	if result.WentBack() || last != nil && legs.IsBehind(last, l.furthest) {
		result.Outcome = Stopped
		result.Reason = fmt.Sprintf("the job reached the end of leg %v, but has since been taken back to step %d", l.Span, l.stepOf(last))
	} else if !l.place.Advances(last) {
		result.Outcome = GaveUp
		result.Reason = fmt.Sprintf("the job exited with status 0, but leg %v has saved no step of its own. Give the model this leg's end, and have it take a checkpoint there", l.Span)
	} else if why := l.doubt(last); why != "" {
		result.Outcome, result.Reason = GaveUp, "the job exited with status 0, but "+why
		if l.stepOf(last) < l.LastStep && l.hasMoved(last) { // another try gets further
			result.Outcome = Stopped
		}
	} else if err := l.record(ctx, r, last); errors.Is(err, errTakenBack) || errors.Is(err, errNotOwn) {
		result.Outcome, result.Reason = GaveUp, err.Error()
	} else if err != nil {
		result.Outcome, result.Reason = Stopped, fmt.Sprintf("the job finished, but the store could not record the end of leg %v: %v", l.Span, err)
	} else {
		result.Reason = fmt.Sprintf("the job finished leg %v", l.Span)
	}
}

// record waits out an outage, as the last drain does.
func (l *leg) record(ctx context.Context, r *runner, last *pb.Mark) error {
	for began, signals := time.Now(), len(r.signalsSoFar()); ; {
		err := reach.WithStore(ctx, r.Store, timing.StoreWork, func(ctx context.Context, st store.Store) error {
			if err := l.readmit(ctx, st); err != nil {
				return err
			}
			if l.LastStep == 0 && !l.hasMoved(last) {
				if another, err := l.place.SavedByAnother(ctx, st); err != nil {
					return err
				} else if another {
					return fmt.Errorf("%w. If leg %v ends at step %d, say so with --last-step; if it ends earlier, roll the job back", errNotOwn, l.Span, l.stepOf(last))
				}
			}
			return legs.Record(ctx, st, l.Span, l.stepOf(last), last)
		})
		late := !r.Deadline.IsZero() && time.Now().After(r.Deadline)
		if !reach.IsOutage(err) || late || time.Since(began) > r.NodeWait || len(r.signalsSoFar()) > signals {
			return err
		} else if !rpc.Sleep(ctx, waits.PostRetry) {
			return errors.Join(err, ctx.Err())
		}
	}
}
