package mpi

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// MaxListed is the most ranks for which a launcher gets a line each, which is the only way to keep srun or Open MPI
// from sorting the nodes. Their work on such a list grows with its square: Slurm's controller answers nobody for 0.2 s
// at this size, and for 15 s at Halyard's. See journal/placing-many-ranks.md.
const MaxListed = 32 << 10

// InBlocks reports whether a job has too many ranks to list, and l then deals them to its nodes in an order of its own.
func (l Launcher) InBlocks(ranks int) bool { return ranks > MaxListed && (l == Srun || l >= OpenMPI) }

// Dealing says how a launcher's ranks reach their nodes. Files on those nodes depend on that.
type Dealing int

const (
	// ByList is for a job that can have a line for each rank.
	ByList Dealing = iota
	// EvenBlocks gives each node the ranks that such a list would, so long as the nodes are in order.
	EvenBlocks
	// UnevenBlocks leaves it to Slurm which nodes have more ranks, and that may change with the nodes.
	UnevenBlocks
)

// Deals returns how an mpirun deals some ranks.
func (l Launcher) Deals(ranks int) Dealing {
	if l.InBlocks(ranks) {
		return EvenBlocks
	}
	return ByList
}

// HostfileName is the file in a launch's scratch directory that has each rank's host.
const HostfileName = "hosts"

// WriteHosts writes a file with these lines.
func WriteHosts(dir, name string, hosts []string) (string, error) {
	path := filepath.Join(dir, name)
	return path, os.WriteFile(path, []byte(strings.Join(hosts, "\n")+"\n"), 0o600)
}

// Nodes returns the hosts of a list of ranks' hosts, once each.
func Nodes(hosts []string) (nodes []string) {
	for rank, host := range hosts {
		if rank == 0 || host != hosts[rank-1] {
			nodes = append(nodes, host)
		}
	}
	return nodes
}

// withCounts returns a line for each node of a list of ranks' hosts, whose format takes its name and number of ranks.
func withCounts(format string, hosts []string) (lines []string) {
	first := 0
	for rank, host := range hosts {
		if rank+1 == len(hosts) || hosts[rank+1] != host {
			lines, first = append(lines, fmt.Sprintf(format, host, rank+1-first)), rank+1
		}
	}
	return lines
}
