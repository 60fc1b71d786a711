package slurm

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/launch/mpi"
)

var (
	nodeOptions         = []string{"-N", "--nodes"}
	perNodeOptions      = []string{"--ntasks-per-node", "--tasks-per-node"}
	distributionOptions = []string{"-m", "--distribution", "--dist"}
	groupOptions        = []string{"--het-group", "--pack-group"}
)

// component is the nodes of a Slurm job, or of one part of a heterogeneous job.
type component struct {
	id             string // its own job ID
	hosts          []string
	tasks, perNode int // as asked of sbatch; 0 if they were not
	mostTasks      int // for an srun with no -n, on however few of the hosts; 0: no limit
	spares         int
	cpus           map[string]int // the job's, by host
}

// part is one program of an srun, on nodes that no other shares.
type part struct {
	mpi.Program
	component    int
	ranks, nodes int
	counts       []int // of each node's ranks
	inBlocks     bool  // srun gets only its nodes, and deals the ranks to them in its own order
}

// withinNode returns how the user has asked for p's ranks to be dealt to a node's sockets and cores, as in ":block", or "".
// Slurm takes that only with a distribution of its own, and so with the nodes in its own order.
func withinNode(p mpi.Program) string {
	asked, _ := p.Cut(distributionOptions...)
	asked, _, _ = strings.Cut(cmp.Or(asked, os.Getenv("SLURM_DISTRIBUTION")), ",")
	if strings.HasPrefix(strings.ToLower(asked), "plane") {
		return ":block"
	} else if i := strings.Index(asked, ":"); i >= 0 {
		return asked[i:]
	}
	return ""
}

// divide shares the working nodes among a launcher's programs. It needs ranks only for a sole program with no -n.
// Only srun's arguments say how.
func divide(l mpi.Launcher, args []string, job Job, ranks int) ([]part, error) {
	parts, err := assign(mpi.Srun.Programs(args), len(job))
	if err != nil {
		return nil, err
	}
	if len(parts) == 1 {
		parts[0].ranks = cmp.Or(parts[0].ranks, ranks)
	}
	for i, c := range job {
		var own []*part
		for j := range parts {
			if parts[j].component == i {
				own = append(own, &parts[j])
			}
		}
		if err := c.divide(own); err != nil {
			return nil, err
		}
	}
	tooMany := l == mpi.Srun && l.InBlocks(ranksOf(parts))
	for i := range parts {
		parts[i].deal(tooMany || withinNode(parts[i].Program) != "")
	}
	return parts, nil
}

func ranksOf(parts []part) (sum int) {
	for _, p := range parts {
		sum += p.ranks
	}
	return sum
}

func isInBlocks(p part) bool { return p.inBlocks }

// deal spreads p's ranks over its nodes.
func (p *part) deal(inBlocks bool) {
	if p.counts, p.inBlocks = topology.Spread(p.ranks, p.nodes), inBlocks; inBlocks {
		slices.SortFunc(p.counts, func(a, b int) int { return b - a }) // Slurm gives the first nodes one more
	}
}

// assign gives each program its component, as srun does. One that names several runs in each.
func assign(all []mpi.Program, components int) (parts []part, err error) {
	for i, p := range all {
		named, p := p.Cut(groupOptions...)
		groups := []string{"0"}
		if components > 1 {
			if groups, err = topology.Expand("[" + strings.Trim(cmp.Or(named, strconv.Itoa(i)), "[]") + "]"); err != nil {
				return nil, errcode.New(errcode.Invalid, "srun's --het-group: %w", err)
			}
		}
		for _, group := range groups {
			c, err := strconv.Atoi(group)
			if err != nil || c >= components {
				return nil, errcode.New(errcode.Invalid, "srun's program %d is for component %s, but the job has %d; choose one with --het-group", i+1, group, components)
			}
			parts = append(parts, part{Program: p, component: c, ranks: p.Number(mpi.RankOptions...), nodes: p.Number(nodeOptions...)})
		}
	}
	return parts, nil
}

