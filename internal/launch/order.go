package launch

import (
	"os"
	"path/filepath"
	"slices"

	"halyard.example/kedge/internal/base/errcode"
)

// A script's sruns leave these files in the scratch directory, to say whether each rank goes to the host that is listed for it.
const listFollowed, listIgnored = "list-followed", "list-ignored"

// ranksMustStay reports whether a script's order has to yield. Only restart files move with their slots, so outputs on the
// nodes need their ranks to stay. That is safe once the script has shown that its sruns take the hosts as they are listed.
func (s *site) ranksMustStay() bool {
	return s.localOutputs.Load() && hasNote(s.scratch, listFollowed) && !hasNote(s.scratch, listIgnored)
}

func hasNote(scratch, name string) bool {
	_, err := os.Stat(filepath.Join(scratch, name))
	return err == nil
}

// noteOrder leaves the note for one srun. It refuses one that would sort a list that is out of order: the next launch's will not be.
func noteOrder(args []string, job []component, launched []string, scratch string) error {
	all := programs(args)
	if len(job) > 1 || len(all) == 1 && (rankOption(args) == 1 || all[0].number(nodeOptions...) == 1) { // one node has no order
		return nil
	}
	if _, own := placesItself(args); !own && len(all) == 1 && all[0].withinNode() == "" && len(launched) <= maxListed &&
		os.Getenv("SLURM_HOSTFILE") == filepath.Join(scratch, hostfileName) {
		return os.WriteFile(filepath.Join(scratch, listFollowed), nil, 0o600)
	}
	if err := os.WriteFile(filepath.Join(scratch, listIgnored), nil, 0o600); err != nil {
		return err
	}
	order := positions(job[0].hosts)
	if !slices.IsSortedFunc(launched, func(a, b string) int { return order[a] - order[b] }) {
		return errcode.New(errcode.Unsafe, "after a spare, this srun would start ranks beside other ranks' restart files; let the script fail, and its next launch will suit it")
	}
	return nil
}
