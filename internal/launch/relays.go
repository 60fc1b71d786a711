package launch

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/launch/leftovers"
	"halyard.example/kedge/internal/launch/mpi"
	"halyard.example/kedge/internal/launch/supervisor"
)

// relays finds a file of --output that a launcher or a script fills with what the ranks print. They may be on other machines, and unable to see that.
type relays struct {
	checked string // the latest run
}

// check looks once in each run, and returns the launch's failure or nil.
func (r *relays) check(s *site, h supervisor.History) *supervisor.Exit {
	if h.Run == nil || h.Run.Id == r.checked || s.launcher == mpi.None {
		return nil
	}
	r.checked = h.Run.Id
	for _, output := range s.outputs.OfFirstRank() {
		if slices.Contains(writtenBesideRanks(), output) {
			return &supervisor.Exit{Code: -1, Final: true, Failure: fmt.Sprintf("a process that is no rank writes --output %q, and rows that wait in it would be lost; "+
				"give srun, mpirun or tee a file of its own, and have the rank write the file itself", output)}
		}
	}
	return nil
}

// writtenBesideRanks lists nothing unless the job has a launcher, since only that marks which processes are ranks.
func writtenBesideRanks() (paths []string) {
	launched := false
	for _, p := range leftovers.Descendants() {
		dir := fmt.Sprint("/proc/", p.PID)
		if _, size, _ := rankenv.From(p.Getenv); size == 0 {
			name, _ := os.ReadFile(dir + "/comm")
			launched = launched || mpi.IsLauncher(strings.TrimSpace(string(name)))
			paths = append(paths, leftovers.WrittenBy(dir)...)
		}
	}
	if !launched {
		return nil
	}
	return paths
}
