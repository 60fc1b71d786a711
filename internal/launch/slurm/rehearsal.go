package slurm

import (
	"cmp"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/launch/mpi"
)

// Slurm's daemon acts on these options of srun, and on these variables, before a task can confine itself.
var (
	unguardedOptions   = []string{"multi-prog", "task-prolog", "task-epilog", "bcast", "container"}
	unguardedVariables = []string{"SLURM_SRUN_MULTI", "SLURM_TASK_PROLOG", "SLURM_TASK_EPILOG", "SLURM_BCAST", "SLURM_CONTAINER"}
	pathOptions        = []string{"output", "error", "chdir", "job-name"}
	logVariables       = []string{"SRUN_OUTPUT", "SRUN_ERROR", "SLURM_STDOUTMODE", "SLURM_STDERRMODE"}
)

// Prefixed returns srun's arguments with prefix before each of the job's programs. It refuses
// those with which Slurm itself could write outside dir. Kedge's own steps stay as they are.
func Prefixed(args, prefix []string, dir string) ([]string, error) {
	for _, name := range unguardedVariables {
		if os.Getenv(name) != "" {
			return nil, errcode.New(errcode.Invalid, "%s would let Slurm reach your real files; unset it for the rehearsal", name)
		}
	}
	if len(args) > len(ownOptions) && slices.Equal(args[1:1+len(ownOptions)], ownOptions) {
		return args, nil
	}
	all := mpi.Srun.Programs(args)
	var sofar mpi.Program // a program's options may hold for the later ones too
	for i, p := range all {
		if len(p.Command) == 0 {
			return nil, errcode.New(errcode.Invalid, "cannot find the program among the arguments of srun, %q", args)
		}
		sofar.Options = append(sofar.Options, p.Options...)
		if err := cmp.Or(checkGuardable(p), checkLogs(p, dir), checkLogs(sofar, dir)); err != nil {
			return nil, err
		}
		all[i].Command = slices.Concat(prefix, p.Command)
	}
	return mpi.Arguments(all), nil
}

func checkGuardable(p mpi.Program) error {
	for _, arg := range p.Options {
		given, _, _ := strings.Cut(arg, "=")
		for _, name := range unguardedOptions {
			if given == "--"+name || mpi.SrunAbbreviates(arg, name) {
				return errcode.New(errcode.Invalid, "srun's --%s would let Slurm reach your real files; leave it out of the rehearsal", name)
			}
		}
		for _, name := range pathOptions {
			if mpi.SrunAbbreviates(arg, name) {
				return errcode.New(errcode.Invalid, "in a rehearsal, write srun's %s as --%s", given, name)
			}
		}
	}
	return nil
}

// filledIn matches what Slurm fills in in the name of a log, and what a glob would misread.
var filledIn = regexp.MustCompile(`%[0-9]*.|\[`)

// checkLogs refuses a log of p's tasks that lies outside dir, or that a link leads out of it.
func checkLogs(p mpi.Program, dir string) error {
	inside, err := vfs.Real(dir)
	if err != nil {
		return err
	}
	output, _ := p.Cut("--output", "-o")
	complaints, _ := p.Cut("--error", "-e")
	from, _ := p.Cut("--chdir", "-D")
	step, _ := p.Cut("--job-name", "-J")
	logs := []string{output, complaints}
	for _, name := range logVariables {
		logs = append(logs, os.Getenv(name))
	}
	for _, log := range slices.DeleteFunc(logs, func(log string) bool { return log == "" || log == os.DevNull }) {
		path := strings.NewReplacer("%x", cmp.Or(step, os.Getenv("SLURM_JOB_NAME")), `\`, "").Replace(log)
		if !filepath.IsAbs(path) {
			path = cmp.Or(from, os.Getenv("SLURM_WORKING_DIR"), os.Getenv("SLURM_REMOTE_CWD"), ".") + "/" + path
		}
		paths := []string{path}
		for pattern := filledIn.ReplaceAllString(path, "*"); strings.Contains(pattern, "*"); pattern = filepath.Dir(pattern) {
			existing, _ := filepath.Glob(pattern) // it has only stars
			paths = append(paths, existing...)
		}
		for _, path := range paths {
			if place, err := vfs.Real(path); err != nil || !strings.HasPrefix(place, inside+"/") {
				return errcode.New(errcode.Invalid, "Slurm would write the log %q among your real files; in a rehearsal, give srun a path inside the working directory", log)
			}
		}
	}
	return nil
}

// OnFirstNode prepares argv to run on the first node of this Slurm job, which has rank 0.
func OnFirstNode(ctx context.Context, argv ...string) (*exec.Cmd, error) {
	job, err := ThisJob()
	if err != nil {
		return nil, err
	}
	return job.OwnSrun(ctx, "kedge-rehearsal", job[0].hosts[:1], argv...), nil
}
