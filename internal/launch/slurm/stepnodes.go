package slurm

import (
	"slices"

	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/launch/mpi"
)

// stepNodesEnv returns the variables for an srun with one program, whose ranks are on hosts.
//
// To fetch a rank's address on demand, Slurm's PMIx takes the number of its node within
// the step, and looks that up in the list of the whole job. Past a node that the step
// leaves out, as a dead one, it asks the wrong node and MPI hangs. So the step is told
// that its nodes are the job's. srun does the same by itself for several programs.
func stepNodesEnv(job Job, hosts []string) []string {
	if len(job) > 1 {
		return nil
	}
	used := topology.Positions(mpi.Nodes(hosts))
	nodes := slices.DeleteFunc(slices.Clone(job[0].hosts), func(host string) bool { _, ok := used[host]; return !ok })
	return []string{"SLURM_JOB_NODELIST=" + topology.Fold(nodes)}
}
