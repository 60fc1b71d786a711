package rehearse

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// Every allocation ends with the advice to stop, and so with a checkpoint at a step that has no regular one.

// stopPatience is how many checkpoints a job may take in all before it counts as ignoring that advice.
const stopPatience = 6

var errGoesOn = errors.New("the job does not stop when it is advised to, so no resume from a stop was tried")

// tryStop returns no error if a job that is stopped between two checkpoints then agrees with the unbroken run.
// The first advice after a checkpoint may be in that checkpoint's own step. Of two in a row, one lies between checkpoints, unless all have one.
func (r *rehearsal) tryStop(ctx context.Context, whole leg) error {
	if !r.unbroken.asksAdvice {
		return nil
	}
	r.stopUnproven = true
	t, err := r.stopAt(ctx, "stopped", whole, 2)
	if errors.Is(err, errGoesOn) {
		r.Say(err.Error())
		return nil
	} else if errors.Is(err, errOnlyStepZero) {
		r.Say("the job saves nothing when it is advised to stop, and had only step 0 then, so no resume from a stop was tried")
		return nil
	} else if err != nil || !r.unbroken.saved(t.from) {
		return err
	}
	if _, err = r.stopAt(ctx, "stopped-2", whole, 3); errors.Is(err, errGoesOn) {
		return nil // it does not ask so often
	}
	return err
}

// saved reports whether the take has a checkpoint of a step.
func (t *take) saved(step int64) bool {
	return slices.ContainsFunc(t.checkpoints, func(k checkpoint) bool { return k.step == step })
}

// stopAt stops the job at one of the calls for advice that follow its first checkpoint, and judges its resume.
func (r *rehearsal) stopAt(ctx context.Context, name string, whole leg, advice int) (*take, error) {
	stopped := leg{kept: stopPatience, held: true, end: stop, env: []string{fmt.Sprint("KEDGE_REHEARSAL_STOP_AT=", advice)}}
	t, err := r.take(ctx, name, stopped, leg{kept: whole.kept - 1, held: whole.held, end: whole.end})
	r.killed = nil // the search for forgotten state would not stop there
	if err != nil {
		return nil, err
	}
	c, err := r.compare(r.unbroken, t)
	if err != nil {
		return nil, err
	}
	shifted, err := r.mayShift(ctx, name, c, t, advice)
	if err != nil {
		return nil, err
	}
	switch c = r.apartFromStop(c, t, shifted); {
	case len(c.differences) > 0:
		return nil, found(BadRestart, "after a stop at step %d, %s. It agreed when it resumed from its regular checkpoints, so they lack something that matters only between two, "+
			"such as a running sum. Leave out what a stop itself changes, such as a count of checkpoints, with --ignore", t.from, c)
	case len(c.outputs) == 0 && len(c.checkpoints) == 0:
		r.Say(fmt.Sprintf("the job resumes from a stop at step %d, but has nothing to compare then; name its results with --compare, and let it finish", t.from))
	default:
		r.stopUnproven = false
		r.Say(fmt.Sprintf("a resume from a stop at step %d agrees too", t.from))
	}
	return t, nil
}

// mayShift reports whether the stop may have shifted all later checkpoints, and all that tells of them.
// It does if the job counts from its last one, or if its steps only count them, as SCR's do.
func (r *rehearsal) mayShift(ctx context.Context, name string, c comparison, t *take, advice int) (bool, error) {
	all := r.unbroken.checkpoints
	switch {
	case len(t.checkpoints) == 0 || !r.unbroken.saved(t.checkpoints[0].step):
		return true, nil
	case all[1].step != all[0].step+1 || t.stepRepeats:
		return false, nil
	case all[0].bySCR:
		return true, nil
	case t.from == all[0].step+int64(advice) && !t.stopped && !r.unbroken.stopped && t.end() == r.unbroken.end():
		return false, nil // each call for advice had a step, and the stop has added none
	case len(c.differences) == 0 && len(c.checkpoints) > 0:
		return false, nil
	}
	// A rehearsal advises a checkpoint at every call, so a job's own steps come in a row too. Only those leave a gap where it advises none.
	trial, err := r.take(ctx, name+"-unadvised", leg{kept: 2, held: true, unadvised: true})
	if err != nil {
		return false, err
	}
	return len(trial.checkpoints) < 2 || trial.checkpoints[1].step <= trial.checkpoints[0].step+1, nil
}

// renumbered returns the series of the files that a take wrote and the unbroken run did not.
func (r *rehearsal) renumbered(t *take) map[string]bool {
	names := map[string]bool{}
	for _, path := range t.written {
		if _, both := r.unbroken.changed[path]; !both {
			names[seriesOf(path)] = true
		}
	}
	return names
}

// apartFromStop takes out of a comparison what the stop itself has changed. It may leave files of its own, and move the last checkpoint.
func (r *rehearsal) apartFromStop(c comparison, t *take, shifted bool) comparison {
	// Runs that are cut short at other steps are alike only in the files to which they append.
	uneven := (t.stopped || r.unbroken.stopped) && t.end() != r.unbroken.end()
	named, renumbered := r.namedOutputs(r.unbroken), r.renumbered(t)
	changed := func(path string) bool {
		return shifted && !matches(named, path) || uneven && !slices.Contains(r.unbroken.protected, path)
	}
	c.differences = slices.DeleteFunc(c.differences, func(d difference) bool {
		if d.path == "" {
			return shifted || d.at == ""
		}
		// A file that comes with each checkpoint has another number after a shift.
		_, written := t.changed[d.path]
		moved := shifted && !written && renumbered[seriesOf(d.path)]
		return d.how == isExtra || moved || changed(d.path)
	})
	if c.outputs = slices.DeleteFunc(c.outputs, changed); shifted {
		c.checkpoints = nil
	}
	return c
}
