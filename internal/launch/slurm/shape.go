package slurm

import (
	"slices"

	"halyard.example/kedge/internal/launch/mpi"
	"halyard.example/kedge/internal/launch/supervisor"
)

// hosts returns those of all components.
func (job Job) hosts() (all []string) {
	for _, c := range job {
		all = append(all, c.hosts...)
	}
	return all
}

// shapeFor lays a request's parts out on the job's nodes.
func shapeFor(job Job, parts []part, r Request) supervisor.Shape {
	ordered := r.Launcher == mpi.Script || r.Launcher.InBlocks(ranksOf(parts)) || slices.ContainsFunc(parts, isInBlocks)
	s := shapeOf(job, parts, ordered && !r.Member)
	s.Ordered = ordered
	// Files go back to their slots, so a job that may keep some there needs the same counts in every allocation.
	mayKeepFiles := r.Launcher == mpi.Script || r.Watched
	if len(parts) == 1 && len(job) == 1 && r.Hosts == nil && !r.Member && !mayKeepFiles {
		s.Counts = fit(s.Counts, job[0].taskRoom(s.SlotNames(), envInt("SLURM_CPUS_PER_TASK")))
	}
	return s
}

// shapeOf gives each part the first free nodes of its component. With spread, it leaves spares among them.
func shapeOf(job Job, parts []part, spread bool) supervisor.Shape {
	s := supervisor.Shape{Names: job.hosts(), Components: componentOf(job), Ranks: ranksOf(parts)}
	free, first := make([][]int, len(job)), 0
	for i, c := range job {
		working := 0
		for _, p := range parts {
			if p.component == i {
				working += p.nodes
			}
		}
		stretch := len(c.hosts)
		if spread {
			stretch = c.stretch(working)
		}
		for slot := range working {
			free[i] = append(free[i], first+slot+slot/stretch)
		}
		first += len(c.hosts)
	}
	for i, p := range parts {
		s.Slots, free[p.component] = append(s.Slots, free[p.component][:p.nodes]...), free[p.component][p.nodes:]
		s.Counts, s.Parts = append(s.Counts, p.counts...), append(s.Parts, slices.Repeat([]int{i}, p.nodes)...)
	}
	return s
}

// minStretch keeps the spares of a small job at its end, since few nodes can move anyway.
const minStretch = 32

// stretch returns how many working nodes come before each spare. Where the nodes are kept in order, a loss moves
// the ranks of all nodes up to the nearest spare. A run that leaves nodes to others keeps to the first ones.
func (c component) stretch(working int) int {
	if c.spares == 0 || c.spares >= working || working+c.spares < len(c.hosts) {
		return len(c.hosts)
	}
	return max(minStretch, (working+c.spares-1)/c.spares)
}

// dealing returns how an srun deals its parts' ranks.
func (job Job) dealing(parts []part) mpi.Dealing {
	isUneven := func(p part) bool { return p.ranks%p.nodes != 0 || !job[p.component].isUniform() }
	dealing := mpi.Srun.Deals(ranksOf(parts))
	if dealing != mpi.ByList && slices.ContainsFunc(parts, isUneven) {
		return mpi.UnevenBlocks
	}
	return dealing
}
