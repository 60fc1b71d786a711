package slurm

import (
	"context"
	"os/exec"
	"slices"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/launch/mpi"
)

// Prefixed returns srun's arguments with prefix before each of the job's programs. Kedge's own steps stay as they are.
func Prefixed(args, prefix []string) ([]string, error) {
	if len(args) > 0 && strings.HasPrefix(args[0], "--job-name=kedge-") {
		return args, nil
	}
	all := mpi.Srun.Programs(args)
	for i, p := range all {
		if len(p.Command) == 0 || slices.Contains(p.Options, "--multi-prog") {
			return nil, errcode.New(errcode.Invalid, "cannot find the program among the arguments of srun, %q", args)
		}
		all[i].Command = slices.Concat(prefix, p.Command)
	}
	return mpi.Arguments(all), nil
}

// OnFirstNode prepares argv to run on the first node of this Slurm job, which has rank 0.
func OnFirstNode(ctx context.Context, argv ...string) (*exec.Cmd, error) {
	job, err := ThisJob()
	if err != nil {
		return nil, err
	}
	return job.OwnSrun(ctx, "kedge-rehearsal", job[0].hosts[:1], argv...), nil
}
