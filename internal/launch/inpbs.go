package launch

import (
	"context"
	"os"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/launch/pbs"
	"halyard.example/kedge/internal/launch/slurm"
)

// takeFromPBS fills in what the user has left to a PBS job. Slurm may set PBS's variables too, for old scripts.
func (c *Config) takeFromPBS(ctx context.Context, emit func(Event)) (err error) {
	if pbs.NodeFile() == "" || slurm.Inside() || c.LocalDir != "" || c.Rehearsal {
		return nil
	}
	if end, err := pbs.End(ctx); err != nil && c.Deadline.IsZero() {
		emit(Event{Kind: "halt", Text: "the PBS job's end is not known, and --deadline can give it: " + err.Error()})
	} else if c.Deadline.IsZero() || !end.IsZero() && end.Before(c.Deadline) {
		c.Deadline = end
	}
	if len(c.Hosts) > 0 {
		return nil
	}
	var hosts []string
	file, err := os.ReadFile(pbs.NodeFile())
	if err == nil {
		hosts, err = ParseHosts(string(file), "")
	}
	if err != nil {
		return errcode.New(errcode.Invalid, "PBS_NODEFILE: %w; run this in the job's script, or give --hosts", err)
	}
	lines := map[string]int{}
	for line := range strings.Lines(string(file)) {
		named, _ := ParseHosts(line, "") // an empty line names none
		for _, host := range named {
			lines[host]++
		}
	}
	for _, host := range hosts {
		c.hostRanks = append(c.hostRanks, lines[host])
	}
	if len(hosts) == 1 && c.Ensemble.Place == "" { // this machine, which needs no shell or domain
		return nil
	}
	if c.Hosts = hosts; len(c.Shell) == 0 {
		c.Shell = []string{"ssh"} // pbs_tmrsh and pbsdsh pass on no input, by whose end an agent knows to stop
	}
	return nil
}

// countAsPBS gives each host but the spares the ranks that PBS would start there, unless the user has asked for another number.
func (s *site) countAsPBS() {
	counts, sum := s.hostRanks[:max(len(s.hostRanks)-s.Spares, 0)], 0
	for _, n := range counts {
		sum += n
	}
	if sum > 0 && (s.shape.Ranks == 0 || s.shape.Ranks == sum) {
		s.shape.Ranks, s.shape.Counts = sum, counts
	}
}
