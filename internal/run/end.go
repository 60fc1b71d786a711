package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
	"time"

	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/launch/ending"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/notify"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/launch/waits"
)

// Every `kedge run` leaves through end. This file gathers the facts for package ending, and carries its verdict out. It decides nothing.

// ender ends a run. It may do so twice: as Slurm ends the allocation, and after the last drain.
type ender struct {
	r     *runner
	life  context.Context // of the whole run
	ended bool
	mu    sync.Mutex
	told  string // the event
}

// Refuse ends a `kedge run` that cannot even be described to Run.
func Refuse(ctx context.Context, c Config, cause error) {
	c.OnEvent = func(e Event) { fmt.Fprintln(c.Log, "kedge run:", e.Text) }
	r := newRunner(c)
	defer r.hook.Close()
	_, _ = r.ender.end(ctx, Result{}, cause) // that is the error
}

// unpanicked makes an error of a panic, so that the job is still drained and the user is told.
func unpanicked(work func() (Result, error)) (result Result, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("a bug in Kedge: %v\n%s", cause, debug.Stack())
		}
	}()
	return work()
}

// end is for when the agents have gone. It returns what Run is to report.
func (e *ender) end(ctx context.Context, result Result, err error) (Result, error) {
	r := e.r
	r.starting.makeWay()
	if cause := context.Cause(ctx); errors.Is(cause, errReplaced) {
		result, err = Result{Outcome: GaveUp, Place: ending.Ousted, Reason: errReplaced.Error(), Launches: result.Launches}, nil
	} else if cause != nil {
		err = cause
	}
	if ctx.Err() != nil { // whoever has ended it will not wait long
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), waits.SlurmEvery)
		defer cancel()
	} else {
		e.lookForStoredHalt(ctx, result)
		result, err = e.leave(ctx, result, err)
	}
	if !r.supervised && result.Place == ending.Here && (err != nil || result.Outcome == GaveUp) && goesOnWithout(ctx, &r.Config) {
		result.Place = ending.WithHolder
	}
	r.chain.quiet()
	return e.settle(ctx, result, r.facts(result, err), true)
}

// endAtTerm runs beside the last drain, which may go on until Slurm kills this process. It acts
// once Slurm has begun to end the allocation, since a requeue before that would cut the drain short.
func (e *ender) endAtTerm(ctx context.Context, result Result) {
	r := e.r
	if !r.job().Queues() {
		return
	}
	for r.slurmJob.Load().Tracker().Await(ctx); !e.hasTerm(); rpc.Sleep(ctx, waits.PollEvery) {
		if ctx.Err() != nil {
			return
		}
	}
	last := r.seen()
	pending := facts.Undrained(last) || last.GetRun().GetOpenAttempts() > 0
	if pending && result.Keepers == "" {
		result.LeaveUndrained(", and the allocation ends before its last drain")
	}
	if result.Outcome == Finished || ctx.Err() != nil { // it is about to end by itself
		return
	}
	ctx = e.life // the end of the drain must not cut a question short, and so change its answer
	e.lookForHalt(ctx, result)
	f := r.facts(result, nil)
	if f.Hindered = f.Hindered || pending; result.Keepers == "" && !r.SameNodes {
		f.Advanced = r.progress.Stored(last)
	}
	_, _ = e.settle(ctx, result, f, false) // end tries again, and reports
}

func (e *ender) hasTerm() bool {
	return slices.Contains(e.r.signalsSoFar(), os.Signal(syscall.SIGTERM))
}

// job is Plain for a member that has not joined its ensemble, whose requeue would cut the others short.
func (r *runner) job() ending.Job {
	if kindOf(&r.Config) == ending.Requeue && r.Ensemble.Place != "" && (r.member == nil || r.member.Ticket() == 0) {
		return ending.Plain
	}
	return kindOf(&r.Config)
}

func kindOf(c *Config) ending.Job {
	switch {
	case c.AsKeepers:
		return ending.Keepers
	case c.isErrand() || len(c.Command) == 0:
		return ending.Errand
	case c.Chain:
		return ending.Chain
	case c.Requeue:
		return ending.Requeue
	}
	return ending.Plain
}

// facts returns those that cost no question.
func (r *runner) facts(result Result, err error) ending.Facts {
	last := r.seen()
	f := ending.Facts{Job: r.job(), Outcome: result.Outcome, Cause: result.Cause, Place: result.Place, Err: err, Launched: r.launched, Noticed: r.noticed,
		Halted: r.halt().Heard(), Signals: r.signalsSoFar(), Hindered: result.Hindered, Stalled: errors.Is(result.Undrained, errStill), Paused: r.self.Paused()}
	if f.Advanced = r.progress.Saved(facts.Newest(last), result.Durable); result.Undrained != nil {
		f.Advanced = r.progress.Stored(last)
	}
	return f
}

