package launch

import (
	"context"
	"regexp"
	"strconv"
	"strings"
	"time"

	"halyard.example/kedge/internal/control/rpc"
)

// standing is what has become of this allocation, by Slurm's word.
type standing struct {
	requeued  bool // so the job's ID now names its next allocation
	cancelled bool // and not by its time limit
}

// askStanding takes a job that squeue does not list for one that runs.
func askStanding(ctx context.Context) (standing, error) {
	out, err := slurmCommand(ctx, "squeue", "--noheader", "--states=all", "--Format=RestartCnt: ,State: ,Reason:", "--jobs="+slurmJob())
	fields := strings.Fields(out) // the first component's come first
	if len(fields) < 3 {
		return standing{}, err
	}
	restarts, _ := strconv.Atoi(fields[0])
	return standing{
		requeued:  restarts > envInt("SLURM_RESTART_COUNT"),
		cancelled: (fields[1] == "COMPLETING" || fields[1] == "CANCELLED") && fields[2] != "TimeLimit",
	}, nil
}

// requeueTries is how often a controller that answers may fail to requeue the job. It may have been away in between.
const requeueTries = 3

// requeueWithin requeues the job, and waits up to limit for a controller that is away. Slurm would also
// requeue the job's next allocation, or a job that was cancelled, so each try first asks how it stands.
func requeueWithin(ctx context.Context, limit, pause time.Duration) error {
	for began, tries := time.Now(), 0; ; rpc.Sleep(ctx, pause) {
		job, err := askStanding(ctx)
		if job.requeued || job.cancelled {
			return nil
		} else if err == nil {
			tries, err = tries+1, requeue(ctx)
		}
		if err == nil || tries == requeueTries || unrequeueable.MatchString(err.Error()) || time.Since(began) > limit || ctx.Err() != nil {
			return err
		}
	}
}

func requeue(ctx context.Context) error {
	_, err := slurmCommand(ctx, "scontrol", "requeue", slurmJob())
	return err
}

// unrequeueable matches Slurm's ESLURM_DISABLED and ESLURM_BATCH_ONLY.
var unrequeueable = regexp.MustCompile(`presently disabled|Only batch jobs`)
