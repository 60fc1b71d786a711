package slurm

import (
	"context"
	"errors"
	"os/exec"
	"regexp"
	"time"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/launch/waits"
)

// Patience is how Kedge waits for an answer without which the job cannot go on.
//
// A controller that is away or too busy is waited for until ctx ends. It can give the nodes to nobody else meanwhile, and it ends the
// job itself if it returns after the time limit. Any other failure is borne for Limit, unless it is known to last.
type Patience struct {
	Limit time.Duration
	Emit  func(supervisor.Event) // is told once that there is a wait; may be nil
	pause time.Duration          // the first; 0: waits.RetryEvery
}

var (
	// away matches what Slurm's commands say when they have had no answer.
	away = regexp.MustCompile(`(?i)unable to contact slurm controller|timed out|zero bytes were transmitted|connection (refused|reset|failure)|` +
		`standby mode|temporarily unavailable|rate limit|try again`)
	unknownJob = regexp.MustCompile(`(?i)invalid job id`)
	// lasting matches ESLURM_INVALID_JOB_ID, ESLURM_DISABLED, ESLURM_BATCH_ONLY, and a machine that has no slurm.conf.
	lasting = regexp.MustCompile(`(?i)invalid job id|presently disabled|only batch jobs|configuration (source|file)`)
)

// final is an error after which there is no other try.
type final struct{ error }

func (f final) Unwrap() error { return f.error }

func isLasting(err error) bool {
	return errors.As(err, new(final)) || errors.Is(err, exec.ErrNotFound) || lasting.MatchString(err.Error())
}

func isAway(err error) bool {
	return errors.Is(err, context.DeadlineExceeded) || away.MatchString(err.Error())
}

// insist tries until that has worked, or is not going to.
func (p Patience) insist(ctx context.Context, try func(context.Context) error) error {
	var refused time.Duration // for which a controller that answers has done so
	pause := p.pause
	if pause == 0 {
		pause = waits.RetryEvery
	}
	for told := false; ; told, pause = true, min(pause+pause/2, waits.SlurmEvery) {
		err := try(ctx)
		if spent := err != nil && refused >= p.Limit && !isAway(err); err == nil || isLasting(err) || spent {
			return err
		} else if !isAway(err) {
			refused += pause
		}
		if !told && p.Emit != nil && ctx.Err() == nil {
			p.Emit(supervisor.Event{Kind: "wait", Text: "waiting for Slurm: " + err.Error()})
		}
		if !rpc.Sleep(ctx, pause) {
			return err
		}
	}
}

// output insists on a command that does no harm if it is repeated.
func (p Patience) output(ctx context.Context, name string, args ...string) (out string, err error) {
	err = p.insist(ctx, func(ctx context.Context) (err error) {
		out, err = command(ctx, name, args...)
		return err
	})
	return out, err
}
