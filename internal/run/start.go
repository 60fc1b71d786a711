package run

import (
	"cmp"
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

	"halyard.example/kedge/internal/adapt/outputs"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/mpi"
	"halyard.example/kedge/internal/launch/process"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/script"
)

func (s *site) launch(p supervisor.Plan) (*process.Job, error) {
	env := slices.Concat([]string{"KEDGE_STORE=" + s.Store, fmt.Sprint("KEDGE_LAUNCH=", p.Number), p.Memo.Env(), programsEnv(s.Command)}, s.Env)
	// A script may have many steps, and each must be a run of its own, as it is by Slurm's IDs.
	if s.launcher != mpi.Script || !s.inSlurm() {
		env = append(env, "KEDGE_RUN="+p.Run)
	}
	if p.Renew && s.watching() { // the nodes that share an output tell by the number that their launch has copied it
		env = append(env, fmt.Sprint("KEDGE_RENEW_OUTPUTS=", 1+rand.Int32N(math.MaxInt32)), openFiles())
	}
	if s.outputs != nil {
		env = append(append(env, s.outputs.Env()...), launcherFiles())
		if p.Renew {
			env = append(env, "KEDGE_STRAY_RANKS=1") // see client/c/outputs/shield.c
		}
	}
	if s.scratch != "" { // a cleaner of TMPDIR may have taken it
		if err := vfs.MakeOwnDir(s.scratch, vfs.Private); err != nil {
			return nil, err
		}
	}
	if s.slurm != nil {
		if err := s.slurm.StartSigwatch(facts.HostsOf(p.Nodes)); err != nil {
			return nil, fmt.Errorf("start a step: %w", err)
		}
	}
	if s.Simulate != nil {
		return s.simulate(p), nil
	} else if s.watching() {
		return s.launchWatched(p, env), nil
	}
	return s.startProgram(p, env)
}

func (s *site) simulate(p supervisor.Plan) *process.Job {
	return process.Go(func(ctx context.Context, done func(supervisor.Exit)) {
		var e supervisor.Exit
		if err := s.Simulate(ctx, p.Run, p.ByRank()); err != nil {
			e = supervisor.Exit{Failure: err.Error(), Code: 1}
		}
		done(e)
	})
}

// overShell reports whether a remote shell starts the processes on the nodes.
func (s *site) overShell() bool { return s.local == nil && len(s.Shell) > 0 }

func (s *site) startProgram(p supervisor.Plan, env []string) (*process.Job, error) {
	s.step = s.slurm.NewStep(s.launcher == mpi.Script)
	s.origin = originReader(s, p)
	step, origin, byTask := s.step, s.origin, s.needsFirstExit()
	explain := func(e supervisor.Exit) supervisor.Exit { return origin.Explain(step.Explain(e, byTask)) }
	j := process.New(process.Options{Gentle: s.launcher != mpi.None, Orphaned: s.step.Adopter(s.slurm), Swept: s.step.Sweeper(s.slurm), Explain: explain})
	if s.launcher != mpi.None || !s.overShell() {
		mark, err := j.StartSweeper(s.Kedge, p.Run)
		if err != nil {
			return nil, err
		}
		env = append(slices.Clip(env), mark)
	}
	start := s.startLauncher
	if s.launcher == mpi.None {
		start = s.startRanks
	}
	if err := j.Branding(func() error { return start(j, p, env) }); err != nil {
		j.End()
		return nil, err
	}
	j.Started()
	return j, nil
}

// originReader returns nil if the launcher's messages are not to be read. A script's ranks may not print into a pipe if it has outputs.
func originReader(s *site, p supervisor.Plan) *mpi.OriginReader {
	plainOnly := s.launcher == mpi.Script && len(s.Watch.Output) > 0
	if !p.Suspicious || s.launcher == mpi.None || plainOnly {
		return nil
	}
	return &mpi.OriginReader{}
}

func (s *site) startRanks(j *process.Job, p supervisor.Plan, env []string) error {
	if s.isErrand() {
		p.Nodes, p.Counts = p.Nodes[:1], []int{1}
	}
	nodes, argv := p.ByRank(), s.Command
	if s.overShell() {
		argv = slices.Concat([]string{s.Kedge, "tether"}, argv)
	}
	startRank := func(rank int) error {
		node := nodes[rank]
		env := process.Listed(slices.Concat(env, []string{"KEDGE_SOCKET=" + node.Socket}, local.RankEnv(p.Run, rank, len(nodes))))
		cmd, start, err := s.onNode(node, env, argv)
		if err != nil {
			return err
		}
		in := s.input
		if rank > 0 {
			in = &process.Input{}
		}
		feed := process.FeedHere
		if s.overShell() {
			feed = process.FeedTether
		}
		cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), env...), s.Stdout, s.Stderr
		return j.AddRank(rank, node.Name, cmd, func() error { return feed(j, in, cmd, start) })
	}
	if s.local != nil {
		return local.StartEach(len(nodes), startRank)
	}
	patient := true
	for i, wave := range waves(p.Counts) {
		patient = patient && (i == 0 || j.AwaitShells(waits.JoinWait)) // a host that has died must not hold up every wave
		for _, rank := range wave {                                    // on this thread, whose end would kill them
			if err := startRank(rank); err != nil {
				return err
			}
		}
	}
	return nil
}

