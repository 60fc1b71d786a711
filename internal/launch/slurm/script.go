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
func (job Job) PrepareSrun(args, launched []string, hostfile string) ([]string, mpi.Dealing, error) {
	if os.Setenv("SLURM_HOSTFILE", hostfile); withinNode(mpi.Program{}) == "" {
		os.Setenv("SLURM_DISTRIBUTION", "arbitrary")
	}
	step, err := placeStep(Exporting(args, os.Environ()), job, launched, filepath.Dir(hostfile))
	if len(mpi.Srun.Programs(step.args)) == 1 {
		process.Setenv(stepNodesEnv(job, step.hosts))
	}
	return step.args, step.dealing, err
}

// placedStep is an srun of a script.
type placedStep struct {
	args    []string
	hosts   []string // of its ranks
	dealing mpi.Dealing
}

// asListed returns p's arguments with the distribution that takes the ranks from a list of hosts.
func asListed(p mpi.Program) []string {
	_, bare := p.Cut(distributionOptions...)
	bare.Options = append([]string{"--distribution=arbitrary"}, bare.Options...)
	return mpi.Arguments([]mpi.Program{bare})
}

// placeStep places a script's srun. launched has each rank's host.
func placeStep(args []string, job Job, launched []string, scratch string) (placedStep, error) {
	all, n := mpi.Srun.Programs(args), mpi.Srun.RankOption(args)
	plain := len(all) == 1 && len(job) == 1 && all[0].Number(nodeOptions...) == 0
	reshaped := plain && hasOwnShape(all[0], job[0], launched)
	if plain && !reshaped && withinNode(all[0]) == "" {
		return placeOnFirst(args, job, launched[:min(len(launched), cmp.Or(n, len(launched)))], scratch)
	}
	countsSpares := n > len(launched) && n == job[0].tasks && len(mpi.Nodes(launched)) < len(job[0].hosts)
	if reshaped && countsSpares {
		return placedStep{}, errcode.New(errcode.Invalid, "srun is told to start %d ranks, which counts the spares' as SLURM_NTASKS does; leave out -n to start the other nodes' %d", n, len(launched))
	}
	order := topology.Positions(job.hosts())
	if job = job.launchedOn(launched); reshaped {
		job[0].perNode = 0
	}
	parts, err := divide(mpi.Srun, args, job, 0)
	if err != nil {
		return placedStep{}, err
	}
	if reshaped { // as Slurm would, so that no rank moves if keepOrder leaves a distribution out later
		slices.SortFunc(parts[0].counts, func(a, b int) int { return b - a })
	}
	if len(parts) > 1 || parts[0].inBlocks { // see sortParts in the supervisor
		for _, c := range job {
			slices.SortFunc(c.hosts, func(a, b string) int { return order[a] - order[b] })
		}
	}
	return placeParts(parts, job, scratch)
}

// placeOnFirst places an srun that takes the first lines of the launch's list, which are hosts.
func placeOnFirst(args []string, job Job, hosts []string, scratch string) (placedStep, error) {
	p := part{Program: mpi.Srun.Programs(args)[0], ranks: len(hosts), nodes: len(mpi.Nodes(hosts))}
	if err := checkPerNode(p.Program, mpi.Srun.RankOption(args), p.nodes); err != nil {
		return placedStep{}, err
	}
	if mpi.Srun.InBlocks(p.ranks) {
		p.deal(true)
		return placeParts([]part{p}, job.launchedOn(hosts), scratch)
	}
	// srun follows SLURM_HOSTFILE whatever the distribution, but takes the number of tasks from it only for "arbitrary".
	if how, _ := p.Cut(distributionOptions...); cmp.Or(how, os.Getenv("SLURM_DISTRIBUTION")) != "arbitrary" {
		args = asListed(p.Program)
	}
	return placedStep{args, hosts, mpi.ByList}, nil
}

// launchedOn returns the job as if it had only the nodes and tasks of a list of ranks' hosts.
func (job Job) launchedOn(launched []string) Job {
	in, narrowed := componentOf(job), slices.Clone(job)
	for i := range narrowed {
		narrowed[i].hosts, narrowed[i].tasks = nil, 0
	}
	var c *component
	for rank, host := range launched {
		if rank == 0 || host != launched[rank-1] {
			c = &narrowed[in[host]]
			c.hosts = append(c.hosts, host)
		}
		c.tasks++
	}
	return narrowed
}

// placeParts gives each part the first free nodes of its component.
func placeParts(parts []part, job Job, scratch string) (placedStep, error) {
	shape := shapeOf(job, parts, false)
	step := placedStep{hosts: topology.ByRank(shape.SlotNames(), shape.Counts), dealing: job.dealing(parts)}
	dir, err := os.MkdirTemp(scratch, "step-") // steps may run side by side
	if err == nil {
		step.args, err = placeSrun(parts, step.hosts, len(job), dir)
	}
	return step, err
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
	return perNode || n > len(launched) || n == len(job.hosts) || n == len(mpi.Nodes(launched))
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
	sorted := slices.IsSortedFunc(mpi.Nodes(launched), func(a, b string) int { return order[a] - order[b] })
	sorts := l == mpi.Srun && len(all) > 1 || l >= mpi.OpenMPI && mpi.MapsItself(args)
	listable := !sorts && !l.InBlocks(mostRanks(l, args, launched))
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

// mostRanks is an upper bound on the ranks of a step with one program, or of an mpirun.
func mostRanks(l mpi.Launcher, args, launched []string) int {
	perNode := l.Programs(args)[0].Number(perNodeOptions...)
	return cmp.Or(l.RankOption(args), max(len(launched), perNode*len(mpi.Nodes(launched))))
}
