package run

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/launch/ending"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/launch/turns"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/reach"
	"halyard.example/kedge/internal/store"
)

// runInTurn is runOnceStoreAnswers for a job of a chain, which may start at any time.
func runInTurn(ctx context.Context, r *runner) (Result, error) {
	link, err := slurm.OpenChain(ctx, r.self, patience(&r.Config, r.emit), append([]string{r.Store}, r.Command...), func(location string) string {
		entry, _ := lastEntry(ctx, location) // with no answer, the job may still be with its predecessor
		return entry.GetAllocation()
	})
	if err != nil {
		return Result{}, err
	}
	c := &chain{Chain: link, runner: r, own: link.Newcomer()}
	c.acting, c.enough = context.WithCancel(ctx)
	c.own.Eager, r.chain, r.hadStore = r.TakeOver && c.own.ByUser, c, !c.own.ByUser
	if len(link.Undone) > 0 {
		c.say("the script has added the same words to " + strings.Join(link.Undone, ", ") + " again, so the job gets the values that it had in the last allocation")
	}
	for ; ; c.own.Spurned = true {
		way, unwanted, err := c.askForTurn(ctx)
		if unwanted != nil || err != nil {
			return *cmp.Or(unwanted, &Result{}), err
		}
		result, err := r.runOnceStoreAnswers(ctx, way)
		turnedAway := err == nil || errcode.CodeOf(err) == errcode.Denied
		switch {
		case ctx.Err() != nil || slices.ContainsFunc(r.signalsSoFar(), isRequest):
		case c.heir && turnedAway: // the holder may have ended in any way meanwhile
			c.say(cmp.Or(result.Reason, "the job was not handed over"))
			continue
		case errors.Is(err, errTaken):
			return Result{Outcome: Stopped, Cause: ending.NotYet, Place: ending.WithHolder, Reason: "another `kedge run` has the job"}, nil
		}
		return result, err
	}
}

// askForTurn returns how this allocation is to come by the job, or a result if it is not to.
func (c *chain) askForTurn(ctx context.Context) (way entrance, _ *Result, _ error) {
	r := c.runner
	var verdict turns.Verdict
	missedHalt := false
	decide := func(s *turns.State) (err error) {
		r.hadStore = r.hadStore || s.Phase != ""
		if before, calls := c.Predecessor(); s.Phase == "" && calls {
			*s = turns.State{Place: s.Place, Phase: turns.Calling, Holder: turns.Member{Allocation: before, Job: slurm.JobOf(before), End: c.own.Began}, Queued: []string{c.own.Job}}
		}
		// Its holder may never have heard of a halt. One that has, and lives, does the same.
		if halted, since := lastHalted(ctx, &r.Config); halted != "" && halted == s.Holder.Allocation && halted != c.own.Allocation {
			if slurm.IsRequeueOf(halted) {
				s.Queue(c.own.Job)
			}
			missedHalt = missedHalt || s.Phase != turns.Over
			s.End("the job was halted in "+halted, since)
		}
		verdict = turns.Decide(s, c.own, func(allocation string) (turns.Fate, time.Time) {
			fate, ended, unknown := c.endOf(ctx, allocation, s.Holder.Began)
			err = errors.Join(err, unknown)
			return fate, ended
		})
		return err
	}
	s, err := c.awaitTurns(ctx, decide)
	// A holder that has drained gives the turn up as soon as its agents have gone.
	for began := time.Now(); err == nil && c.own.Spurned && s.Phase == turns.Stopping && time.Since(began) < waits.JoinWait && rpc.Sleep(ctx, waits.RetryEvery); {
		s, err = c.awaitTurns(ctx, decide)
	}
	// Slurm gives a job's nodes away one by one as it ends it. To go back for that would exclude them all.
	isEnding := func() bool {
		return verdict.Verb == turns.GoBack && s.Heir == "" && c.own.Shares(s.Holder) && !mayRun(ctx, s.Holder.Allocation)
	}
	for began := time.Now(); err == nil && isEnding() && time.Since(began) < waits.StillLimit && rpc.Sleep(ctx, waits.RetryEvery); {
		s, err = c.awaitTurns(ctx, decide)
	}
	if r.isOutage(err) && ctx.Err() == nil {
		return way, &Result{Outcome: Stopped, Cause: ending.Outage, Reason: "it is not known whose turn it is: " + err.Error()}, nil
	} else if err != nil {
		return way, nil, err
	}
	c.heir, c.hasTurn = verdict.Verb == turns.TakeOver, verdict.Verb == turns.Resume
	switch verdict.Verb {
	case turns.Resume:
		way.takesOver = c.own.Eager && !c.own.Spurned
		go c.heedSignals(ctx)
	case turns.TakeOver:
		way = entrance{takesOver: true, from: s.Holder.Allocation}
	case turns.GoBack:
		// A machine with room would start it again every few minutes. The wait grows with the holder's age, and ends well before its stop.
		c.behind = s.Holder
		c.deferral = min(time.Since(s.Holder.Began), time.Until(s.Holder.End)-max(r.ChainAhead, s.Holder.End.Sub(s.Holder.Began)/10)) / 2
		return way, &Result{Outcome: Stopped, Cause: ending.NotYet, Place: ending.WithHolder, Reason: verdict.Why}, nil
	case turns.Leave:
		left := &Result{Outcome: Stopped, Cause: ending.Dismissal, Reason: verdict.Why + ", so its chain does not go on here"}
		if verdict.InDoubt {
			left.Cause = ending.Doubt
		}
		if others := slices.DeleteFunc(s.Ending.Dismissed, func(id string) bool { return id == c.own.Job }); (verdict.Ended || missedHalt) && len(others) > 0 {
			c.cancel(ctx, others)
		}
		return way, left, nil
	}
	return way, nil, nil
}

