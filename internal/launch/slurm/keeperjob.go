package slurm

import (
	"context"
	"fmt"
	"math"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kballard/go-shellquote"

	"halyard.example/kedge/internal/launch/waits"
)

// KeeperJob is a small job for the end of this one. It does not run the user's script, which is written for the model's nodes.
type KeeperJob struct {
	Nodes   int
	Lasting time.Duration
	Options []string // of sbatch, which override all others
	Command string   // for sh
}

// sharedOptions are those of this job's that say who pays, and where a job may run and log.
var sharedOptions = regexp.MustCompile(`^--(account|partition|qos|reservation|wckey|constraint|network|comment|chdir|output|error|mem)=`)

// shapeVariables match those that would give the small job this one's shape, or its warning of the time limit.
var shapeVariables = regexp.MustCompile(`^(SLURM_(NTASKS|NPROCS|CPUS_PER|THREADS_PER|MEM_PER|GPUS|DISTRIBUTION|HOSTFILE)|SRUN_|SBATCH_(SIGNAL|ARRAY|GPUS|GRES|MEM_PER_[CG]PU))`)

// SubmitKeepers puts the small job in the queue, and returns its ID. It has this process's variables and directory, as the agents here do.
func (c *Chain) SubmitKeepers(ctx context.Context, p Patience, job KeeperJob) (id string, err error) {
	if c.own.Request.Options == nil {
		if err := c.own.Request.askOptions(ctx, p, c.script, c.self.first.exclusive); err != nil {
			return "", err
		}
	}
	env := slices.DeleteFunc(successorEnv(os.Environ()), shapeVariables.MatchString)
	dir, err := os.Getwd() // which the script may have changed to. --chdir would move the log too.
	if err != nil {
		return "", err
	}
	args := append(c.own.Request.forKeepers(job, os.Getenv("SLURM_JOB_NAME")), "--wrap="+shellquote.Join("cd", dir)+"; exec "+job.Command)
	err = p.insist(ctx, func(ctx context.Context) error {
		out, err := commandIn(context.WithoutCancel(ctx), submitDir(), env, "sbatch", args...) // one that was cut short might leave a job of which nobody knows
		if err != nil && !unreached.MatchString(err.Error()) {
			return final{err}
		}
		id, _, _ = strings.Cut(strings.TrimSpace(out), ";")
		return err
	})
	return id, err
}

// forKeepers asks for whole nodes, since keepers use all of their cores. Such a job has nothing to keep once it has ended, so it is never requeued.
func (r request) forKeepers(job KeeperJob, name string) []string {
	args := slices.DeleteFunc(slices.Clone(r.Options), func(option string) bool { return !sharedOptions.MatchString(option) })
	if r.Exclude != "" {
		args = append(args, "--exclude="+r.Exclude)
	}
	own := []string{"--parsable", "--job-name=" + name + "-keepers", fmt.Sprint("--nodes=", job.Nodes), "--ntasks-per-node=1", "--exclusive",
		fmt.Sprint("--time=", int(math.Ceil(job.Lasting.Minutes()))), "--export=ALL", "--open-mode=append", "--no-kill", "--no-requeue"}
	return slices.Concat(args, own, job.Options)
}

// FirstStart returns when the first of some jobs has started or is expected to, or zero if Slurm cannot say. One allocation does not count.
func FirstStart(ctx context.Context, ids []string, except string) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, waits.SlurmEvery)
	defer cancel()
	// squeue fails if it has forgotten the only job that it is asked for.
	ids = slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return id == "" })
	out, err := command(ctx, "squeue", "--local", "--noheader", "--states=PENDING,CONFIGURING,RUNNING", "--Format=JobID: ,RestartCnt: ,StartTime:",
		"--jobs="+strings.Join(append(ids, os.Getenv("SLURM_JOB_ID")), ","))
	return firstStartIn(out, ids, except), err
}

func firstStartIn(listing string, ids []string, except string) (first time.Time) {
	exceptID, exceptRestarts := splitName(except)
	for line := range strings.Lines(listing) {
		job := strings.Fields(line)
		if len(job) != 3 || !slices.Contains(ids, job[0]) || unixOf(job[2]) <= 0 {
			continue
		} else if job[0] == exceptID && job[1] == strconv.Itoa(exceptRestarts) {
			continue
		}
		if start := time.Unix(unixOf(job[2]), 0); first.IsZero() || start.Before(first) {
			first = start
		}
	}
	return first
}
