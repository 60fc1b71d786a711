package run

import (
	"context"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/launch/pbs"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/launch/waits"
)

// takeFromPBS fills in what the user has left to a PBS job. Slurm may set PBS's variables too, for old scripts.
func (c *Config) takeFromPBS(ctx context.Context, emit func(Event)) (err error) {
	if pbs.NodeFile() == "" || slurm.Inside() || c.LocalDir != "" || c.Rehearsal {
		return nil
	}
	end, unknown := pbs.End(ctx)
	if unknown != nil {
		c.pbsEnd = new(atomic.Pointer[time.Time])
		go askPBSAgain(ctx, c.pbsEnd)
	}
	if unknown != nil && c.Deadline.IsZero() {
		emit(Event{Kind: "halt", Text: "the PBS job's end is not known, and --deadline can give it: " + unknown.Error()})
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

// askPBSAgain sets the job's end once the server answers.
func askPBSAgain(ctx context.Context, end *atomic.Pointer[time.Time]) {
	for pause := waits.RetryEvery; rpc.Sleep(ctx, pause); pause = min(2*pause, waits.LimitEvery) {
		if at, err := pbs.End(ctx); err == nil {
			end.Store(&at)
			return
		}
	}
}

// allocationEnd is the scheduler's latest word.
func (r *runner) allocationEnd() time.Time {
	if r.pbsEnd != nil && r.pbsEnd.Load() != nil {
		return *r.pbsEnd.Load()
	}
	return r.site.limit.End()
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