var errFewNodes = errors.New("ask sbatch for more nodes")

// divide fills in the ranks and nodes that srun's options leave open.
func (c component) divide(parts []*part) error {
	working := len(c.hosts) - c.spares
	var open []*part
	free, unplaced := working, 0
	for _, p := range parts {
		perNode := cmp.Or(p.Number(perNodeOptions...), c.perNode)
		if p.ranks == 0 && p.nodes == 0 && len(parts) > 1 {
			return errcode.New(errcode.Invalid, "give each program its number of ranks, as in: srun -n 3 ./ocean : -n 1 ./ice")
		} else if p.ranks == 0 {
			// The spares' share of the job's tasks is not run.
			p.nodes = cmp.Or(p.nodes, working)
			p.ranks = cmp.Or(perNode*p.nodes, c.tasks*p.nodes/len(c.hosts), p.nodes)
			p.ranks = min(p.ranks, cmp.Or(c.mostTasks, p.ranks))
		}
		if p.nodes == 0 && perNode > 0 {
			p.nodes = min(working, (p.ranks+perNode-1)/perNode)
		}
		if err := checkPerNode(p.Program, p.ranks, p.nodes); err != nil {
			return err
		}
		if p.nodes = min(p.nodes, p.ranks); p.nodes == 0 {
			open, unplaced = append(open, p), unplaced+p.ranks
		}
		free -= p.nodes
	}
	if free < len(open) {
		return errcode.New(errcode.Invalid, "srun needs %d nodes, as no two programs share one, but the job has %d besides its spares; %w", working-free+len(open), working, errFewNodes)
	}
	for i, p := range open {
		share := (free*p.ranks + unplaced/2) / unplaced
		p.nodes = min(max(share, 1), free-(len(open)-1-i), p.ranks)
		free, unplaced = free-p.nodes, unplaced-p.ranks
	}
	return nil
}

// checkPerNode refuses more ranks than p's own --ntasks-per-node allows. A list of hosts would override that option.
func checkPerNode(p mpi.Program, ranks, nodes int) error {
	if most := p.Number(perNodeOptions...); most > 0 && ranks > most*nodes {
		return errcode.New(errcode.Invalid, "srun is told to start %d ranks with --ntasks-per-node=%d, but has %d nodes besides the spares; "+
			"SLURM_NNODES and SLURM_NTASKS count those too, so give -n %d", ranks, most, nodes, most*nodes)
	}
	return nil
}

// placeSrun returns srun's arguments for parts whose ranks are on hosts. Each gets a list of its nodes,
// or of its ranks' hosts. From Slurm 23.11, the second rules out a number of nodes.
func placeSrun(parts []part, hosts []string, components int, dir string) ([]string, error) {
	placed := make([]mpi.Program, len(parts))
	for i, p := range parts {
		listed, how := hosts[:p.ranks], []string{"--distribution=arbitrary"}
		if p.inBlocks {
			listed, how = mpi.Nodes(listed), []string{"--distribution=block" + withinNode(p.Program) + ",NoPack", fmt.Sprint("--nodes=", p.nodes)}
		}
		file, err := mpi.WriteHosts(dir, fmt.Sprint("hosts.", i), listed)
		if err != nil {
			return nil, err
		}
		options := append([]string{fmt.Sprint("--ntasks=", p.ranks), "--nodelist=" + file}, how...)
		if components > 1 {
			options = append(options, fmt.Sprint("--het-group=", p.component))
		}
		_, bare := p.Cut(slices.Concat(nodeOptions, mpi.RankOptions, distributionOptions)...)
		placed[i], hosts = mpi.Program{Options: append(options, bare.Options...), Command: p.Command}, hosts[p.ranks:]
	}
	return mpi.Arguments(placed), nil
}
