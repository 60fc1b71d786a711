package slurm

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/launch/mpi"
	"halyard.example/kedge/internal/launch/process"
)

// PrepareSrun sets the environment of a script's srun in this process, and returns its arguments. launched has each rank's host.
func (job Job) PrepareSrun(args, launched []string, hostfile string) ([]string, error) {
	if os.Setenv("SLURM_HOSTFILE", hostfile); withinNode(mpi.Program{}) == "" {
		os.Setenv("SLURM_DISTRIBUTION", "arbitrary")
	}
	args, hosts, err := placeStep(Exporting(args, os.Environ()), job, launched, filepath.Dir(hostfile))
	if len(mpi.Srun.Programs(args)) == 1 {
		process.Setenv(stepNodesEnv(job, hosts))
	}
	return args, err
}

// asListed returns p's arguments with the distribution that takes the ranks from a list of hosts.
func asListed(p mpi.Program) []string {
	_, bare := p.Cut(distributionOptions...)
	bare.Options = append([]string{"--distribution=arbitrary"}, bare.Options...)
	return mpi.Arguments([]mpi.Program{bare})
}

// placeStep places an srun that SLURM_HOSTFILE cannot. launched has each rank's host.
// It also returns the hosts of the step's ranks.
func placeStep(args []string, job Job, launched []string, scratch string) (placed, hosts []string, err error) {
	all := mpi.Srun.Programs(args)
	plain := len(all) == 1 && len(job) == 1 && all[0].Number(nodeOptions...) == 0
	reshaped := plain && hasOwnShape(all[0], job[0], launched)
	if plain && !reshaped && len(launched) <= maxListed && withinNode(all[0]) == "" {
		// srun follows the list whatever the distribution, but takes the number of tasks from it only for "arbitrary".
		how, _ := all[0].Cut(distributionOptions...)
		if cmp.Or(how, os.Getenv("SLURM_DISTRIBUTION")) != "arbitrary" {
			args = asListed(all[0])
		}
		hosts = launched[:min(len(launched), cmp.Or(mpi.Srun.RankOption(args), len(launched)))]
		return args, hosts, checkPerNode(all[0], mpi.Srun.RankOption(args), len(slices.Compact(slices.Clone(hosts))))
	}
	if n := mpi.Srun.RankOption(args); reshaped && n > len(launched) && n == job[0].tasks && len(slices.Compact(slices.Clone(launched))) < len(job[0].hosts) {
		return nil, nil, errcode.New(errcode.Invalid, "srun is told to start %d ranks, which counts the spares' as SLURM_NTASKS does; leave out -n to start the other nodes' %d", n, len(launched))
	}
	if job = slices.Clone(job); reshaped {
		job[0].perNode = 0
	}
	nodes, in, order := slices.Compact(slices.Clone(launched)), componentOf(job), topology.Positions(shapeOf(job, nil).Names)
	for i := range job {
		c := &job[i]
		c.hosts = slices.DeleteFunc(slices.Clone(nodes), func(host string) bool { return in[host] != i })
		c.tasks = len(slices.DeleteFunc(slices.Clone(launched), func(host string) bool { return in[host] != i }))
	}
	parts, err := divide(args, job, 0)
	if err != nil {
		return nil, nil, err
	}
	if reshaped { // as Slurm would, so that no rank moves if keepOrder leaves a distribution out later
		slices.SortFunc(parts[0].counts, func(a, b int) int { return b - a })
	}
	if len(parts) > 1 || inSlurmsOrder(parts[0]) { // see sortParts in the supervisor
		for _, c := range job {
			slices.SortFunc(c.hosts, func(a, b string) int { return order[a] - order[b] })
		}
	}
	shape := shapeOf(job, parts)
	for slot, n := range shape.Counts {
		hosts = append(hosts, slices.Repeat(shape.Names[slot:slot+1], n)...)
	}
	dir, err := os.MkdirTemp(scratch, "step-") // steps may run side by side
	if err != nil {
		return nil, nil, err
	}
	placed, err = placeSrun(parts, hosts, len(job), dir)
	return placed, hosts, err
}

// hasOwnShape reports whether p asks for some tasks on each node, which the list would crowd on its first nodes, or for more than that has.
// Any other srun takes the list's first lines, where release 0.3.0 may have left its ranks' files.
func hasOwnShape(p mpi.Program, job component, launched []string) bool {
	n, perNode := p.Number(mpi.RankOptions...), p.Number(perNodeOptions...) > 0
	switch {
	case n == 1, n == len(launched):
		return false
	case n == 0:
		return perNode && job.tasks == 0 // the job's number of tasks outweighs it
	}
	return perNode || n > len(launched) || n == len(job.hosts) || n == len(slices.Compact(slices.Clone(launched)))
}

// Order is how a script's step takes the launch's list of hosts.
type Order int

const (
	NoOrder         Order = iota // it makes no difference
	Listed                       // each rank goes to its line's host
	SortedAlike                  // the step may sort the list, which is in order
	SortedOtherwise              // or which is not
)

// FollowList returns arguments that make a step follow the list, if any can. While the list is out of order, srun's distribution is left out.
func (job Job) FollowList(l mpi.Launcher, args, launched []string) ([]string, Order) {
	all := l.Programs(args)
	if len(job) > 1 || len(all) == 1 && (l.RankOption(args) == 1 || l == mpi.Srun && all[0].Number(nodeOptions...) == 1) { // one node has no order
		return args, NoOrder
	}
	order := topology.Positions(job[0].hosts)
	sorted := slices.IsSortedFunc(launched, func(a, b string) int { return order[a] - order[b] })
	listable := l == mpi.Srun && len(all) == 1 && len(launched) <= maxListed || l == mpi.Mpirun || l >= mpi.OpenMPI && !mpi.MapsItself(args)
	if listable && !sorted && l == mpi.Srun && withinNode(all[0]) != "" {
		fmt.Fprintln(os.Stderr, "kedge run: --distribution is left out, so that each rank stays with its files after a spare")
		args = asListed(all[0])
	}
	if listable {
		return args, Listed
	} else if sorted {
		return args, SortedAlike
	}
	return args, SortedOtherwise
}
