package slurm

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"halyard.example/kedge/internal/launch/ending"
)

// ErrCancelled says that a person has ended the job.
var ErrCancelled = errors.New("the Slurm job was cancelled, so it is not requeued")

// requeueTries is how often a controller that answers may refuse to requeue the job.
const requeueTries = 3

// Requeue puts the job back in the queue, unless Slurm has done so. A nil allocation has not learned of its time limit.
func (a *Allocation) Requeue(ctx context.Context, p Patience, pause time.Duration) error {
	return requeueWith(ctx, a.Tracker().grantedEnd(), p, pause)
}

// requeueWith first asks how the job stands at each try, since Slurm would also requeue its next allocation, or a job that was cancelled.
func requeueWith(ctx context.Context, granted int64, p Patience, pause time.Duration) error {
	refusals := 0
	return p.insist(ctx, func(ctx context.Context) error {
		job, err := askStanding(ctx)
		if err != nil || job.requeued {
			return err
		} else if job.word(granted) == ending.Cancelled {
			return final{ErrCancelled}
		}
		if err = requeue(ctx, pause); err != nil && !isAway(err) {
			if refusals++; refusals == requeueTries {
				return final{err}
			}
		}
		return err
	})
}

// requeue sets a pause in the same process. Slurm kills a script that has no `exec` in less time than another takes to start.
func requeue(ctx context.Context, pause time.Duration) error {
	if pause <= leastDeferral {
		_, err := command(ctx, "scontrol", "requeue", jobID())
		return err
	}
	both := fmt.Sprintf("requeue %s\nupdate JobId=%[1]s %s\n", jobID(), startAfter(pause))
	_, err := commandWith(ctx, "", commandEnv(), strings.NewReader(both), "scontrol")
	return err
}

// unrequeueable matches Slurm's ESLURM_DISABLED and ESLURM_BATCH_ONLY.
var unrequeueable = regexp.MustCompile(`presently disabled|Only batch jobs`)
