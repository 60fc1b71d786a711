package launch

import (
	"context"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
)

// Ranks returns how many ranks the launcher in a job's command is told to start, or 0.
func Ranks(command []string) int {
	l := launcherOf(&Config{Command: command})
	if l <= script {
		return 0
	}
	return l.rankOption(command[1:])
}

// Uncounted returns a job's command without its launcher's number of ranks, so that Config.Ranks can give another.
func Uncounted(command []string) ([]string, error) {
	if Ranks(command) == 0 {
		return command, nil
	}
	all := launcherOf(&Config{Command: command}).programs(command[1:])
	if len(all) > 1 {
		return nil, errcode.New(errcode.Invalid, "one number of ranks cannot be shared among %d programs", len(all))
	}
	_, bare := all[0].cut(rankOptions...)
	return slices.Concat(command[:1], bare.options, bare.command), nil
}

// Prefixed returns srun's arguments with prefix before each of the job's programs. Kedge's own steps stay as they are.
func Prefixed(args, prefix []string) ([]string, error) {
	if len(args) > 0 && strings.HasPrefix(args[0], "--job-name=kedge-") {
		return args, nil
	}
	all := srun.programs(args)
	for i, p := range all {
		if len(p.command) == 0 || slices.Contains(p.options, "--multi-prog") {
			return nil, errcode.New(errcode.Invalid, "cannot find the program among the arguments of srun, %q", args)
		}
		all[i].command = slices.Concat(prefix, p.command)
	}
	return arguments(all), nil
}

// Input returns a standard input, from its start, and what to call once its process has started. It calls failed if the input cannot be kept.
type Input func(failed func(error)) (stdin io.Reader, started func(), err error)

// Replayed gives several runs all of f, even if it is a pipe.
func Replayed(f *os.File) Input { return newInput(f).open }

// OnFirstNode prepares argv to run on the first node of this Slurm job, which has rank 0.
func OnFirstNode(ctx context.Context, argv ...string) (*exec.Cmd, error) {
	job, err := allocation()
	if err != nil {
		return nil, err
	}
	return (&site{job: job}).ownSrun(ctx, "kedge-rehearsal", job[0].hosts[:1], argv...), nil
}
