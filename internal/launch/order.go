package launch

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/internal/base/errcode"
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

// stayingScript passes ranksMustStay on to the next `kedge run`, if that has the same command and allocation. It is 0 if they need not.
func (s *site) stayingScript() uint64 {
	if !s.ranksMustStay() {
		return 0
	}
	return s.scriptID()
}

func (s *site) scriptID() uint64 {
	return xxh3.HashString(fmt.Sprintf("%q %q", os.Getenv("SLURM_JOB_ID"), s.Command))
}

func hasNote(scratch, name string) bool {
	_, err := os.Stat(filepath.Join(scratch, name))
	return err == nil
}

// keepOrder leaves the note for one step, and returns its arguments. While the list is out of order, the launcher must not sort it:
// srun's distribution is left out, and a step that cannot be made to follow the list is refused.
func keepOrder(l launcher, args []string, job []component, launched []string, scratch string) ([]string, error) {
	all := l.programs(args)
	if len(job) > 1 || len(all) == 1 && (l.rankOption(args) == 1 || l == srun && all[0].number(nodeOptions...) == 1) { // one node has no order
		return args, nil
	}
	order := positions(job[0].hosts)
	sorted := slices.IsSortedFunc(launched, func(a, b string) int { return order[a] - order[b] })
	listable := l == srun && len(all) == 1 && len(launched) <= maxListed || l == mpirun || l >= openMPI && !mapsItself(args)
	if listable && !sorted && l == srun && all[0].withinNode() != "" {
		fmt.Fprintln(os.Stderr, "kedge run: --distribution is left out, so that each rank stays with its files after a spare")
		args = all[0].asListed()
	}
	if listable {
		return args, os.WriteFile(filepath.Join(scratch, listFollowed), nil, 0o600)
	}
	if err := os.WriteFile(filepath.Join(scratch, listIgnored), nil, 0o600); err != nil || sorted {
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
