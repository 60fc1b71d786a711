package mpi

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/launch/process"
)

// CheckCounts refuses several programs unless each has its number of ranks, which its placement needs.
func (l Launcher) CheckCounts(name string, args []string) error {
	all := l.Programs(args)
	if len(all) > 1 && slices.ContainsFunc(all, func(p Program) bool { return p.Number(RankOptions...) == 0 }) {
		return errcode.New(errcode.Invalid, "give each program its number of ranks, as in: %s -n 3 ./ocean : -n 1 ./ice", name)
	}
	return nil
}

// Counted adds the number of ranks to a launcher's arguments, if they lack it.
func (l Launcher) Counted(args []string, ranks int) []string {
	if l.RankOption(args) > 0 {
		return args
	}
	return slices.Concat([]string{"-n", strconv.Itoa(ranks)}, args)
}

// PlaceMpirun returns arguments with which the ranks start on hosts.
func PlaceMpirun(l Launcher, args, hosts, env []string, dir string) ([]string, error) {
	if l.InBlocks(len(hosts)) {
		return fillOpenMPI(l, args, hosts, env, dir)
	} else if l >= OpenMPI {
		return placeOpenMPI(l, args, hosts, env, dir)
	}
	if len(hosts) > MaxListed { // MPICH keeps the order of these too, but not every mpiexec need know them
		hosts = withCounts("%s:%d", hosts)
	}
	file, err := WriteHosts(dir, "machines", hosts)
	return slices.Concat([]string{"-machinefile", file}, args), err
}

// placeOpenMPI gives each program its ranks' hosts and Kedge's variables: both
// options apply only to the program that they precede. In version 5 the one machine
// file names all the nodes to use, and the later programs share the default one.
func placeOpenMPI(l Launcher, args, hosts, env []string, dir string) ([]string, error) {
	all := l.Programs(args)
	for i, p := range all {
		ranks := p.Number(RankOptions...)
		own := hosts[:ranks]
		if l == OpenMPI5 {
			own = hosts
		}
		file, err := WriteHosts(dir, fmt.Sprint("hosts.", i), own)
		if err != nil {
			return nil, err
		}
		hosts, all[i].Options = hosts[ranks:], slices.Concat(exportOptions(slices.Concat(os.Environ(), env)), p.Options)
		if l == OpenMPI || i == 0 {
			all[i].Options = slices.Concat([]string{"-machinefile", file}, all[i].Options)
		} else if i == 1 {
			all[0].Options = slices.Concat([]string{"--default-hostfile", file}, all[0].Options)
		}
	}
	// Otherwise it sorts the hosts, and a spare would move every rank after its own.
	if !MapsItself(args) {
		all[0].Options = slices.Concat([]string{"--map-by", "seq"}, all[0].Options)
	}
	return Arguments(all), nil
}

// fillOpenMPI gives it each node's number of slots, which its programs fill one after the other.
func fillOpenMPI(l Launcher, args, hosts, env []string, dir string) ([]string, error) {
	file, err := WriteHosts(dir, "machines", withCounts("%s slots=%d", hosts))
	all := l.Programs(args)
	for i, p := range all {
		all[i].Options = slices.Concat(exportOptions(slices.Concat(os.Environ(), env)), p.Options)
		if l == OpenMPI || i == 0 {
			all[i].Options = slices.Concat([]string{"-machinefile", file}, all[i].Options)
		} else if i == 1 {
			all[0].Options = slices.Concat([]string{"--default-hostfile", file}, all[0].Options)
		}
	}
	return Arguments(all), err
}

// MapsItself reports whether the user has told Open MPI how to deal the ranks to the hosts.
func MapsItself(args []string) bool {
	_, mapped := OpenMPI.findOption(args, "map-by", "N", "npernode", "npersocket", "pernode", "bynode", "rankfile")
	return mapped
}

// renumber runs its arguments with this node's place in KEDGE_NODES as its number.
const renumber = `id=0; IFS=,; for node in $KEDGE_NODES; do [ "$node" = "$SLURMD_NODENAME" ] && export SLURM_NODEID=$id; id=$((id+1)); done; exec "$@"`

// HydraEnv keeps the order of hosts when MPICH has srun start its proxies. Each
// takes the ranks of the host whose place in the machine file is its SLURM_NODEID,
// but Slurm numbers nodes in an order of its own.
func HydraEnv(args, hosts []string) ([]string, error) {
	named, _ := Mpirun.Programs(args)[0].Cut("-launcher", "-bootstrap")
	if cmp.Or(named, os.Getenv("HYDRA_LAUNCHER"), os.Getenv("HYDRA_BOOTSTRAP"), "slurm") != "slurm" {
		return nil, nil
	}
	nodes := "KEDGE_NODES=" + strings.Join(Nodes(hosts), ",")
	if len(nodes) >= longestArgument { // MPICH gives srun the same list
		return nil, errcode.New(errcode.Invalid, "MPICH's mpirun names all %d nodes in one argument, which is more than Linux allows; start the ranks with srun", len(Nodes(hosts)))
	}
	// MPICH puts these words between srun's options and the proxy. It splits them at spaces only.
	extra := os.Getenv("HYDRA_LAUNCHER_EXTRA_ARGS") + " sh -c " + strings.ReplaceAll(renumber, " ", "\t") + " sh"
	return []string{"HYDRA_LAUNCHER_EXTRA_ARGS=" + extra, nodes}, nil
}

// longestArgument is Linux's MAX_ARG_STRLEN with pages of 4 KiB. It holds for a variable too.
const longestArgument = 128 << 10

// exportOptions has Open MPI pass env's settings to ranks on other hosts.
func exportOptions(env []string) (options []string) {
	for _, v := range process.Settings(env) {
		options = append(options, "-x", process.NameOf(v))
	}
	return options
}

// IsIntels reports whether an mpirun is Intel's. In Slurm, that deals the ranks to the nodes in Slurm's order, and HydraEnv cannot prevent it.
func IsIntels(command string) bool {
	version, _ := exec.Command(command, "--version").Output() // one that fails does so again at the launch
	return bytes.Contains(version, []byte("Intel(R) MPI"))
}
