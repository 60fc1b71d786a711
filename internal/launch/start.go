package launch

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kballard/go-shellquote"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/local"
)

// hostfileName is the file in a site's scratch directory that has each rank's host.
const hostfileName, hostfileVariable = "hosts", "KEDGE_HOSTFILE"

func (s *site) launch(p plan) (*job, error) {
	env := slices.Concat([]string{"KEDGE_STORE=" + s.Store, fmt.Sprint("KEDGE_LAUNCH=", p.number)}, s.Env)
	// A script may have many steps, and each must be a run of its own, as it is by Slurm's IDs.
	if s.launcher != script || !s.inSlurm() {
		env = append(env, "KEDGE_RUN="+p.run)
	}
	if p.renew && s.watching() { // the nodes that share an output tell by the number that their launch has copied it
		env = append(env, fmt.Sprint("KEDGE_RENEW_OUTPUTS=", 1+rand.Int32N(math.MaxInt32)), openFiles())
	}
	if s.outputs != nil {
		env = append(append(env, s.outputs.Env()...), launcherFiles())
	}
	if err := s.startWitness(p.nodes[0].Host); err != nil {
		return nil, fmt.Errorf("start a step: %w", err)
	}
	if s.Simulate != nil {
		return s.simulate(p), nil
	} else if s.watching() {
		return s.launchWatched(p, env), nil
	}
	return s.startProgram(p, env)
}

func (s *site) simulate(p plan) *job {
	j := s.newJob(false)
	ctx, cancel := context.WithCancel(context.Background())
	j.cancel = cancel
	j.alive.Go(func() {
		defer cancel()
		if err := s.Simulate(ctx, p.run, p.byRank()); err != nil {
			j.finish(exit{failure: err.Error(), code: 1})
		}
	})
	j.started()
	return j
}

// overShell reports whether a remote shell starts the processes on the nodes.
func (s *site) overShell() bool { return s.local == nil && len(s.Shell) > 0 }

func (s *site) startProgram(p plan, env []string) (j *job, err error) {
	j = s.newJob(s.launcher != none)
	if s.launcher != none || !s.overShell() {
		if j.sweeper, err = startSweeper(s.Kedge, p.run); err != nil {
			return nil, err
		}
		env = append(slices.Clip(env), markVariable+"="+p.run)
	}
	start := s.startLauncher
	if s.launcher == none {
		start = s.startRanks
	}
	if err := start(j, p, env); err != nil {
		j.end()
		return nil, err
	}
	j.started()
	return j, nil
}

func (s *site) startRanks(j *job, p plan, env []string) error {
	nodes, argv := p.byRank(), s.Command
	if s.overShell() {
		argv = slices.Concat([]string{s.Kedge, "tether"}, argv)
	}
	for rank, node := range nodes {
		env := slices.Concat(env, []string{"KEDGE_SOCKET=" + node.Socket}, local.RankEnv(p.run, rank, len(nodes)))
		cmd, start, err := s.onNode(node, env, argv)
		if err != nil {
			return err
		}
		in := s.input
		if rank > 0 {
			in = &input{}
		}
		feed := feedHere
		if s.overShell() {
			feed = feedTether
		}
		cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), env...), s.Stdout, s.Stderr
		if err := j.add(fmt.Sprintf("rank %d on %s", rank, node.Name), cmd, func() error { return feed(j, in, cmd, start) }); err != nil {
			return err
		}
	}
	return nil
}

// feedHere starts a process of j, and gives it its input.
func feedHere(j *job, in *input, cmd *exec.Cmd, start func() error) error {
	stdin, started, err := in.open(j.loseInput)
	if err != nil {
		return err
	}
	defer started()
	cmd.Stdin = stdin
	return start()
}

// feedTether is feedHere for a remote shell that runs a Tether.
func feedTether(j *job, in *input, cmd *exec.Cmd, start func() error) error {
	rope, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	go func() {
		if err := sendInput(rope, in.reader()); err != nil {
			j.loseInput(err)
		}
	}()
	return start()
}

// onNode prepares argv to run on a node. Through a remote shell, it gets env.
func (s *site) onNode(node *pb.Hello, env, argv []string) (cmd *exec.Cmd, start func() error, err error) {
	here, err := os.Hostname()
	switch {
	case err != nil:
		return nil, nil, err
	case s.local != nil:
		index := slices.Index(s.shape.names, node.Name)
		cmd = s.local.Command(context.Background(), index, argv[0], argv[1:]...)
		return cmd, func() error { return s.local.StartRank(index, cmd) }, nil
	case len(s.Shell) > 0:
		cmd, err = s.remote(node.Host, `exec "$@"`, slices.Concat([]string{"env"}, env, argv))
	case shortHost(node.Host) != shortHost(here):
		err = errcode.New(errcode.Invalid, "%s is on another machine; launch with mpirun or srun, or name a remote shell, as in --shell ssh", node.Name)
	default:
		cmd = exec.Command(argv[0], argv[1:]...)
	}
	return cmd, func() error { return cmd.Start() }, err
}