// settle learns the other facts, and carries the verdict out. The turn is given up only by the last call, since the agents run until then.
func (e *ender) settle(ctx context.Context, result Result, f ending.Facts, isLast bool) (Result, error) {
	r := e.r
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.ended {
		return result, f.Err
	}
	e.ended = isLast
	var asked time.Time
	f.Standing, asked = e.standing(ctx, r.emit)
	if f.GotNowhere() {
		f.InARow = r.tally.add(ctx, r)
	}
	v, err := ending.Decide(f), f.Err
	if r.member != nil { // the other members must not wait for this one's nodes or store
		v.Pause = 0
	}
	result.Reason = e.explain(result, f, v)
	if over := v.Fate != ending.GoesOn && (f.Launched || f.InARow > 0); f.Job.Queues() && (f.Advanced || over) {
		r.tally.clear(ctx, r)
	}
	if isLast && v.Turn != ending.End {
		r.chain.passOn(ctx, result, v)
	}
	if v.Requeue {
		e.tellUser(result, f, v)
		r.hook.Close() // Slurm is about to kill its command
		e.showEnd(ctx, result, f, v)
		if isLast && !e.mayRequeue(ctx, result.Reason) {
			return result, err
		}
		failure := e.requeue(ctx, result.Reason, v.Pause)
		if failure == nil || !isLast && ctx.Err() != nil {
			return result, err
		} else if errors.Is(failure, slurm.ErrCancelled) {
			f.Standing = ending.Cancelled
		} else {
			f.Unqueued, err = true, errors.Join(err, fmt.Errorf("the Slurm job could not be requeued: %w", failure))
		}
	}
	if v = ending.Decide(f); v.Turn == ending.Pass && v.Fate == ending.Told {
		f.Followed = r.chain.isFollowed(ctx)
		if v = ending.Decide(f); f.Followed {
			err = f.Err
		}
	}
	if v.Turn == ending.End {
		r.chain.closeFor(ctx, f, v, asked)
	}
	f.Err = err
	e.tellUser(result, f, v)
	e.showEnd(ctx, result, f, v)
	return result, err
}

// standing asks Slurm only where its word matters. It also returns when the stop was asked for.
func (e *ender) standing(ctx context.Context, emit func(Event)) (ending.Standing, time.Time) {
	r := e.r
	signalled := *cmp.Or(r.signalled.Load(), new(time.Now()))
	if !r.Requeue || r.self == nil || !e.hasTerm() {
		return ending.Unknown, signalled
	}
	standing, ended := r.slurmJob.Load().Standing(ctx, patience(&r.Config, emit))
	return standing, cmp.Or(ended, signalled)
}

// explain adds to a stop's reason what has decided whether the job goes on.
func (e *ender) explain(result Result, f ending.Facts, v ending.Verdict) string {
	r := e.r
	reason := result.Reason
	if f.Outcome != Stopped || f.Place != ending.Here && f.Place != ending.WithKeepers {
		return reason
	} else if f.Halted && f.Cause != ending.Halt {
		return reason + ", and then " + supervisor.HaltReason
	}
	outOfTime := f.Cause == ending.Time || f.Cause == ending.Signal && f.GotNowhere()
	if lack, wantsTime := r.progress.Lack(r.seen()); r.supervised && outOfTime && !f.Advanced && !f.Hindered && result.Undrained == nil {
		if reason += "; " + lack; wantsTime && !v.Requeue {
			reason += ", so it needs a longer allocation"
		}
	}
	if v.Spent {
		reason += "; " + gotNowhere
	}
	return reason
}

const gotNowhere = "too many allocations in a row have saved no later step"

// tellUser sends the verdict's event, if it has one that is new.
func (e *ender) tellUser(result Result, f ending.Facts, v ending.Verdict) {
	r := e.r
	if v.Event == "" || v.Event == e.told {
		return
	}
	event := notify.Event{Kind: v.Event, Text: result.String()}
	if result.Durable != nil {
		event.Step = &result.Durable.Step
	}
	if f.Err != nil {
		event.Text = f.Err.Error()
	}
	hook := r.hook
	if f.Job == ending.Keepers { // which have none, since they tell of nothing else
		hook, event.Text = newHook(&r.Config, r.emit), "the keepers end with what the store lacks: "+event.Text
		defer hook.Close()
	}
	e.told = v.Event
	hook.Send(event)
}

// showEnd has `kedge status` say what the notice does not.
func (e *ender) showEnd(ctx context.Context, result Result, f ending.Facts, v ending.Verdict) {
	r := e.r
	why := result.Reason
	if f.Err != nil {
		why = f.Err.Error()
	}
	switch {
	case v.Alarm && !f.Launched:
		r.postAside(ctx, jobstate.GaveUp, "it could not start: "+why)
	case v.Alarm && f.Job.Queues() && !f.Unqueued:
		r.postAside(ctx, jobstate.GaveUp, "the Slurm job was not requeued: "+why)
	case v.Alarm:
		r.postAside(ctx, jobstate.GaveUp, why)
	case !f.Launched && v.Notice == "" && f.Job != ending.Errand:
		r.withJobsStore(ctx, jobstate.WithdrawAside)
	}
}

func newHook(c *Config, emit func(Event)) *notify.Hook {
	store, _ := jobsStore(c) // a local cluster that cannot be opened fails the start, which the hook is to hear
	return notify.New(c.Notify, store, func(text string) { emit(Event{Kind: "notify", Text: text}) })
}
