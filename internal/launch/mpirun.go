package launch

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
)

// checkCounts refuses several programs unless each has its number of ranks, which its placement needs.
func (l launcher) checkCounts(name string, args []string) error {
	all := l.programs(args)
	if len(all) > 1 && slices.ContainsFunc(all, func(p program) bool { return p.number(rankOptions...) == 0 }) {
		return errcode.New(errcode.Invalid, "give each program its number of ranks, as in: %s -n 3 ./ocean : -n 1 ./ice", name)
	}
	return nil
}

// counted adds the number of ranks to a launcher's arguments, if they lack it.
func (l launcher) counted(args []string, ranks int) []string {
	if l.rankOption(args) > 0 {
		return args
	}
	return slices.Concat([]string{"-n", strconv.Itoa(ranks)}, args)
}

// writeHosts writes a file with a line for each rank's host.
func writeHosts(dir, name string, hosts []string) (string, error) {
	path := filepath.Join(dir, name)
	return path, os.WriteFile(path, []byte(strings.Join(hosts, "\n")+"\n"), 0o600)
}

// placeMpirun returns arguments with which the ranks start on hosts.
func placeMpirun(l launcher, args, hosts, env []string, dir string) ([]string, error) {
	if l >= openMPI {
		return placeOpenMPI(l, args, hosts, env, dir)
	}
	file, err := writeHosts(dir, hostfileName, hosts)
	return slices.Concat([]string{"-machinefile", file}, args), err
}

// placeOpenMPI gives each program its ranks' hosts and Kedge's variables: both
// options apply only to the program that they precede. In version 5 the one machine
// file names all the nodes to use, and the later programs share the default one.
func placeOpenMPI(l launcher, args, hosts, env []string, dir string) ([]string, error) {
	all := l.programs(args)
	for i, p := range all {
		ranks := p.number(rankOptions...)
		own := hosts[:ranks]
		if l == openMPI5 {
			own = hosts
		}
		file, err := writeHosts(dir, fmt.Sprint("hosts.", i), own)
		if err != nil {
			return nil, err
		}
		hosts, all[i].options = hosts[ranks:], slices.Concat(exportOptions(slices.Concat(os.Environ(), env)), p.options)
		if l == openMPI || i == 0 {
			all[i].options = slices.Concat([]string{"-machinefile", file}, all[i].options)
		} else if i == 1 {
			all[0].options = slices.Concat([]string{"--default-hostfile", file}, all[0].options)
		}
	}
	// Otherwise it sorts the hosts, and a spare would move every rank after its own.
	if !mapsItself(args) {
		all[0].options = slices.Concat([]string{"--map-by", "seq"}, all[0].options)
	}
	return arguments(all), nil
}

// mapsItself reports whether the user has told Open MPI how to deal the ranks to the hosts.
func mapsItself(args []string) bool {
	_, mapped := openMPI.findOption(args, "map-by", "N", "npernode", "npersocket", "pernode", "bynode", "rankfile")
	return mapped
}

// renumber runs its arguments with this node's place in KEDGE_NODES as its number.
const renumber = `id=0; IFS=,; for node in $KEDGE_NODES; do [ "$node" = "$SLURMD_NODENAME" ] && export SLURM_NODEID=$id; id=$((id+1)); done; exec "$@"`

// hydraEnv keeps the order of hosts when MPICH has srun start its proxies. Each
// takes the ranks of the host whose place in the machine file is its SLURM_NODEID,
// but Slurm numbers nodes in an order of its own.
func hydraEnv(args, hosts []string) []string {
	named, _ := mpirun.programs(args)[0].cut("-launcher", "-bootstrap")
	if cmp.Or(named, os.Getenv("HYDRA_LAUNCHER"), os.Getenv("HYDRA_BOOTSTRAP"), "slurm") != "slurm" {
		return nil
	}
	// MPICH puts these words between srun's options and the proxy. It splits them at spaces only.
	extra := os.Getenv("HYDRA_LAUNCHER_EXTRA_ARGS") + " sh -c " + strings.ReplaceAll(renumber, " ", "\t") + " sh"
	return []string{"HYDRA_LAUNCHER_EXTRA_ARGS=" + extra, "KEDGE_NODES=" + strings.Join(slices.Compact(slices.Clone(hosts)), ",")}
}