// loginsAtOnce stays under the 10 past which sshd's default MaxStartups drops connections.
const loginsAtOnce = 8

// waves divides the ranks so that no node has more than loginsAtOnce in one.
func waves(counts []int) [][]int {
	all, rank := make([][]int, (slices.Max(counts)+loginsAtOnce-1)/loginsAtOnce), 0
	for _, n := range counts {
		for i := range n {
			all[i/loginsAtOnce], rank = append(all[i/loginsAtOnce], rank), rank+1
		}
	}
	return all
}

// onNode prepares argv to run on a node. Through a remote shell, it gets env.
func (s *site) onNode(node *pb.Hello, env, argv []string) (cmd *exec.Cmd, start func() error, err error) {
	here, err := os.Hostname()
	switch {
	case err != nil:
		return nil, nil, err
	case s.local != nil:
		index := slices.Index(s.shape.Names, node.Name)
		cmd = s.local.Command(context.Background(), index, argv[0], argv[1:]...)
		return cmd, func() error { return s.local.StartRank(index, cmd) }, nil
	case len(s.Shell) > 0:
		cmd, err = s.remote(node.Host, `exec "$@"`, slices.Concat([]string{"env"}, env, argv))
	case topology.ShortHost(node.Host) != topology.ShortHost(here):
		err = errcode.New(errcode.Invalid, "%s is on another machine; launch with mpirun or srun, or name a remote shell, as in --shell ssh", node.Name)
	default:
		cmd = exec.Command(argv[0], argv[1:]...)
	}
	return cmd, func() error { return cmd.Start() }, err
}

func (s *site) startLauncher(j *process.Job, p supervisor.Plan, env []string) error {
	args, err := launcherArgs(s, len(p.ByRank()))
	if err != nil {
		return err
	}
	if s.launcher > mpi.Script && s.slurm == nil || s.launcher >= mpi.Mpirun {
		args = s.launcher.Counted(args, len(p.ByRank()))
	}
	env = slices.Concat(env, outputs.LauncherEnv(s.launcher, args, slices.Concat(os.Environ(), env)))
	if s.local != nil {
		env, err = s.placeLocally(p, env)
	} else {
		args, env, err = s.placeOnHosts(p, args, env)
	}
	if err != nil {
		return err
	}
	env = process.Listed(env)
	whole := slices.Concat(os.Environ(), env)
	if s.launcher == mpi.Srun {
		args = slurm.Exporting(args, whole)
	}
	env = append(env, slurm.ExportEnv(whole)...)
	cmd := exec.Command(s.Command[0], args...)
	// These would make every rank the same one, or come from a script that has submitted this job.
	inherited := slices.DeleteFunc(os.Environ(), func(v string) bool {
		return strings.HasPrefix(v, "KEDGE_RANK=") || strings.HasPrefix(v, "KEDGE_SIZE=") || script.IsUnplaced(v)
	})
	// Open MPI would wait a second between the signals with which it ends its ranks.
	cmd.Env = slices.Concat([]string{"OMPI_MCA_odls_base_sigkill_timeout=0"}, inherited, env)
	cmd.Stdout, cmd.Stderr = s.Stdout, s.Stderr
	if s.needsFirstExit() || s.inSlurm() && s.launcher == mpi.Srun {
		cmd.Stderr = io.MultiWriter(s.step, forgiving{s.Stderr})
	}
	if s.origin != nil {
		cmd.Stderr = io.MultiWriter(s.origin, cmd.Stderr)
	}
	return j.Add(filepath.Base(s.Command[0]), cmd, func() error { return process.FeedHere(j, s.input, cmd, cmd.Start) })
}

// needsFirstExit reports whether srun's own status will not do.
func (s *site) needsFirstExit() bool {
	return s.inSlurm() && (len(s.NoRetry) > 0 || s.step.HasParts())
}

// forgiving keeps a pipe open while the log's disk is full.
type forgiving struct{ io.Writer }

func (f forgiving) Write(p []byte) (int, error) {
	_, _ = f.Writer.Write(p)
	return len(p), nil
}

