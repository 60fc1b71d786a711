package slurm

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/mpi"
	"halyard.example/kedge/internal/launch/supervisor"
)

// Inside reports whether this process is part of a Slurm job.
func Inside() bool { return os.Getenv("SLURM_JOB_ID") != "" }

// Job is the nodes of a Slurm job, by component. All but a heterogeneous job have one.
type Job []component

// ThisJob reads them from the environment.
func ThisJob() (Job, error) {
	job := make(Job, max(envInt("SLURM_HET_SIZE"), 1))
	for i := range job {
		suffix := ""
		if len(job) > 1 {
			suffix = fmt.Sprint("_HET_GROUP_", i)
		}
		hosts, err := topology.Expand(os.Getenv("SLURM_JOB_NODELIST" + suffix))
		if err != nil {
			return nil, err
		} else if len(hosts) == 0 {
			return nil, errcode.New(errcode.Invalid, "SLURM_JOB_ID is set, but SLURM_JOB_NODELIST%s is not; run this in sbatch or salloc, or unset it", suffix)
		}
		cpus := cpusOf(hosts, os.Getenv("SLURM_JOB_CPUS_PER_NODE"+suffix))
		inSlurmsOrder(hosts)
		job[i] = component{id: os.Getenv("SLURM_JOB_ID" + suffix), hosts: hosts, tasks: envInt("SLURM_NTASKS" + suffix), perNode: envInt("SLURM_NTASKS_PER_NODE" + suffix)}
		job[i].mostTasks, job[i].cpus = job[i].tasks, cpus
	}
	return job, nil
}

// narrow returns the job as if it had only some of its hosts, or for nil all. They stay in Slurm's order.
func (job Job) narrow(hosts []string, member bool) (Job, error) {
	if len(job) > 1 && (hosts != nil || member) {
		return nil, errcode.New(errcode.Invalid, "--hosts and --ensemble do not work in a heterogeneous Slurm job; ask for one component")
	} else if hosts == nil {
		return job, nil
	}
	own, has, wanted := job[0], componentOf(job), topology.Positions(hosts)
	for _, host := range hosts {
		if _, ok := has[host]; !ok {
			return nil, errcode.New(errcode.Invalid, "%s is not a node of this Slurm job; give --hosts some of %s", host, topology.Fold(own.hosts))
		}
	}
	own.hosts = slices.DeleteFunc(slices.Clone(own.hosts), func(host string) bool { _, ok := wanted[host]; return !ok })
	own.tasks = own.tasks * len(own.hosts) / len(has)
	return Job{own}, nil
}

// divideJob decides which nodes are spares, and how many ranks the others have.
func divideJob(job Job, r Request) (parts []part, err error) {
	for i := range job {
		if job[i].spares = r.Spares; len(job) > 1 {
			job[i].spares = min(r.Spares, len(job[i].hosts)-1)
		}
	}
	if nodes := len(job[0].hosts); job[0].spares >= nodes {
		return nil, supervisor.TooManySpares(r.Spares, nodes)
	} else if r.Nodes > nodes-job[0].spares {
		return nil, errcode.New(errcode.Invalid, "--member-nodes is %d, but the job has %d besides its spares; ask sbatch for more nodes", r.Nodes, nodes-r.Spares)
	} else if r.Nodes > 0 {
		job[0].spares = nodes - r.Nodes
	}
	var args []string // none: one program, on the first component
	if r.Launcher == mpi.Srun {
		args = r.Args
	}
	if r.Launcher == mpi.Script {
		args = slices.Repeat([]string{":"}, len(job)-1) // it may use every component
	}
	if parts, err = divide(r.Launcher, args, job, r.Ranks); errors.Is(err, errFewNodes) && r.Nodes > 0 {
		return nil, errcode.New(errcode.Invalid, "srun needs more nodes than the %d of --member-nodes; raise that", r.Nodes)
	} else if err != nil {
		return nil, err
	}
	return parts, nil
}

func componentOf(job Job) map[string]int {
	in := map[string]int{}
	for i, c := range job {
		for _, host := range c.hosts {
			in[host] = i
		}
	}
	return in
}

// Has reports whether a host is one of the job's.
func (job Job) Has(host string) bool {
	return slices.ContainsFunc(job, func(c component) bool { return slices.Contains(c.hosts, host) })
}

// Groups divides nodes by component.
func (job Job) Groups(nodes []*pb.Hello) [][]*pb.Hello {
	groups, in := make([][]*pb.Hello, len(job)), componentOf(job)
	for _, node := range nodes {
		groups[in[node.Host]] = append(groups[in[node.Host]], node)
	}
	return slices.DeleteFunc(groups, func(group []*pb.Hello) bool { return len(group) == 0 })
}

// taskDefaults matches the variables from which srun would take the shape, binding and streams of the job's own
// tasks. It refuses some beside the options of Kedge's steps, and the others would confine them or garble their output.
var taskDefaults = regexp.MustCompile(`^(SLURM|SRUN)_(EXACT|EXCLUSIVE|NTASKS_PER_|CPUS_PER_|TRES_|GPU|GRES|MEM_PER_GPU|MEM_BIND|HINT|THREADS_PER_CORE|` +
	`DISTRIBUTION|HOSTFILE|LABELIO|STD(IN|OUT|ERR)MODE|INPUT|OUTPUT|ERROR|SRUN_MULTI|BCAST|TIMELIMIT)`)

// ownSteps are the names that OwnSrun is given.
var ownSteps = []string{"kedge-agent", "kedge-guard", "kedge-lookout", "kedge-probe", "kedge-rehearsal", "kedge-watcher", "kedge-sigwatch"}

// ownOptions follow the name of each of Kedge's steps. They tell it from a user's, which may have any name.
var ownOptions = []string{"--overlap", "--whole", "--no-kill", "--kill-on-bad-exit=0", "--wait=0", "--mpi=none", "--network=no_vni",
	"--cpu-bind=none", "--export=ALL", "--input=all"}

const quiet = "--quiet"

// OwnSrun prepares a step of Kedge's, with a task on each of some hosts of one component. It
// shares its resources with the job's steps, and outlives them and any node. On
// Slingshot it takes no virtual network: a node has few, and TCP needs none.
func (job Job) OwnSrun(ctx context.Context, name string, hosts []string, args ...string) *exec.Cmd {
	n := strconv.Itoa(len(hosts))
	options := slices.Concat([]string{"--job-name=" + name}, ownOptions, []string{quiet, "--nodes=" + n, "--ntasks=" + n, "--ntasks-per-node=1"})
	component := componentOf(job)[hosts[0]]
	if len(hosts) == 1 || len(hosts) < len(job[component].hosts) {
		options = append(options, "--nodelist="+topology.Fold(hosts))
	}
	if len(job) > 1 {
		options = append(options, fmt.Sprint("--het-group=", component))
	}
	cmd := exec.CommandContext(ctx, "srun", append(options, args...)...)
	cmd.Env = slices.DeleteFunc(os.Environ(), taskDefaults.MatchString)
	return cmd
}

// StepEnv sets the defaults of the job's steps.
func StepEnv(l mpi.Launcher) (env []string) {
	// A step with a task on a silent node keeps its CPUs until Slurm gives the node up. A script's own steps may mean to queue.
	if l != mpi.Script {
		env = append(env, "SLURM_OVERLAP=1")
	}
	// Only srun sees the crash of a rank that has not opened Kedge. mpirun has srun start its own daemons.
	if l < mpi.Mpirun {
		env = append(env, "SLURM_KILL_BAD_EXIT=1")
	}
	return env
}
