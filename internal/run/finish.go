package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/ending"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/firststart"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/run/reach"
	"halyard.example/kedge/internal/store"
)

// conclude is the one way out of a job that has been supervised, whether that came to a result or to an error.
func (r *runner) conclude(ctx context.Context, s supervisor.Supervisor, result Result, err error) (Result, error) {
	h := s.History()
	switch {
	case ctx.Err() != nil, result.Place.IsElsewhere(), errors.Is(err, errAgentsEnded):
	case err != nil:
		if h.Launches > 0 || h.Serving && r.holdsOnlyCopies() {
			_, undrained := r.drain(ctx, false)
			err = errors.Join(err, undrained)
		}
	case h.Launches > 0 || h.Serving: // even with no launch, the nodes may hold what an earlier one could not drain
		if err = r.finish(ctx, s, &result); errors.Is(err, errDeadline) || errors.Is(err, errStill) {
			result.LeaveUndrained(", but " + err.Error())
			result.Undrained, err = err, nil
		} else if errors.Is(err, errAgentsEnded) {
			result.LeaveUndrained("")
		}
		r.awaitRelease(ctx, err == nil && result.Outcome == Finished, result.Forsaken)
	}
	if !result.Place.HasLastWord() {
		return result, err
	}
	if h.Launches > 0 || r.takesOver && result.Place == ending.Here && facts.HeldBy(r.last, r.site.allocation) { // or else the outputs are another `kedge run`'s to move
		if advice := r.site.outputs.AdviceOnSeeds(); advice != "" && mayHaveRefusedSeeds(h, result) {
			r.emit(Event{Kind: "output", Text: advice})
		}
		err = cmp.Or(err, r.putOutputsInPlace(ctx, h.RunID, err == nil && result.Outcome == Finished, result.Durable != nil))
	}
	if h.Launches > 0 && result.Outcome == Stopped && result.Durable == nil && !r.watching() && ctx.Err() == nil {
		// Without this, the next `kedge files restore` asks the user.
		_ = writeToStore(ctx, r.Store, timing.StoreRead, func(ctx context.Context, st store.Store) error {
			return firststart.RecordStop(ctx, st, r.launchPrefix())
		})
	}
	if err == nil {
		r.leg.end(ctx, r, &result)
	}
	r.ender.lookForHalt(ctx, result)
	if h.Last.GetFork() != "" {
		r.noticed = true
	}
	if last := r.ender.lastPost(result, err, r.last, s); last.state != "" && !errors.Is(context.Cause(ctx), errReplaced) {
		r.starting.makeWay()
		r.poster.post(last)
	}
	return result, err
}

// finish drains the job, and then completes its result with what the nodes and the store show.
func (r *runner) finish(ctx context.Context, s supervisor.Supervisor, result *Result) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	r.shrinker = newShrinker(ctx, r, result)
	defer r.shrinker.wait()
	defer cancel()
	r.starved = result.Outcome == Stopped && result.Cause == ending.Nodes
	go r.ender.endAtTerm(ctx, *result)
	if result.Outcome == Stopped {
		r.awaitFirstSave(ctx)
	}
	if r.SameNodes && result.Outcome == Stopped && !r.starved && !result.Undecided && r.leaveOnDisks(ctx, s, result) {
		return nil
	}
	if result.Outcome != Finished {
		result.Durable, err = r.drain(ctx, false)
		needless := errors.Is(err, errStill) && !result.Undecided && r.drained
		if result.Outcome == GaveUp && errcode.CodeOf(err) == errcode.Unreachable || result.Outcome == Stopped && needless {
			result.Reason += ". Nothing could be drained: " + err.Error() // which is likely why it ended
			return nil
		}
		if err != nil {
			return err
		}
		if result.Undecided {
			status, _ := r.tellingStatus(ctx) // without one, the result stands
			s.Reconsider(result, status)
		}
		if result.Outcome != Finished {
			readBack(ctx, r)
			return nil
		}
	}
	if result.Durable, err = r.drain(ctx, r.Clean); err != nil {
		return err
	}
	readBack(ctx, r)
	status, err := r.tellingStatus(ctx)
	if err != nil {
		return fmt.Errorf("it is not known whether the last checkpoint and every pin are durable: %w", err)
	}
	// A clean or a read-back may have found damage.
	if damaged := facts.NoLongerDurable(status, result.Durable.GetId()); len(damaged) > 0 {
		result.Durable = nil
		return fmt.Errorf("the store has no whole copy of %s any more; keep the nodes' disks, and run `kedge verify` with agents on them", facts.Describe(damaged...))
	}
	status = r.leg.forgive(status, result.Durable, r.emit)
	events, err := result.Confirm(status)
	for _, e := range events {
		r.emit(e)
	}
	if stranded := operator.Stranded(status, result.Durable.GetId()); err == nil && stranded != nil {
		return fmt.Errorf("the job finished, but %w", stranded)
	}
	return err
}

// holdsOnlyCopies reports whether a saved checkpoint may end with this process. Only the allocation's end or a third signal then ends it.
func (r *runner) holdsOnlyCopies() bool {
	return r.site.agents.starting() && facts.HeldBy(r.last, r.site.allocation) && facts.OnlyInMemory(r.last)
}

// goOnWithSurvivors does what `kedge recover` would for this allocation's agents, which wait for most of their nodes. That
// wait keeps a job that may still run there from being forked. This one's launch has been ended, and no other can follow but from here.
func (s *site) goOnWithSurvivors(ctx context.Context, status *pb.Status) error {
	s.emit(Event{Kind: "agents", Text: "most nodes are gone, so going on with the copies of " + facts.List(facts.NamesUp(status))})
	return reach.RecoverWithSurvivors(ctx, s.Store)
}
