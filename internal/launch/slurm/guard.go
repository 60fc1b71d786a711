package slurm

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/launch/ending"
	"halyard.example/kedge/internal/launch/waits"
)

const lastBeat = "end"

// missedBeats is the silence that shows a `kedge run` to be lost, once Slurm is ending its job. One that lives goes on beating until it is killed.
const missedBeats = 3 * waits.BeatEvery

// Loss is what a guard knows of a `kedge run` that has gone with no last beat.
type Loss struct {
	Standing ending.Standing
	Idle     bool          // Slurm would keep the allocation, with nothing in it
	NodeGone bool          // Slurm is known to have given the first node up
	Killed   bool          // its script has ended by a signal
	Paused   time.Duration // as in ending.Facts
}

// Duties are what a guard does in its place.
type Duties struct {
	Drain  func(context.Context)
	Settle func(context.Context, Loss) (drain bool, err error)
}

// Guard watches over the `kedge run` on the node first. Its loss takes two witnesses: its beats have stopped, and Slurm has either taken
// that node out of the job or is ending the job. Silence alone may be a stalled srun, or the guard's own node cut off.
// Nobody may be left to replace a guard, so a signal ends it only if Slurm is ending the allocation.
func Guard(ctx context.Context, first string, beats io.Reader, signals <-chan os.Signal, duties Duties) error {
	ctx, released := context.WithCancel(ctx)
	defer released()
	p := listen(beats, released)
	standing, leave := context.WithCancel(ctx)
	defer leave()
	done := make(chan struct{}, 1)
	var settling atomic.Bool
	go func() {
		defer func() { done <- struct{}{} }()
		guardFor(standing, first, p, waits.GuardSilence, func(ctx context.Context) error {
			beforeLimit(ctx, duties.Drain) // first, since the next allocation may have other nodes
			rpc.Sleep(ctx, ownTurn(waits.LookEvery))
			job, err := askStanding(ctx)
			if err != nil || job.requeued {
				return err
			} else if job.ending {
				<-ctx.Done() // its signal is on the way
				return nil
			}
			settling.Store(true)
			defer settling.Store(false)
			_, err = duties.Settle(ctx, Loss{Standing: ending.Running, Idle: true, NodeGone: true})
			return err
		})
	}()
	for {
		select {
		case <-done:
			return nil
		case <-signals:
		}
		for settling.Load() && rpc.Sleep(ctx, waits.PollEvery) { // this guard may have caused the signal
		}
		job, err := askStanding(ctx)
		for ; err != nil && len(done) == 0 && rpc.Sleep(ctx, waits.RetryEvery); job, err = askStanding(ctx) {
		}
		if job.requeued || job.ending {
			leave()
			return guardTheEnd(ctx, first, p, job, duties)
		} else if err == nil && !slices.Contains(job.hosts, os.Getenv("SLURMD_NODENAME")) {
			return nil // the job has given this node back, and Slurm kills its steps there until all have gone
		}
	}
}

// guardTheEnd has only Slurm's KillWait, so the requeue comes before the drain.
func guardTheEnd(ctx context.Context, first string, p *pulse, job standing, duties Duties) error {
	word := job.word(0)
	if word == ending.Cancelled || word == ending.Requeued || !p.awaitSilence(ctx) {
		return nil
	}
	gone := word == ending.NodeFailed || isDown(ctx, first)
	if !rpc.Sleep(ctx, ownTurn(waits.LookEvery)) || ownTurn(1) > 0 && WasRequeued(ctx) {
		return nil
	}
	drain, err := duties.Settle(ctx, Loss{Standing: word, NodeGone: gone, Killed: job.killed, Paused: (&Self{first: job}).Paused()})
	if drain {
		duties.Drain(ctx)
	}
	return err
}

// ownTurn spaces the guards of a step, so that each sees what the one before has done. The one furthest from the first node begins.
func ownTurn(apart time.Duration) time.Duration {
	return apart * time.Duration(max(envInt("SLURM_STEP_NUM_TASKS")-envInt("SLURM_PROCID")-1, 0))
}

// isDown reports whether Slurm says that it has given a node up. If that still runs, Slurm kills the script there. A site may hide its nodes.
func isDown(ctx context.Context, node string) bool {
	ctx, cancel := context.WithTimeout(ctx, waits.AskTimeout)
	defer cancel()
	out, _ := command(ctx, "scontrol", "--all", "--oneliner", "show", "node", node)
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

// pulse is a guard's end of the beats.
type pulse struct {
	heard chan struct{}
	ended chan struct{}
	last  atomic.Pointer[time.Time]
}

// listen calls released at the last beat.
func listen(beats io.Reader, released func()) *pulse {
	p := &pulse{heard: make(chan struct{}, 1), ended: make(chan struct{})}
	p.last.Store(new(time.Now()))
	go func() {
		defer close(p.ended)
		for lines := bufio.NewScanner(beats); lines.Scan(); {
			if p.last.Store(new(time.Now())); lines.Text() == lastBeat {
				released()
			}
			select {
			case p.heard <- struct{}{}:
			default:
			}
		}
	}()
	return p
}

// awaitSilence reports whether the beats have stopped before ctx has ended.
func (p *pulse) awaitSilence(ctx context.Context) bool {
	for time.Since(*p.last.Load()) < missedBeats {
		select {
		case <-p.ended:
			return ctx.Err() == nil
		case <-ctx.Done():
			return false
		case <-time.After(waits.PollEvery):
		}
	}
	return ctx.Err() == nil
}

// guardFor calls vacate once Slurm has taken the silent node first out of the job, until that has worked.
func guardFor(ctx context.Context, first string, p *pulse, silence time.Duration, vacate func(context.Context) error) {
	firstTurn, round := silence+ownTurn(silence), silence*time.Duration(max(envInt("SLURM_STEP_NUM_TASKS"), 1))
	for wait := firstTurn; ; {
		select {
		case <-ctx.Done():
			return
		case <-p.heard:
			wait = firstTurn
		case <-time.After(wait):
			wait = round
			// A controller that does not answer, or refuses, is asked again.
			job, err := askStanding(ctx)
			switch {
			case err != nil, job.ending: // Slurm then lists only the nodes that have yet to clean up
			case !slices.Contains(job.hosts, os.Getenv("SLURMD_NODENAME")):
				return // Slurm gave this node up, and the job may be healthy without it
			case !slices.Contains(job.hosts, first) && vacate(ctx) == nil:
				return
			}
		}
	}
}

// ErrUnrequeueable says that Slurm does not let this job be requeued.
var ErrUnrequeueable = errors.New("the Slurm job may not be requeued")

// RequeueAfter is how a guard requeues its job, which is not to start before a pause.
func RequeueAfter(ctx context.Context, pause time.Duration) error {
	err := requeueWith(ctx, 0, Patience{Limit: waits.StillLimit}, pause)
	if err == nil {
		Postpone(ctx, pause)
	} else if unrequeueable.MatchString(err.Error()) {
		return errors.Join(ErrUnrequeueable, err)
	}
	return err
}

// Vacate ends a job that has lost its script.
func Vacate(ctx context.Context) error {
	_, err := command(ctx, "scancel", jobID())
	return err
}

// AllocationName is that of the allocation in which this process runs.
func AllocationName() string { return allocationName() }
