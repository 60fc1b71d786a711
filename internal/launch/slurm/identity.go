package slurm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"halyard.example/kedge/internal/launch/firststart"
)

// jobVariable passes what identifyJob has found on to the guards.
const jobVariable = "KEDGE_SLURM_JOB"

// jobID names this job alone.
func jobID() string { return cmp.Or(os.Getenv(jobVariable), os.Getenv("SLURM_JOB_ID")) }

// Self is this job, as Slurm has described it at the start.
type Self struct {
	first   standing
	opened  bool // as an allocation
	unguard func()
}

// Unguard releases the job's guards. They outlast its agents, since the requeue comes after those have ended.
func (s *Self) Unguard() {
	if s != nil && s.unguard != nil {
		s.unguard()
		s.unguard = nil
	}
}

// Identify asks Slurm which job this is. Slurm sets the variables of an array's task, and the count
// of restarts, only for a job that has them. Any other keeps those of the job that submitted it.
func Identify(ctx context.Context, p Patience) (*Self, error) {
	if _, err := ThisJob(); err != nil { // which no wait would mend
		return nil, err
	}
	id := os.Getenv("SLURM_JOB_ID")
	listing, err := p.output(ctx, "scontrol", "--local", "show", "job", id)
	if err != nil {
		return nil, err
	}
	job, _ := standingIn(listing, id) // it is read again below
	// The plain ID of an array's last task names the whole array.
	name := id
	if task := os.Getenv("SLURM_ARRAY_TASK_ID"); task != "" && (job.inArray || !job.listed) {
		name = os.Getenv("SLURM_ARRAY_JOB_ID") + "_" + task
	}
	// The count names the allocation and its runs, so the next must have another.
	if job.listed && job.restarts == 0 && os.Getenv("SLURM_RESTART_COUNT") != "" {
		err = os.Setenv("SLURM_RESTART_COUNT", "0")
	}
	job, unread := standingIn(listing, id)
	return &Self{first: job}, errors.Join(err, unread, os.Setenv(jobVariable, name))
}

// IsRequeued reports whether the job has had an allocation before this one.
func (s *Self) IsRequeued() bool { return s != nil && s.first.restarts > 0 }

// Paused returns for how long it was kept from starting since then. A requeue gives a job a new time of submission.
func (s *Self) Paused() time.Duration {
	if !s.IsRequeued() {
		return 0
	}
	return time.Duration(s.first.eligibleAt-s.first.submittedAt) * time.Second
}

// Turn names this Slurm job for its start notes.
func (a *Allocation) Turn() firststart.Turn {
	if a == nil {
		return firststart.Turn{}
	}
	return a.turn
}

// A requeue gives a job a new time of submission, once its last run has ended.
func askTurn(ctx context.Context, p Patience, watched bool) (t firststart.Turn, err error) {
	if t.Job = jobID(); !watched || envInt("SLURM_RESTART_COUNT") == 0 {
		return t, nil
	}
	out, err := p.output(ctx, "squeue", "--local", "--noheader", "--format=%V %S", "--jobs="+t.Job)
	first, _, _ := strings.Cut(out, "\n") // of the components
	var requeued, started int64
	if _, unlisted := fmt.Sscan(first, &requeued, &started); unlisted == nil {
		t.Requeued, t.Started = time.Unix(requeued+1, 0), time.Unix(started, 0) // Slurm drops the fractions
	}
	return t, err
}
