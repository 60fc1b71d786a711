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

// identifyJob asks Slurm which job this is. Slurm sets the variables of an array's task, and the count
// of restarts, only for a job that has them. Any other keeps those of the job that submitted it.
func identifyJob(ctx context.Context) error {
	id := os.Getenv("SLURM_JOB_ID")
	out, err := command(ctx, "squeue", "--noheader", "--Format=JobID: ,ArrayTaskID: ,RestartCnt:", "--jobs="+id)
	if err != nil {
		return err
	}
	// The plain ID of an array's last task names the whole array.
	name := id
	if task := os.Getenv("SLURM_ARRAY_TASK_ID"); task != "" {
		name = os.Getenv("SLURM_ARRAY_JOB_ID") + "_" + task
	}
	for line := range strings.Lines(out) {
		job := strings.Fields(line)
		if len(job) != 3 || job[0] != id {
			continue
		}
		if job[1] == "N/A" {
			name = id
		}
		// The count names the allocation and its runs, so the next must have another.
		if job[2] == "0" && os.Getenv("SLURM_RESTART_COUNT") != "" {
			err = os.Setenv("SLURM_RESTART_COUNT", "0")
		}
	}
	return errors.Join(err, os.Setenv(jobVariable, name))
}

// Turn names this Slurm job for its start notes.
func (a *Allocation) Turn() firststart.Turn {
	if a == nil {
		return firststart.Turn{}
	}
	return a.turn
}

// A requeue gives a job a new time of submission, once its last run has ended.
func askTurn(ctx context.Context, watched bool) (t firststart.Turn, err error) {
	if t.Job = jobID(); !watched || envInt("SLURM_RESTART_COUNT") == 0 {
		return t, nil
	}
	out, err := command(ctx, "squeue", "--noheader", "--format=%V %S", "--jobs="+t.Job)
	first, _, _ := strings.Cut(out, "\n") // of the components
	var requeued, started int64
	if _, unlisted := fmt.Sscan(first, &requeued, &started); unlisted == nil {
		t.Requeued, t.Started = time.Unix(requeued+1, 0), time.Unix(started, 0) // Slurm drops the fractions
	}
	return t, err
}
