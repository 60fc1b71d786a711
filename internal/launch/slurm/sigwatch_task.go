package slurm

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"halyard.example/kedge/internal/launch/mpi"
)

// With these, srun's command is not simply a program among the node's files. A rehearsal has a guard of its own in that place.
// A prolog or epilog would see the step's name as the job's.
var (
	noSigwatchOptions   = []string{"--multi-prog", "--bcast", "--container", "--container-id", "--pty", "--prolog", "--epilog", "--task-prolog", "--task-epilog"}
	noSigwatchVariables = []string{"SLURM_SRUN_MULTI", "SLURM_BCAST", "SLURM_CONTAINER", "PYXIS_CONTAINER_IMAGE", "PYXIS_CONTAINER_NAME", "KEDGE_REHEARSAL_STORE",
		"SLURM_PROLOG", "SLURM_EPILOG", "SLURM_TASK_PROLOG", "SLURM_TASK_EPILOG"}
)

// WithSigwatch returns srun's arguments with `kedge sigwatch` before each program, if that can run there. A site's own option may choose a container.
func WithSigwatch(args []string, kedge string) []string {
	all := mpi.Srun.Programs(args)
	var whole mpi.Program
	for _, p := range all {
		if whole.Options = append(whole.Options, p.Options...); len(p.Command) == 0 || needsSrunsPath(whole, p.Command[0]) {
			return args
		}
	}
	if slices.ContainsFunc(whole.Options, barsSigwatch) || slices.ContainsFunc(noSigwatchVariables, func(name string) bool { return os.Getenv(name) != "" }) {
		return args
	}
	// A step has its program's name. --job-name keeps that, but is also what a log's %x and SLURM_JOB_NAME give. `kedge sigwatch` sets that back.
	named, _ := whole.Cut("--job-name", "-J")
	logs := strings.Join(whole.Options, " ")
	for _, name := range logVariables {
		logs += os.Getenv(name)
	}
	rename := named == "" && !strings.Contains(logs, "%x") && siteHasNoPrologs()
	for i, p := range all {
		jobName := ""
		if rename {
			jobName, all[i].Options = os.Getenv("SLURM_JOB_NAME"), append([]string{"--job-name=" + filepath.Base(p.Command[0])}, p.Options...)
		}
		all[i].Command = append([]string{kedge, "sigwatch", jobName}, p.Command...)
	}
	return mpi.Arguments(all)
}

// siteHasNoPrologs reports whether Slurm is known to run no script of the site's with a step's variables.
func siteHasNoPrologs() bool {
	s := siteSettings()
	return s != nil && s["taskprolog"]+s["taskepilog"]+s["srunprolog"]+s["srunepilog"] == ""
}

// needsSrunsPath reports whether a task may lack the PATH to find a program. At some sites, srun finds it first.
func needsSrunsPath(options mpi.Program, program string) bool {
	list, _ := options.Cut("--export")
	exported := strings.Split(strings.ToUpper(cmp.Or(list, exportDefault(os.Environ()), "ALL")), ",")
	return !strings.Contains(program, "/") && !slices.Contains(exported, "ALL")
}

func barsSigwatch(option string) bool {
	name, _, _ := strings.Cut(option, "=")
	return slices.Contains(noSigwatchOptions, name) || mpi.IsUnknownToSrun(name)
}
