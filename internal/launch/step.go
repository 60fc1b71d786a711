package launch

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rankenv"
)

// stepStarted is left in the scratch directory by the first Step.
const stepStarted = "step-started"

// Step becomes a launcher of a job's script, on the nodes of the launch that started the script.
func Step(command []string) error {
	l, args := launcherOf(&Config{Command: command}), command[1:]
	if l <= script {
		return errcode.New(errcode.Invalid, "kedge launch cannot place the ranks of %s; put it straight before srun, mpirun or mpiexec", command[0])
	}
	path, err := exec.LookPath(command[0])
	if err != nil && !errors.Is(err, exec.ErrDot) {
		return errcode.New(errcode.Invalid, "%w", err)
	}
	if hostfile := os.Getenv(hostfileVariable); hostfile != "" {
		if arg, ok := l.placesItself(args); ok {
			return ownHosts(arg, command[0])
		} else if args, err = prepareStep(l, args, hostfile); err != nil {
			return err
		}
	}
	return fmt.Errorf("start %s: %w", path, syscall.Exec(path, slices.Concat(command[:1], args), os.Environ()))
}

// prepareStep sets a launcher's environment in this process, and returns its arguments.
func prepareStep(l launcher, args []string, hostfile string) ([]string, error) {
	text, err := os.ReadFile(hostfile)
	if err != nil {
		return nil, errcode.New(errcode.Invalid, "use kedge launch in the script that kedge run starts, or unset %s: %w", hostfileVariable, err)
	}
	if isUnplaced("KEDGE_RUN=" + os.Getenv("KEDGE_RUN")) {
		os.Unsetenv("KEDGE_RUN")
	}
	launched, scratch := strings.Fields(string(text)), filepath.Dir(hostfile)
	var job []component
	if new(Config).inSlurm() {
		if job, err = allocation(); err != nil {
			return nil, err
		}
		setenv(stepEnv(l))
		if args, err = keepOrder(l, args, job, launched, scratch); err != nil {
			return nil, err
		}
	}
	if l != srun {
		args, err = prepareMpirun(l, args, launched, scratch, job != nil)
	} else if job != nil {
		args, err = prepareSrun(args, job, launched, hostfile)
	}
	if err != nil {
		return nil, err
	}
	return args, os.WriteFile(filepath.Join(scratch, stepStarted), nil, 0o600)
}

func prepareSrun(args []string, job []component, launched []string, hostfile string) ([]string, error) {
	if os.Setenv("SLURM_HOSTFILE", hostfile); (program{}).withinNode() == "" {
		os.Setenv("SLURM_DISTRIBUTION", "arbitrary")
	}
	args, hosts, err := placeStep(exporting(args, os.Environ()), job, launched, filepath.Dir(hostfile))
	if len(srun.programs(args)) == 1 {
		setenv(stepNodesEnv(job, hosts))
	}
	return args, err
}

func prepareMpirun(l launcher, args, launched []string, scratch string, inSlurm bool) ([]string, error) {
	if err := l.checkCounts("mpirun", args); err != nil {
		return nil, err
	}
	args = l.counted(args, len(launched))
	n := l.rankOption(args)
	if n > len(launched) {
		return nil, errcode.New(errcode.Invalid, "mpirun is told to start %d ranks, but the job has %d besides its spares'; leave out -n, or give kedge run --ranks %d", n, len(launched), n)
	}
	dir, err := os.MkdirTemp(scratch, "step-") // steps may run side by side
	if err != nil {
		return nil, err
	}
	if inSlurm && l == mpirun {
		setenv(hydraEnv(args, launched[:n]))
	}
	return placeMpirun(l, args, launched[:n], nil, dir)
}

func setenv(env []string) {
	for _, v := range env {
		name, value, _ := strings.Cut(v, "=")
		os.Setenv(name, value)
	}
}

// mustUseStep reports whether a Slurm script's plain srun would start other ranks than the job's. With --launcher, the user vouches for them.
func (s *site) mustUseStep() bool {
	return s.launcher == script && !s.Launcher && (s.Spares > 0 || s.Ranks > 1) // a program of one rank needs no srun
}

func isUnplaced(variable string) bool {
	return strings.HasPrefix(variable, "KEDGE_RUN="+rankenv.UnplacedPrefix)
}

// admitSet does for a watched program, which calls no agent, what agents do for an unplaced run.
// Files on the nodes go back to their slots, and a rank elsewhere would silently lose its own, so there --launcher is not enough.
func (s *site) admitSet(onNodes bool) error {
	bySlot := onNodes && s.launcher == script && s.inSlurm() && len(s.shape.names) > 1
	if (s.mustUseStep() || bySlot) && !hasNote(s.scratch, stepStarted) {
		return rankenv.ErrUnplaced
	}
	return nil
}

// asListed returns p's arguments with the distribution that takes the ranks from a list of hosts.
func (p program) asListed() []string {
	_, bare := p.cut(distributionOptions...)
	bare.options = append([]string{"--distribution=arbitrary"}, bare.options...)
	return arguments([]program{bare})
}

// placeStep places an srun that SLURM_HOSTFILE cannot. launched has each rank's host.
// It also returns the hosts of the step's ranks.
func placeStep(args []string, job []component, launched []string, scratch string) (placed, hosts []string, err error) {
	all := srun.programs(args)
	plain := len(all) == 1 && len(job) == 1 && all[0].number(nodeOptions...) == 0
	reshaped := plain && all[0].hasOwnShape(job[0], launched)
	if plain && !reshaped && len(launched) <= maxListed && all[0].withinNode() == "" {
		// srun follows the list whatever the distribution, but takes the number of tasks from it only for "arbitrary".
		how, _ := all[0].cut(distributionOptions...)
		if cmp.Or(how, os.Getenv("SLURM_DISTRIBUTION")) != "arbitrary" {
			args = all[0].asListed()
		}
		return args, launched[:min(len(launched), cmp.Or(srun.rankOption(args), len(launched)))], nil
	}
	if n := srun.rankOption(args); reshaped && n > len(launched) && n == job[0].tasks && len(slices.Compact(slices.Clone(launched))) < len(job[0].hosts) {
		return nil, nil, errcode.New(errcode.Invalid, "srun is told to start %d ranks, which counts the spares' as SLURM_NTASKS does; leave out -n to start the other nodes' %d", n, len(launched))
	}
	if job = slices.Clone(job); reshaped {
		job[0].perNode = 0
	}
	nodes, in, order := slices.Compact(slices.Clone(launched)), componentOf(job), positions(shapeOf(job, nil).names)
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
	if len(parts) > 1 || inSlurmsOrder(parts[0]) { // see layout.sortParts
		for _, c := range job {
			slices.SortFunc(c.hosts, func(a, b string) int { return order[a] - order[b] })
		}
	}
	shape := shapeOf(job, parts)
	for slot, n := range shape.counts {
		hosts = append(hosts, slices.Repeat(shape.names[slot:slot+1], n)...)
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
func (p program) hasOwnShape(job component, launched []string) bool {
	n, perNode := p.number(rankOptions...), p.number(perNodeOptions...) > 0
	switch {
	case n == 1, n == len(launched):
		return false
	case n == 0:
		return perNode && job.tasks == 0 // the job's number of tasks outweighs it
	}
	return perNode || n > len(launched) || n == len(job.hosts) || n == len(slices.Compact(slices.Clone(launched)))
}