// placeLocally has Open MPI start each rank through `kedge local exec`, which
// finds its node in KEDGE_NODES. With another launcher, the user says so.
func (s *site) placeLocally(p supervisor.Plan, env []string) ([]string, error) {
	names := make([]string, len(p.Nodes))
	for i, node := range p.Nodes {
		names[i] = node.Name
	}
	env = append(env, "KEDGE_NODES="+strings.Join(names, ","), "KEDGE_SOCKET="+p.Nodes[0].Socket)
	return s.startRanksThrough("exec "+quote(s.local.Binary(), "local", "exec", "--dir", s.local.Dir(), "--"), env)
}

// startRanksThrough has Open MPI put each rank's command at the end of a shell script. It would split a command of its own at spaces.
func (s *site) startRanksThrough(script string, env []string) ([]string, error) {
	wrapper := filepath.Join(s.scratch, "exec")
	const agent = `/bin/sh -c .${IFS}"$KEDGE_WRAPPER" sh`
	env = append(env, "KEDGE_WRAPPER="+wrapper, "OMPI_MCA_orte_fork_agent="+agent, "PRTE_MCA_odls_base_exec_agent="+agent)
	return env, os.WriteFile(wrapper, []byte("#!/bin/sh\n"+script+" \"$@\"\n"), 0o600)
}

// hostsAreMadeUp reports whether --shell is `kedge local shell`. A launcher would look for hosts of those names on the network.
func (c *Config) hostsAreMadeUp() bool {
	return len(c.Shell) > 2 && c.Shell[1] == "local" && c.Shell[2] == "shell" && c.LocalDir == ""
}

// keepHere has Open MPI start every rank on this machine, with the socket of its made-up host.
func (s *site) keepHere(p supervisor.Plan, env []string) (hosts, _ []string, err error) {
	here, err := os.Hostname() // its map by sequence refuses "localhost"
	if err != nil {
		return nil, nil, err
	}
	var cases strings.Builder
	for rank, node := range p.ByRank() {
		fmt.Fprintf(&cases, "%d) export %s ;;\n", rank, quote("KEDGE_SOCKET="+node.Socket))
		hosts = append(hosts, here)
	}
	env, err = s.startRanksThrough("case $OMPI_COMM_WORLD_RANK in\n"+cases.String()+"esac\nexec", env)
	return hosts, env, err
}

// placeOnHosts writes a file with each rank's host, and points the launcher at it.
func (s *site) placeOnHosts(p supervisor.Plan, args, env []string) (_, _ []string, err error) {
	hosts := facts.HostsOf(p.ByRank())
	if s.hostsAreMadeUp() {
		if hosts, env, err = s.keepHere(p, env); err != nil {
			return nil, nil, err
		}
	}
	hostfile, err := mpi.WriteHosts(s.scratch, mpi.HostfileName, hosts)
	if err != nil {
		return nil, nil, err
	}
	env = append(env, script.HostfileVariable+"="+hostfile)
	if socket := p.Nodes[0].Socket; !slices.ContainsFunc(p.Nodes, func(n *pb.Hello) bool { return n.Socket != socket }) {
		env = append(env, "KEDGE_SOCKET="+socket)
	}
	if s.inSlurm() {
		env = append(append(env, slurm.StepEnv(s.launcher)...), s.sparesEnv(p))
		if s.launcher == mpi.Script && !s.Launcher && len(hosts) > 1 {
			env = append(env, rankenv.StartsRanks(os.Getpid()))
		}
	}
	var dealing mpi.Dealing
	switch {
	case s.alone:
	case s.launcher >= mpi.Mpirun:
		if s.launcher == mpi.Mpirun && s.inSlurm() {
			hydra, err := mpi.HydraEnv(args, hosts)
			if err != nil {
				return nil, nil, err
			}
			env = append(env, hydra...)
		}
		args, err = mpi.PlaceMpirun(s.launcher, args, hosts, process.Listed(env), s.scratch)
		dealing = s.launcher.Deals(len(hosts))
	case s.launcher == mpi.Srun && s.inSlurm():
		var more []string
		args, more, err = s.slurm.Place(hosts, s.scratch)
		args, env, dealing = slurm.WithSigwatch(args, s.Kedge), append(env, more...), s.slurm.Dealing()
	case s.mustUseStep() && (s.Ranks != 1 || s.reserve != nil || len(s.Hosts) > 0): // or else the command may be the one rank, beside an agent
		env = append(env, "KEDGE_RUN="+rankenv.UnplacedPrefix+p.Run)
	}
	// Whether a set's files are on the nodes is known only at its save.
	return args, env, cmp.Or(err, script.NoteDealing(s.scratch, dealing), s.admitBlocks(false))
}
