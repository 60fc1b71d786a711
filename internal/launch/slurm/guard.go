package slurm

import (
	"bufio"
	"context"
	"io"
	"os"
	"regexp"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/launch/waits"
)

const lastBeat = "end"

// Guard requeues this Slurm job once the node first has gone. That takes two
// witnesses: its beats have stopped, and Slurm has taken it out of the job.
// Silence alone may be a stalled srun, or the guard's own node cut off.
// It first calls drain, since the next allocation may have other nodes.
// Nobody may be left to replace it, so a signal ends it only if Slurm is ending the allocation.
// A job that a workflow tool retries is cancelled instead.
func Guard(ctx context.Context, first string, retried bool, beats io.Reader, signals <-chan os.Signal, drain func(context.Context)) error {
	standing, leave := context.WithCancel(ctx)
	defer leave()
	done := make(chan error, 1)
	go func() {
		done <- guardFor(standing, first, beats, waits.GuardSilence, func(ctx context.Context) error {
			beforeLimit(ctx, drain)
			if job, err := askStanding(ctx); err != nil || job.requeued || job.ended { // as it may be by now
				return err
			} else if retried {
				_, err = command(ctx, "scancel", jobID())
				return err
			}
			return vacate(ctx)
		})
	}()
	for {
		select {
		case err := <-done:
			return err
		case <-signals:
		}
		job, err := askStanding(ctx)
		for ; err != nil && len(done) == 0 && rpc.Sleep(ctx, waits.RetryEvery); job, err = askStanding(ctx) {
		}
		if !job.requeued && !job.ending {
			continue
		}
		if leave(); job.requeued || !job.failed || !isDown(ctx, first) {
			return nil
		}
		// Slurm kills this step after its KillWait, so the requeue comes first.
		if !retried {
			err = requeueWith(ctx, 0, Patience{Limit: waits.StillLimit})
		}
		drain(ctx)
		return err
	}
}

// isDown reports whether Slurm has given a node up. If that still runs, Slurm kills the script there, and takes that for the job's failure.
func isDown(ctx context.Context, node string) bool {
	out, _ := Patience{Limit: waits.SlurmEvery}.output(ctx, "scontrol", "--all", "--oneliner", "show", "node", node)
	return downState.MatchString(out)
}

var downState = regexp.MustCompile(`\bState=DOWN\b`)

// beforeLimit ends work while there is still time to requeue the job.
func beforeLimit(ctx context.Context, work func(context.Context)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	limit, _ := Track(ctx) // it asks again
	go func() {
		defer cancel()
		for (limit.End().IsZero() || time.Until(limit.End()) > waits.MaxMargin) && rpc.Sleep(ctx, waits.LookEvery) {
		}
	}()
	work(ctx)
}

func guardFor(ctx context.Context, first string, beats io.Reader, silence time.Duration, vacate func(context.Context) error) error {
	ctx, released := context.WithCancel(ctx)
	defer released()
	heard := make(chan struct{}, 1)
	go func() {
		for lines := bufio.NewScanner(beats); lines.Scan(); {
			if lines.Text() == lastBeat {
				released()
			}
			select {
			case heard <- struct{}{}:
			default:
			}
		}
	}()
	// The guards take turns to ask, and the one furthest from the first node begins.
	guards := max(envInt("SLURM_STEP_NUM_TASKS"), 1)
	firstTurn, round := silence*time.Duration(max(guards-envInt("SLURM_PROCID"), 1)), silence*time.Duration(guards)
	for wait := firstTurn; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-heard:
			wait = firstTurn
		case <-time.After(wait):
			wait = round
			// A controller that does not answer, or refuses, is asked again.
			hosts, err := HostsLeft(ctx)
			switch {
			case err != nil:
			case !slices.Contains(hosts, os.Getenv("SLURMD_NODENAME")):
				return nil // Slurm gave this node up, and the job may be healthy without it
			case !slices.Contains(hosts, first) && vacate(ctx) == nil:
				return nil
			}
		}
	}
}

// vacate does what Slurm does for a job without --no-kill: it requeues the job, or ends one that may not be requeued.
func vacate(ctx context.Context) error {
	err := requeue(ctx)
	if err != nil && unrequeueable.MatchString(err.Error()) {
		_, err = command(ctx, "scancel", jobID())
	}
	return err
}
