package slurm

import (
	"context"
	"errors"
	"regexp"
	"strconv"
	"strings"
	"time"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/launch/waits"
)

// standing is what has become of this allocation, by Slurm's word.
type standing struct {
	requeued bool // so the job's ID now names its next allocation
	ending   bool // for any reason
	ended    bool // and not by its time limit
	failed   bool // by the death of its script
	// These are in Unix seconds, and 0 if Slurm gives none.
	preemptedAt, endsAt int64
}

// cancelled reports whether a person has ended the job. A site may have a preempted one cancelled too, at the end that it was granted.
func (s standing) cancelled(granted int64) bool {
	bySite := s.preemptedAt > 0 && granted > 0 && s.endsAt >= granted || s.preemptedAtOnce()
	return s.ended && !s.failed && !bySite
}

func (s standing) preemptedAtOnce() bool {
	return s.ending && s.preemptedAt > 0 && s.endsAt <= s.preemptedAt
}

// WasPreemptedAtOnce reports whether a preemption with no grace time is ending the job. Its signals are those of a scancel.
func WasPreemptedAtOnce(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, waits.AskTimeout)
	defer cancel()
	job, _ := askStanding(ctx) // the drain cannot wait for an answer
	return job.preemptedAtOnce()
}

// askStanding takes a job that squeue does not list for one that runs.
func askStanding(ctx context.Context) (standing, error) {
	out, err := command(ctx, "squeue", "--noheader", "--states=all", "--Format=RestartCnt: ,State: ,PreemptTime: ,EndTime: ,Reason:", "--jobs="+jobID())
	fields := strings.Fields(out) // the first component's come first
	if len(fields) < 5 {
		return standing{}, err
	}
	restarts, _ := strconv.Atoi(fields[0])
	preemptedAt, _ := strconv.ParseInt(fields[2], 10, 64) // or "N/A"
	endsAt, _ := strconv.ParseInt(fields[3], 10, 64)
	ending := fields[1] == "COMPLETING" || fields[1] == "CANCELLED"
	return standing{
		preemptedAt: preemptedAt, endsAt: endsAt,
		requeued: restarts > envInt("SLURM_RESTART_COUNT"),
		ending:   ending, ended: ending && fields[4] != "TimeLimit",
		failed: ending && scriptDied.MatchString(fields[4]),
	}, nil
}

// scriptDied matches the reasons that Slurm gives for that. Its shell may outlive its last command by a moment.
var scriptDied = regexp.MustCompile(`^(JobLaunchFailure|RaisedSignal|NonZeroExitCode)`)

// ErrCancelled says that a person has ended the job.
var ErrCancelled = errors.New("the Slurm job was cancelled, so it is not requeued")

// requeueTries is how often a controller that answers may fail to requeue the job. It may have been away in between.
const requeueTries = 3

// Requeue puts the job back in the queue, unless Slurm has done so.
func (a *Allocation) Requeue(ctx context.Context, limit time.Duration) error {
	return requeueWithin(ctx, a.limit.granted.Load(), limit, waits.RetryEvery)
}

// WasRequeued reports whether Slurm says that the job has gone on to another allocation.
func WasRequeued(ctx context.Context) bool {
	job, _ := askStanding(ctx)
	return job.requeued
}

// requeueWithin requeues the job, and waits up to limit for a controller that is away. Slurm would also
// requeue the job's next allocation, or a job that was cancelled, so each try first asks how it stands.
func requeueWithin(ctx context.Context, granted int64, limit, pause time.Duration) error {
	for began, tries := time.Now(), 0; ; rpc.Sleep(ctx, pause) {
		job, err := askStanding(ctx)
		if job.requeued {
			return nil
		} else if job.cancelled(granted) {
			return ErrCancelled
		} else if err == nil {
			tries, err = tries+1, requeue(ctx)
		}
		if err == nil || tries == requeueTries || unrequeueable.MatchString(err.Error()) || time.Since(began) > limit || ctx.Err() != nil {
			return err
		}
	}
}

func requeue(ctx context.Context) error {
	_, err := command(ctx, "scontrol", "requeue", jobID())
	return err
}

// unrequeueable matches Slurm's ESLURM_DISABLED and ESLURM_BATCH_ONLY.
var unrequeueable = regexp.MustCompile(`presently disabled|Only batch jobs`)
