package chaos

import (
	"os"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/affinity"
)

// coresPerNode is the size of a node that its ranks fill.
const coresPerNode = 2

// coresOf gives each node cores of its own, as far as the machine has them.
func (r *runner) coresOf(node int) (cores affinity.Cores) {
	all, err := affinity.Of(os.Getpid())
	r.must(err)
	size := coresPerNode + r.freeCores
	for i := range size {
		cores = append(cores, all[(node*size+i)%len(all)])
	}
	return cores
}

// spin binds this process to one of its node's cores, and keeps that busy for good.
func spin(rank int) error {
	all, err := affinity.Of(os.Getpid())
	if err != nil {
		return err
	}
	go func() {
		for { //nolint:staticcheck // an MPI rank that waits does the same
		}
	}()
	return affinity.Cores{all[rank%coresPerNode%len(all)]}.Confine()
}

// onFullNodes is a tour that first makes sure that the agents work on the ranks' cores, if only in their bursts.
func onFullNodes(kinds ...string) func(*runner) {
	return func(r *runner) {
		warmUp(r)
		r.awaitStatus("agents to find their nodes full", func(s *pb.Status) string {
			if s.GetTotals().GetSlowdownUs() == 0 {
				return "they have taken nothing from the ranks' cores"
			}
			return ""
		})
		tour(kinds...)(r)
	}
}
