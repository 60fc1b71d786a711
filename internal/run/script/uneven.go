package script

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/launch/mpi"
)

// keepFilesWithRanks is for an srun whose nodes get unequal blocks of ranks. Slurm sizes those by the CPUs of a task, so a step of
// `kedge files` and one of the model, with as many ranks, must agree on that. Each leaves a note for the other.
func keepFilesWithRanks(scratch string, args []string) error {
	p := mpi.Srun.Programs(args)[0]
	own, other := "model", "files"
	if at := slices.Index(p.Command, "files"); at > 0 && filepath.Base(p.Command[at-1]) == "kedge" {
		own, other = other, own
	}
	note := func(kind string) string {
		return filepath.Join(scratch, fmt.Sprintf("cpus-of-%s-%d", kind, mpi.Srun.RankOption(args)))
	}
	cpus, _ := p.Cut("-c", "--cpus-per-task")
	cpus = cmp.Or(cpus, os.Getenv("SRUN_CPUS_PER_TASK"), os.Getenv("SLURM_CPUS_PER_TASK"), "1")
	if theirs, err := os.ReadFile(note(other)); err == nil && string(theirs) != cpus {
		return errcode.New(errcode.Unsafe, "in a job of over %d ranks, Slurm chooses by -c which nodes get more of them, so a rank could miss its files; "+
			"give the steps of `kedge files` and of the model the same -c, and not %s and %s", mpi.MaxListed, theirs, cpus)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.WriteFile(note(own), []byte(cpus), 0o600)
}
