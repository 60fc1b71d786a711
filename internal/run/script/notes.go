package script

import (
	"errors"
	"os"
	"path/filepath"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/launch/mpi"
	"halyard.example/kedge/internal/launch/slurm"
)

// StepStarted is left in the scratch directory by the first Step that is no helper.
const StepStarted = "step-started"

// A script's steps leave these files in the scratch directory, to say whether each rank goes to the host that is listed for it.
const ListFollowed, ListIgnored = "list-followed", "list-ignored"

// StepRefused is left there by one that could not be allowed to run.
const StepRefused = "step-refused"

// A launcher with too many ranks to list leaves these files in the scratch directory.
const DealtInBlocks, DealtUnevenly = "dealt-in-blocks", "dealt-unevenly"

func HasNote(scratch, name string) bool {
	_, err := os.Stat(filepath.Join(scratch, name))
	return err == nil
}

func NoteDealing(scratch string, d mpi.Dealing) error {
	if d == mpi.ByList {
		return nil
	}
	if err := os.WriteFile(filepath.Join(scratch, DealtInBlocks), nil, 0o600); err != nil || d == mpi.EvenBlocks {
		return err
	}
	return os.WriteFile(filepath.Join(scratch, DealtUnevenly), nil, 0o600)
}

// KeepOrder leaves the note for one step, and returns its arguments. One that would sort a list that is out of order is refused.
func KeepOrder(l mpi.Launcher, args []string, job slurm.Job, launched []string, scratch string) ([]string, error) {
	args, order := job.FollowList(l, args, launched)
	switch order {
	case slurm.NoOrder:
		return args, nil
	case slurm.Listed:
		return args, os.WriteFile(filepath.Join(scratch, ListFollowed), nil, 0o600)
	}
	if err := os.WriteFile(filepath.Join(scratch, ListIgnored), nil, 0o600); err != nil || order == slurm.SortedAlike {
		return args, err
	}
	return nil, errors.Join(ErrOutOfOrder, os.WriteFile(filepath.Join(scratch, StepRefused), nil, 0o600))
}

var ErrOutOfOrder = errcode.New(errcode.Unsafe, "after a spare, an srun or mpirun of the script could have started ranks beside other ranks' files, "+
	"and was refused; use an srun with one program or an mpirun with no mapping, or run it after kedge run")
