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
func (r *rehearsal) tryStop(ctx context.Context, whole leg) error {
	if !r.unbroken.asksAdvice {
		return nil
	}
	t, err := r.take(ctx, "stopped", leg{kept: stopPatience, held: true, end: stop}, leg{kept: whole.kept - 1, held: whole.held, end: whole.end})
	r.killed = nil // the search for forgotten state would not stop there
	if errors.Is(err, errGoesOn) {
		r.Say(err.Error())
		return nil
	} else if err != nil {
		return err
	}
	c, err := r.compare(r.unbroken, t)
	if err != nil {
		return err
	}
	// A stop may leave files of its own. Where the steps only count the checkpoints, as SCR's do, it also shifts all that bears one.
	all, named := r.unbroken.checkpoints, r.namedOutputs(r.unbroken)
	counted := all[1].step == all[0].step+1
	c.differences = slices.DeleteFunc(c.differences, func(d difference) bool {
		return d.how == isExtra || counted && (d.path == "" || !matches(named, d.path))
	})
	switch {
	case len(c.differences) > 0:
		return found(BadRestart, "after a stop at step %d, %s. It agreed when it resumed from its regular checkpoints, "+
			"so they lack something that matters only between two, such as a running sum", t.from, c)
	case len(c.outputs) == 0 && (counted || len(c.checkpoints) == 0):
		r.Say(fmt.Sprintf("the job resumes from a stop at step %d, but has nothing to compare then; name its results with --compare", t.from))
	default:
		r.Say(fmt.Sprintf("a resume from a stop at step %d agrees too", t.from))
	}
	return nil
}
