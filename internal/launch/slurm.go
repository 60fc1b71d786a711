package launch

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/launch/topology"
)

func (c *Config) inSlurm() bool {
	return os.Getenv("SLURM_JOB_ID") != "" && c.LocalDir == "" && len(c.Hosts) == 0
}

func (s *site) openSlurm(ctx context.Context, emit func(Event)) (err error) {
	if envInt("SLURM_STEP_NUM_TASKS") > 1 {
		return errcode.New(errcode.Invalid, "kedge run was started once for each task; put it before srun, as in: kedge run -- srun ./model")
	}
	if s.job, err = allocation(); err != nil {
		return err
	}
	if err := s.divideJob(); err != nil {
		return err
	}
	if err := identifyJob(ctx); err != nil {
		return err
	}
	if s.slurmTurn, err = s.turn(ctx); err != nil {
		return err
	}
	if s.limit, err = followTimeLimit(ctx, emit); err != nil {
		return err
	}
	s.orphans = newOrphans(s.job, func(err error) {
		emit(Event{Kind: "wait", Text: "waiting for Slurm to end an earlier launch: " + err.Error()})
	})
	hosts := s.shape.names
	s.noteRemoved()
	s.unguard = s.guard(hosts)
	allocation := fmt.Sprintf("slurm-%s.%d", os.Getenv("SLURM_JOB_ID"), envInt("SLURM_RESTART_COUNT"))
	return s.openHosts(ctx, hosts, allocation, s.slurmAgents, emit)
}

// allocation returns the components of this Slurm job. All but a heterogeneous job have one.
func allocation() ([]component, error) {
	job := make([]component, max(envInt("SLURM_HET_SIZE"), 1))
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
		job[i] = component{id: os.Getenv("SLURM_JOB_ID" + suffix), hosts: hosts, tasks: envInt("SLURM_NTASKS" + suffix), perNode: envInt("SLURM_NTASKS_PER_NODE" + suffix)}
	}
	return job, nil
}

// divideJob decides which nodes are spares, and how many ranks the others have.
func (s *site) divideJob() (err error) {
	for i := range s.job {
		if s.job[i].spares = s.Spares; len(s.job) > 1 {
			s.job[i].spares = min(s.Spares, len(s.job[i].hosts)-1)
		}
	}
	if nodes := len(s.job[0].hosts); s.job[0].spares >= nodes {
		return tooManySpares(s.Spares, nodes)
	}
	var args []string // none: one program, on the first component
	if s.launcher == srun {
		args = s.Command[1:]
	}
	if s.launcher == script {
		args = slices.Repeat([]string{":"}, len(s.job)-1) // it may use every component
	}
	if s.parts, err = divide(args, s.job, s.shape.ranks); err != nil {
		return err
	}
	// Files go back to their slots, so a job that may keep some there needs the same counts in every allocation.
	if p := &s.parts[0]; len(s.parts) == 1 && len(s.job) == 1 && s.launcher > script && !s.watching() && !inSlurmsOrder(*p) {
		p.counts = fit(p.counts, taskRoom(os.Getenv("SLURM_JOB_CPUS_PER_NODE"), envInt("SLURM_CPUS_PER_TASK")))
	}
	s.shape = shapeOf(s.job, s.parts)
	s.Spares = len(s.shape.names) - len(s.shape.counts)
	return nil
}

// shapeOf gives each part the first free nodes of its component. The rest are spares.
func shapeOf(job []component, parts []part) shape {
	s, taken := shape{components: componentOf(job)}, make([]int, len(job))
	for _, p := range parts {
		s.names = append(s.names, job[p.component].hosts[taken[p.component]:][:p.nodes]...)
		s.counts, s.ranks = append(s.counts, p.counts...), s.ranks+p.ranks
		for first := len(s.parts); len(s.parts) < len(s.counts); {
			if inSlurmsOrder(p) {
				first = len(s.parts) // a part for each node keeps them all in order
			}
			s.parts = append(s.parts, first)
		}
		taken[p.component] += p.nodes
	}
	for i, c := range job {
		s.names = append(s.names, c.hosts[taken[i]:]...)
	}
	return s
}

func componentOf(job []component) map[string]int {
	in := map[string]int{}
	for i, c := range job {
		for _, host := range c.hosts {
			in[host] = i
		}
	}
	return in
}

