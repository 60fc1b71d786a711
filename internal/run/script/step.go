// Package script runs in the commands of a job's script, such as `kedge launch`. They learn of the
// launch from their environment, and answer `kedge run` with notes in its scratch directory.
package script

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"halyard.example/kedge/internal/adapt/outputs"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/launch/mpi"
	"halyard.example/kedge/internal/launch/process"
	"halyard.example/kedge/internal/launch/slurm"
)

// Step becomes a launcher of a job's script, on the nodes of the launch that started the script.
// A helper runs beside the model, and a signal to its step says nothing of the job.
func Step(command []string, helper bool) error {
	l, args := mpi.LauncherOf(command[0]), command[1:]
	if l <= mpi.Script {
		return errcode.New(errcode.Invalid, "kedge launch cannot place the ranks of %s; put it straight before srun, mpirun or mpiexec", command[0])
	}
	path, err := exec.LookPath(command[0])
	if err != nil && !errors.Is(err, exec.ErrDot) {
		return errcode.New(errcode.Invalid, "%w", err)
	}
	if run := os.Getenv("KEDGE_RUN"); strings.HasPrefix(run, rankenv.LaunchPrefix) { // each step is a run of its own
		os.Setenv("KEDGE_RUN", run+"+s"+strings.ToLower(rand.Text()[:8]))
	}
	process.Setenv(outputs.StepEnv(l, args))
	if hostfile := os.Getenv(HostfileVariable); hostfile != "" {
		if arg, ok := l.PlacesItself(args); ok {
			return OwnHosts(arg, command[0])
		} else if args, err = prepareStep(l, args, hostfile, helper); err != nil {
			return err
		}
	}
	return fmt.Errorf("start %s: %w", path, syscall.Exec(path, slices.Concat(command[:1], args), os.Environ()))
}

// prepareStep sets a launcher's environment in this process, and returns its arguments.
func prepareStep(l mpi.Launcher, args []string, hostfile string, helper bool) ([]string, error) {
	text, err := os.ReadFile(hostfile)
	if err != nil {
		return nil, errcode.New(errcode.Invalid, "use kedge launch in the script that kedge run starts, or unset %s: %w", HostfileVariable, err)
	}
	if IsUnplaced("KEDGE_RUN=" + os.Getenv("KEDGE_RUN")) {
		os.Unsetenv("KEDGE_RUN")
	}
	launched, scratch := strings.Fields(string(text)), filepath.Dir(hostfile)
	var job slurm.Job
	if slurm.Inside() {
		if job, err = slurm.ThisJob(); err != nil {
			return nil, err
		}
		process.Setenv(slurm.StepEnv(l))
		if args, err = KeepOrder(l, args, job, launched, scratch); err != nil {
			return nil, err
		}
	}
	var dealing mpi.Dealing
	if l != mpi.Srun {
		args, err = prepareMpirun(l, args, launched, scratch, job != nil)
		dealing = l.Deals(l.RankOption(args))
	} else if job != nil {
		args, dealing, err = job.PrepareSrun(args, launched, hostfile)
	}
	if err != nil || helper {
		return args, err
	}
	if l == mpi.Srun && dealing == mpi.UnevenBlocks {
		if err := keepFilesWithRanks(scratch, args); err != nil {
			return nil, err
		}
	}
	if l == mpi.Srun && job != nil {
		kedge, err := os.Executable()
		if err != nil {
			return nil, err
		}
		args = slurm.WithSigwatch(args, kedge)
	}
	return args, errors.Join(NoteDealing(scratch, dealing), os.WriteFile(filepath.Join(scratch, StepStarted), nil, 0o600))
}

func prepareMpirun(l mpi.Launcher, args, launched []string, scratch string, inSlurm bool) ([]string, error) {
	if err := l.CheckCounts("mpirun", args); err != nil {
		return nil, err
	}
	args = l.Counted(args, len(launched))
	n := l.RankOption(args)
	if n > len(launched) {
		return nil, errcode.New(errcode.Invalid, "mpirun is told to start %d ranks, but the job has %d besides its spares'; leave out -n, or give kedge run --ranks %d", n, len(launched), n)
	}
	dir, err := os.MkdirTemp(scratch, "step-") // steps may run side by side
	if err != nil {
		return nil, err
	}
	if inSlurm && l == mpi.Mpirun {
		hydra, err := mpi.HydraEnv(args, launched[:n])
		if err != nil {
			return nil, err
		}
		process.Setenv(hydra)
	}
	return mpi.PlaceMpirun(l, args, launched[:n], nil, dir)
}

func IsUnplaced(variable string) bool {
	return strings.HasPrefix(variable, "KEDGE_RUN="+rankenv.UnplacedPrefix)
}

// HostfileVariable names the file that has each rank's host.
const HostfileVariable = "KEDGE_HOSTFILE"

// OwnHosts refuses a launcher that is told where to run.
func OwnHosts(option, launcher string) error {
	return errcode.New(errcode.Invalid, "kedge run chooses the hosts, so that spares can replace dead ones; remove %s from the arguments of %s", option, launcher)
}
