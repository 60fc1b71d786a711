package run

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/launch/mpi"
	"halyard.example/kedge/internal/launch/slurm"
)

// A script's steps leave these files in the scratch directory, to say whether each rank goes to the host that is listed for it.
const listFollowed, listIgnored = "list-followed", "list-ignored"

// stepRefused is left there by one that could not be allowed to run.
const stepRefused = "step-refused"

// ranksMustStay reports whether a script's order has to yield. Only restart files move with their slots, so outputs on the
// nodes need their ranks to stay. That is safe once the script has shown that its steps take the hosts as they are listed.
func (s *site) ranksMustStay() bool {
	shown := s.localOutputs.Load() && hasNote(s.scratch, listFollowed) || s.stayed != 0 && s.stayed == s.scriptID()
	return shown && !hasNote(s.scratch, listIgnored)
}

// stayingScript passes ranksMustStay on to the next `kedge run`, if that has the same outputs and allocation. It is 0 if they need not.
// Its script may be another, since keepOrder refuses a step that would sort the hosts.
func (s *site) stayingScript() uint64 {
	if !s.ranksMustStay() {
		return 0
	}
	return s.scriptID()
}

func (s *site) scriptID() uint64 {
	return xxh3.HashString(fmt.Sprintf("%q %q", os.Getenv("SLURM_JOB_ID"), s.Watch.Output))
}

func hasNote(scratch, name string) bool {
	_, err := os.Stat(filepath.Join(scratch, name))
	return err == nil
}

// keepOrder leaves the note for one step, and returns its arguments. One that would sort a list that is out of order is refused.
func keepOrder(l mpi.Launcher, args []string, job slurm.Job, launched []string, scratch string) ([]string, error) {
	args, order := job.FollowList(l, args, launched)
	switch order {
	case slurm.NoOrder:
		return args, nil
	case slurm.Listed:
		return args, os.WriteFile(filepath.Join(scratch, listFollowed), nil, 0o600)
	}
	if err := os.WriteFile(filepath.Join(scratch, listIgnored), nil, 0o600); err != nil || order == slurm.SortedAlike {
		return args, err
	}
	return nil, errors.Join(errOutOfOrder, os.WriteFile(filepath.Join(scratch, stepRefused), nil, 0o600))
}

var errOutOfOrder = errcode.New(errcode.Unsafe, "after a spare, an srun or mpirun of the script could have started ranks beside other ranks' files, "+
	"and was refused; use an srun with one program or an mpirun with no mapping, or run it after kedge run")

// takeRefusal reports, once, that a step was refused. A script may hide its status.
func (s *site) takeRefusal() bool {
	return s.scratch != "" && os.Remove(filepath.Join(s.scratch, stepRefused)) == nil
}