func (s *site) slurmAgents(hosts, argv []string) (commands []tethered, err error) {
	const named = `exec "$@" --name "$SLURMD_NODENAME" --host "$SLURMD_NODENAME"`
	in := componentOf(s.job)
	for i := range s.job {
		own := slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return in[host] != i || slices.Contains(s.removed, host) })
		if len(own) == 0 {
			continue
		}
		cmd := s.ownSrun(context.Background(), "kedge-agent", own, append([]string{"sh", "-c", named, "sh"}, argv...)...)
		rope, err := cmd.StdinPipe()
		if err != nil {
			return nil, err
		}
		commands = append(commands, tethered{cmd, rope, own})
	}
	return commands, nil
}

// noteRemoved asks Slurm which nodes it has given up. No step can use one, even if its agent answers.
// No answer, as from a controller that is away, changes nothing.
func (s *site) noteRemoved() {
	if s.job == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
	defer cancel()
	if left, _ := slurmHosts(ctx); len(left) > 0 {
		has := positions(left)
		s.removed = slices.DeleteFunc(shapeOf(s.job, nil).names, func(host string) bool { _, ok := has[host]; return ok })
	}
}

// taskDefaults matches the variables from which srun would take the shape, binding and streams of the job's own
// tasks. It refuses some beside the options of Kedge's steps, and the others would confine them or garble their output.
var taskDefaults = regexp.MustCompile(`^(SLURM|SRUN)_(EXACT|EXCLUSIVE|NTASKS_PER_|CPUS_PER_|TRES_|GPU|GRES|MEM_PER_GPU|MEM_BIND|HINT|THREADS_PER_CORE|` +
	`DISTRIBUTION|HOSTFILE|LABELIO|STD(IN|OUT|ERR)MODE|INPUT|OUTPUT|ERROR|SRUN_MULTI|BCAST|TIMELIMIT)`)

// ownSrun prepares a step of Kedge's, with a task on one host, or on all of a component. It
// shares its resources with the job's steps, and outlives them and any node. On
// Slingshot it takes no virtual network: a node has few, and TCP needs none.
func (s *site) ownSrun(ctx context.Context, name string, hosts []string, args ...string) *exec.Cmd {
	n := strconv.Itoa(len(hosts))
	options := []string{"--job-name=" + name, "--overlap", "--whole", "--no-kill", "--kill-on-bad-exit=0", "--wait=0", "--mpi=none", "--network=no_vni",
		"--cpu-bind=none", "--export=ALL", "--input=all", "--quiet", "--nodes=" + n, "--ntasks=" + n, "--ntasks-per-node=1"}
	if len(hosts) == 1 {
		options = append(options, "--nodelist="+hosts[0])
	}
	if len(s.job) > 1 {
		options = append(options, fmt.Sprint("--het-group=", componentOf(s.job)[hosts[0]]))
	}
	cmd := exec.CommandContext(ctx, "srun", append(options, args...)...)
	cmd.Env = slices.DeleteFunc(os.Environ(), taskDefaults.MatchString)
	return cmd
}

// stepEnv sets the defaults of the job's steps.
func stepEnv(l launcher) (env []string) {
	// A step with a task on a silent node keeps its CPUs until Slurm gives the node up. A script's own steps may mean to queue.
	if l != script {
		env = append(env, "SLURM_OVERLAP=1")
	}
	// Only srun sees the crash of a rank that has not opened Kedge. mpirun has srun start its own daemons.
	if l < mpirun {
		env = append(env, "SLURM_KILL_BAD_EXIT=1")
	}
	return env
}

// commandDefaults matches the variables with which a user filters or reshapes the answers of Slurm's commands.
var commandDefaults = regexp.MustCompile(`^(SQUEUE|SCANCEL|SCONTROL)_`)

func slurmCommand(ctx context.Context, name string, args ...string) (string, error) {
	var complaint bytes.Buffer
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Env, cmd.Stderr = append(slices.DeleteFunc(os.Environ(), commandDefaults.MatchString), "SLURM_TIME_FORMAT=%s"), &complaint
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", cmd, err, bytes.TrimSpace(append(complaint.Bytes(), out...)))
	}
	return string(out), nil
}

func envInt(name string) int {
	n, _ := strconv.Atoi(os.Getenv(name))
	return n
}
