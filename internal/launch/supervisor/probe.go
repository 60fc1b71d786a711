package supervisor

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/waits"
)

// An srun fails while Slurm's controller is away, and then until the nodes have reported to it again. To tell
// that from a crash, the supervisor probes with an empty step on the same nodes. It relaunches once one has run.

// probe is what is known of whether Slurm can start the job's steps.
type probe struct {
	pending  bool
	answered time.Time // zero: not since the last launch
	failure  string
	nodes    []string // of the last that was asked for
}

func (s *supervisor) hearProbe() {
	if s.Probed != nil && s.phase == running { // a lost node has overtaken it
		s.probe = probe{}
	} else if s.Probed != nil {
		s.probe = probe{answered: s.Now, failure: s.Probed.Failure, nodes: s.probe.nodes}
		s.court.hearProbe(s.probe.nodes, s.probe.failure)
	}
}

// askProbe needs every slot's node to be up.
func (s *supervisor) askProbe() {
	if s.probe.pending || s.Now.Sub(s.probe.answered) < waits.RetryEvery {
		return
	}
	s.probe.pending, s.probe.nodes = true, slices.Clone(s.layout.slots)
	nodes := facts.ByName(s.Status)
	for _, name := range s.layout.slots {
		s.out.Probe = append(s.out.Probe, nodes[name].Hello)
	}
}