func (s *site) startLauncher(j *job, p plan, env []string) error {
	args := s.Command[1:]
	if s.launcher > script && s.parts == nil || s.launcher >= mpirun {
		args = s.launcher.counted(args, len(p.byRank()))
	}
	var err error
	if s.local != nil {
		env, err = s.placeLocally(p, env)
	} else {
		args, env, err = s.placeOnHosts(p, args, env)
	}
	if err != nil {
		return err
	}
	whole := slices.Concat(os.Environ(), env)
	if s.launcher == srun {
		args = exporting(args, whole)
	}
	env = append(env, exportEnv(whole)...)
	cmd := exec.Command(s.Command[0], args...)
	// These would make every rank the same one, or come from a script that has submitted this job.
	inherited := slices.DeleteFunc(os.Environ(), func(v string) bool {
		return strings.HasPrefix(v, "KEDGE_RANK=") || strings.HasPrefix(v, "KEDGE_SIZE=") || isUnplaced(v)
	})
	// Open MPI would wait a second between the signals with which it ends its ranks.
	cmd.Env = slices.Concat([]string{"OMPI_MCA_odls_base_sigkill_timeout=0"}, inherited, env)
	cmd.Stdout, cmd.Stderr = s.Stdout, s.Stderr
	if (len(s.NoRetry) > 0 || len(s.parts) > 1) && s.inSlurm() {
		cmd.Stderr = io.MultiWriter(&j.task, s.Stderr)
	}
	return j.add(filepath.Base(s.Command[0]), cmd, func() error { return feedHere(j, s.input, cmd, cmd.Start) })
}

// placeLocally has Open MPI start each rank through `kedge local exec`, which
// finds its node in KEDGE_NODES. With another launcher, the user says so.
func (s *site) placeLocally(p plan, env []string) ([]string, error) {
	names := make([]string, len(p.nodes))
	for i, node := range p.nodes {
		names[i] = node.Name
	}
	// A script, because Open MPI splits the command at spaces.
	wrapper := filepath.Join(s.scratch, "exec")
	text := "#!/bin/sh\nexec " + shellquote.Join(s.local.Binary(), "local", "exec", "--dir", s.local.Dir(), "--") + " \"$@\"\n"
	env = append(env, "KEDGE_NODES="+strings.Join(names, ","), "KEDGE_SOCKET="+p.nodes[0].Socket,
		"OMPI_MCA_orte_fork_agent=/bin/sh "+wrapper, "PRTE_MCA_odls_base_exec_agent=/bin/sh "+wrapper)
	return env, os.WriteFile(wrapper, []byte(text), 0o600)
}

// placeOnHosts writes a file with each rank's host, and points the launcher at it.
func (s *site) placeOnHosts(p plan, args, env []string) (_, _ []string, err error) {
	hosts := hostsOf(p.byRank())
	hostfile, err := writeHosts(s.scratch, hostfileName, hosts)
	if err != nil {
		return nil, nil, err
	}
	env = append(env, hostfileVariable+"="+hostfile)
	if socket := p.nodes[0].Socket; !slices.ContainsFunc(p.nodes, func(n *pb.Hello) bool { return n.Socket != socket }) {
		env = append(env, "KEDGE_SOCKET="+socket)
	}
	if s.inSlurm() {
		env = append(append(env, stepEnv(s.launcher)...), sparesEnv(p))
	}
	switch {
	case s.alone:
	case s.launcher >= mpirun:
		if s.launcher == mpirun && s.inSlurm() {
			env = append(env, hydraEnv(args, hosts)...)
		}
		args, err = placeMpirun(s.launcher, args, hosts, env, s.scratch)
	case s.launcher == srun && s.inSlurm():
		if len(s.parts) == 1 {
			env = append(env, stepNodesEnv(s.job, hosts)...)
		}
		args, err = placeSrun(s.parts, hosts, len(s.job), s.scratch)
	case s.mustUseStep():
		env = append(env, "KEDGE_RUN="+rankenv.UnplacedPrefix+p.run)
	}
	return args, env, err
}
