package launch

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"

	"halyard.example/kedge/internal/base/fault"
	"halyard.example/kedge/internal/launch/topology"
)

func (c *Config) inSlurm() bool {
	return os.Getenv("SLURM_JOB_ID") != "" && c.LocalDir == "" && len(c.Hosts) == 0
}

func (s *site) openSlurm(ctx context.Context, emit func(Event)) error {
	if envInt("SLURM_STEP_NUM_TASKS") > 1 {
		return fault.New(fault.Invalid, "kedge run was started once for each task; put it before srun, as in: kedge run -- srun ./model")
	}
	hosts, err := topology.Expand(os.Getenv("SLURM_JOB_NODELIST"))
	if err != nil {
		return err
	}
	if s.limit, err = followTimeLimit(ctx); err != nil {
		return err
	}
	working := len(hosts) - s.Spares
	if s.launcher == srun {
		working = cmp.Or(option(s.Command[1:], "-N", "--nodes"), working)
		s.shape.perNode = option(s.Command[1:], "--ntasks-per-node")
	}
	if working > len(hosts)-s.Spares {
		return fault.New(fault.Invalid, "srun is told to use %d nodes, but %d spares leave %d; ask sbatch for more nodes", working, s.Spares, len(hosts)-s.Spares)
	}
	s.Spares = len(hosts) - working
	s.shape.perNode = cmp.Or(s.shape.perNode, envInt("SLURM_NTASKS_PER_NODE"))
	// The spares' share of the job's tasks is not run.
	s.shape.ranks = cmp.Or(s.shape.ranks, s.shape.perNode*working, envInt("SLURM_NTASKS")*working/max(len(hosts), 1), working)
	if s.Requeue {
		if s.unguard, err = s.guard(hosts); err != nil {
			return err
		}
	}
	allocation := fmt.Sprintf("slurm-%s.%d", os.Getenv("SLURM_JOB_ID"), envInt("SLURM_RESTART_COUNT"))
	return s.openHosts(ctx, hosts, allocation, slurmAgents, emit)
}

func slurmAgents(hosts, argv []string) ([]tethered, error) {
	named := `set -- "$@" --name "$SLURMD_NODENAME" --host "$SLURMD_NODENAME"; `
	cmd := exec.Command("srun", slices.Concat(stepOptions("kedge-agent", hosts), []string{"sh", "-c", named + tether("TERM"), "sh"}, argv)...)
	rope, err := cmd.StdinPipe()
	return []tethered{{cmd, rope, hosts}}, err
}

// stepOptions describe a step with a task on one host, or on all. It shares its
// resources with the job's steps, and outlives them and any node.
func stepOptions(name string, hosts []string) []string {
	n := strconv.Itoa(len(hosts))
	options := []string{"--job-name=" + name, "--overlap", "--whole", "--no-kill", "--kill-on-bad-exit=0", "--wait=0", "--mpi=none",
		"--cpu-bind=none", "--export=ALL", "--input=all", "--quiet", "--nodes=" + n, "--ntasks=" + n, "--ntasks-per-node=1"}
	if len(hosts) == 1 {
		options = append(options, "--nodelist="+hosts[0])
	}
	return options
}

// stepEnv sets the defaults of the job's steps.
func stepEnv(l launcher, hostfile string) []string {
	// A step with a task on a silent node keeps its CPUs until Slurm gives the node up.
	env := []string{"SLURM_OVERLAP=1"}
	if l < mpirun { // mpirun has srun start its own daemons
		env = append(env, "SLURM_HOSTFILE="+hostfile, "SLURM_DISTRIBUTION=arbitrary", "SLURM_KILL_BAD_EXIT=1")
	}
	return env
}

// slurmJob names this job alone. The plain ID of an array's last task names the whole array.
func slurmJob() string {
	if task := os.Getenv("SLURM_ARRAY_TASK_ID"); task != "" {
		return os.Getenv("SLURM_ARRAY_JOB_ID") + "_" + task
	}
	return os.Getenv("SLURM_JOB_ID")
}

func requeue(ctx context.Context) error {
	_, err := slurmCommand(ctx, "scontrol", "requeue", slurmJob())
	return err
}

func slurmCommand(ctx context.Context, name string, args ...string) (string, error) {
	var complaint bytes.Buffer
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "SLURM_TIME_FORMAT=%s"), &complaint
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", cmd, err, bytes.TrimSpace(complaint.Bytes()))
	}
	return string(out), nil
}

func envInt(name string) int {
	n, _ := strconv.Atoi(os.Getenv(name))
	return n
}
