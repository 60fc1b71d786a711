package launch

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/launch/topology"
)

// A script's sruns leave these files in the scratch directory, to say whether each rank goes to the host that is listed for it.
const listFollowed, listIgnored = "list-followed", "list-ignored"

// stepRefused is left there by one that could not be allowed to run.
const stepRefused = "step-refused"

// ranksMustStay reports whether a script's order has to yield. Only restart files move with their slots, so outputs on the
// nodes need their ranks to stay. That is safe once the script has shown that its sruns take the hosts as they are listed.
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

// mpiDaemon matches what an mpirun has srun start. It places the ranks itself, and may sort their hosts.
var mpiDaemon = regexp.MustCompile(`(^|/)(orted|prted|hydra_\w+_proxy)$`)

// keepOrder leaves the note for one srun, and returns its arguments. While the list is out of order, the srun must not sort it:
// a distribution is left out, and one that cannot be made to follow the list is refused.
func keepOrder(args []string, job []component, launched []string, scratch string) ([]string, error) {
	all := srun.programs(args)
	mpirun := slices.ContainsFunc(args, mpiDaemon.MatchString)
	if len(job) > 1 || !mpirun && len(all) == 1 && (srun.rankOption(args) == 1 || all[0].number(nodeOptions...) == 1) { // one node has no order
		return args, nil
	}
	order := positions(job[0].hosts)
	inOrder := func(hosts []string) bool {
		return slices.IsSortedFunc(hosts, func(a, b string) int { return order[a] - order[b] })
	}
	sorted := inOrder(launched)
	_, own := srun.placesItself(args)
	// An srun with hosts of its own goes where it says, unless Slurm would sort some that have changed places.
	if !sorted && own && !mpirun && !slices.ContainsFunc(all, func(p program) bool { return !inOrder(p.sortedAmong(launched)) }) {
		return args, nil
	}
	listable := !own && !mpirun && len(all) == 1 && len(launched) <= maxListed && hasOurList(scratch)
	if listable && !sorted && all[0].withinNode() != "" {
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
	"and was refused; use a plain srun with one program, or run it after kedge run")

// takeRefusal reports, once, that a step was refused. An mpirun hides its srun's messages, and a script may hide its status.
func (s *site) takeRefusal() bool {
	return s.scratch != "" && os.Remove(filepath.Join(s.scratch, stepRefused)) == nil
}

// sortedAmong returns those of hosts that p names, if Slurm would sort them. A list that cannot be read may name any.
func (p program) sortedAmong(hosts []string) []string {
	if how, _ := p.cut(distributionOptions...); strings.HasPrefix(cmp.Or(how, os.Getenv("SLURM_DISTRIBUTION")), "arbitrary") {
		return nil
	}
	list, _ := p.cut("-w", "--nodelist", "-F", "--nodefile")
	if text, err := os.ReadFile(list); err == nil {
		list = string(text)
	}
	named, err := topology.Expand(list)
	if err != nil || len(named) == 0 {
		return hosts
	}
	has := positions(named)
	return slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { _, ok := has[host]; return !ok })
}