// awaitTurns is amend at the start, which waits out an outage as it would a node's.
func (c *chain) awaitTurns(ctx context.Context, change func(*turns.State) error) (turns.State, error) {
	r := c.runner
	for began, told := time.Now(), false; ; told = true {
		s, err := c.amend(ctx, r.NodeWait-time.Since(began), change)
		if !r.isOutage(err) || time.Since(began) > r.NodeWait || len(r.signalsSoFar()) > 0 || !rpc.Sleep(ctx, waits.PostRetry) {
			return s, err
		} else if !told {
			r.emit(Event{Kind: "wait", Text: "waiting for the store: " + err.Error()})
		}
	}
}

// endOf asks Slurm, and then the store for a last word of the job that came too late for the chain's state.
func (c *chain) endOf(ctx context.Context, allocation string, began time.Time) (turns.Fate, time.Time, error) {
	r := c.runner
	fate, ended, err := slurm.EndOf(ctx, patience(&r.Config, r.emit), allocation)
	if fate == turns.Alive || err != nil {
		return fate, ended, err
	}
	last, _ := r.lastNotice(ctx, timing.StoreRead) // the state was read just now, so one that fails is damaged
	at := time.UnixMilli(last.GetUnixMs())
	if done := last.GetState() == jobstate.Finished || last.GetState() == jobstate.GaveUp; done && !last.Offered && at.After(began.Add(time.Second)) {
		return turns.Done, at, nil
	}
	return fate, ended, nil
}

// amendTurns changes the store's word on the campaign's allocations. It waits up to limit for a store that fails. A second signal ends the wait.
func amendTurns(ctx context.Context, r *runner, limit time.Duration, change func(*turns.State) error) (s turns.State, err error) {
	for began := time.Now(); ; {
		err = writeToStore(ctx, r.Store, max(limit, timing.StoreRead), func(ctx context.Context, st store.Store) (err error) {
			s, err = turns.Amend(ctx, st, slurm.Cluster(), change)
			return err
		})
		if !reach.IsOutage(err) || time.Since(began) > limit || len(r.signalsSoFar()) > 1 || !rpc.Sleep(ctx, waits.PostRetry) {
			return s, err
		}
	}
}
