package launch

import (
	"cmp"
	"context"
	"strings"
	"time"

	"halyard.example/kedge/internal/format/pb"
)

// An srun fails while Slurm's controller is away, and then until the nodes have reported to it again. To tell
// that from a crash, the supervisor probes with an empty step on the same nodes. It relaunches once one has run.

// probe is what is known of whether Slurm can start the job's steps.
type probe struct {
	pending  bool
	answered time.Time // zero: not since the last launch
	failure  string
}

func (s *supervisor) hearProbe() {
	if s.probed != nil && s.phase == running { // a lost node has overtaken it
		s.probe = probe{}
	} else if s.probed != nil {
		s.probe = probe{answered: s.now, failure: s.probed.failure}
	}
}

// askProbe needs every slot's node to be up.
func (s *supervisor) askProbe() {
	if s.probe.pending || s.now.Sub(s.probe.answered) < retryEvery {
		return
	}
	s.probe.pending = true
	nodes := byName(s.status)
	for _, name := range s.layout.slots {
		s.out.probe = append(s.out.probe, nodes[name].Hello)
	}
}

// tryStep runs an empty step on nodes.
func (s *site) tryStep(ctx context.Context, nodes []*pb.Hello) *exit {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	for _, group := range s.watcherGroups(nodes) {
		hosts := hostsOf(group)
		cmd := s.ownSrun(ctx, "kedge-probe", hosts, "--nodelist="+strings.Join(hosts, ","), "true")
		cmd.Dir, cmd.WaitDelay = "/", termGrace // the job may have removed this process's directory
		if out, err := cmd.CombinedOutput(); err != nil {
			return &exit{failure: cmp.Or(strings.Join(strings.Fields(string(out)), " "), err.Error())}
		}
	}
	return &exit{}
}

func hostsOf(nodes []*pb.Hello) (hosts []string) {
	for _, node := range nodes {
		hosts = append(hosts, node.Host)
	}
	return hosts
}
