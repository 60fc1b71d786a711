package outputs

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"halyard.example/kedge/internal/launch/mpi"
	"halyard.example/kedge/internal/launch/process"
)

// plainLauncher tells the ranks that their launcher prints only to a file that is no output, or to where `kedge run` does.
// They may be on other machines, so in a job with --output they refuse to print through it without this. See client/c/outputs/relay.c.
const plainLauncher = "KEDGE_PLAIN_LAUNCHER=1"

// LauncherEnv returns what to add to env, for a launcher that `kedge run` itself starts with these arguments.
func LauncherEnv(l mpi.Launcher, args, env []string) []string {
	given := valuesOf(env, realPrefix)
	isOutput := func(name string) bool {
		dir, err := os.Getwd()
		return err != nil || slices.Contains(given, pattern(name).resolved(dir))
	}
	if len(given) == 0 || l <= mpi.Script || l == mpi.Srun && slices.ContainsFunc(srunFiles(args, env), isOutput) {
		return nil
	}
	return []string{plainLauncher}
}

// StepEnv is LauncherEnv for a script's launcher, which this process is about to become.
func StepEnv(l mpi.Launcher, args []string) []string {
	if !printsPlainly(os.Stdout) || !printsPlainly(os.Stderr) {
		return nil
	}
	return LauncherEnv(l, args, os.Environ())
}

func printsPlainly(to *os.File) bool {
	info, err := to.Stat()
	if err != nil {
		return false
	}
	isSame := func(path string) bool {
		other, err := os.Stat(path)
		return err == nil && os.SameFile(info, other)
	}
	if info.Mode().IsRegular() {
		return !slices.ContainsFunc(valuesOf(os.Environ(), realPrefix), isSame)
	}
	held, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", process.Starter())) // none, outside kedge run
	return slices.ContainsFunc(append(held, os.DevNull), isSame)
}

// srunFiles returns the names to which srun is told to print.
func srunFiles(args, env []string) []string {
	names := slices.Concat(valuesOf(env, "SRUN_OUTPUT="), valuesOf(env, "SRUN_ERROR="), valuesOf(env, "SLURM_STDOUTMODE="), valuesOf(env, "SLURM_STDERRMODE="))
	for _, p := range mpi.Srun.Programs(args) {
		output, _ := p.Cut("--output", "-o")
		errors, _ := p.Cut("--error", "-e")
		names = append(names, output, errors)
	}
	return names
}

func valuesOf(env []string, prefix string) (values []string) {
	for _, variable := range env {
		if _, value, _ := strings.Cut(variable, "="); strings.HasPrefix(variable, prefix) {
			values = append(values, value)
		}
	}
	return values
}
