package launch

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kballard/go-shellquote"

	"halyard.example/kedge/internal/base/fault"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/ops/operator"
)

// site is where a job runs. It knows how to start processes there.
type site struct {
	*Config
	shape    shape
	launcher launcher
	local    *local.Cluster // nil on real machines
	agents   *agents        // nil if others started them
	limit    *timeLimit     // nil outside Slurm
	unguard  func()
	scratch  string // holds what a launcher reads at its start
}

// openSite fills in what c leaves to the site: the store and spares.
func openSite(ctx context.Context, c *Config, emit func(Event)) (s *site, err error) {
	s = &site{Config: c, launcher: launcherOf(c), shape: shape{ranks: c.Ranks}, unguard: func() {}}
	if s.launcher > script {
		if n := rankOption(c.Command[1:]); n != 0 && c.Ranks != 0 && n != c.Ranks {
			return nil, fault.New(fault.Invalid, "--ranks is %d, but %s is told to start %d; give only one of them", c.Ranks, c.Command[0], n)
		} else if n != 0 {
			s.shape.ranks = n
		}
		if arg, ok := placesItself(c.Command[1:]); ok && c.LocalDir == "" {
			return nil, fault.New(fault.Invalid, "kedge run chooses the hosts, so that spares can replace dead ones; remove %s from the arguments of %s", arg, c.Command[0])
		}
	}
	switch {
	case c.LocalDir != "":
		err = s.openLocal()
	case len(c.Hosts) > 0:
		err = s.openHosts(ctx, c.Hosts, rand.Text(), s.shellAgents, emit)
	case c.inSlurm():
		err = s.openSlurm(ctx, emit)
	}
	if err == nil && s.launcher != none {
		s.scratch, err = os.MkdirTemp("", "kedge-run-")
	}
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *site) close() {
	s.unguard()
	s.agents.stop()
	os.RemoveAll(s.scratch)
}

func (s *site) openLocal() (err error) {
	if s.local, err = local.Open(s.LocalDir); err != nil {
		return err
	}
	s.Store = s.local.Store()
	reserved := 0
	for _, node := range s.local.Nodes() {
		s.shape.names = append(s.shape.names, node.Name)
		if node.Spare {
			reserved++
		}
	}
	s.Spares = max(s.Spares, reserved)
	return nil
}

// openHosts uses the agents on hosts if they already serve the store, and else starts them.
func (s *site) openHosts(ctx context.Context, hosts []string, allocation string, start agentStarter, emit func(Event)) error {
	if s.Spares >= len(hosts) {
		return fault.New(fault.Invalid, "%d spares leave none of the %d nodes for the job; lower --spares or add nodes", s.Spares, len(hosts))
	}
	if s.shape.names = serving(ctx, s.Store, hosts); s.shape.names != nil {
		return nil
	}
	s.shape.names, s.shape.joining = hosts, true
	emit(Event{Kind: "agents", Text: "starting agents on " + list(hosts)})
	argv := slices.Concat([]string{s.Kedge, "agent", "--store", s.Store, "--allocation", allocation, "--nodes", strconv.Itoa(len(hosts))}, s.AgentFlags)
	var err error
	s.agents, err = startAgents(s.Config, hosts, argv, start)
	return err
}

// serving returns the names of the nodes on hosts, if a cluster has one on each.
func serving(ctx context.Context, store string, hosts []string) []string {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	leader, err := operator.Dial(ctx, store)
	if err != nil {
		return nil
	}
	defer leader.Close()
	answer, _ := leader.Do(ctx, &pb.Command{Verb: pb.Command_STATUS, Brief: true})
	onHost := map[string]string{}
	for _, n := range answer.GetStatus().GetNodes() {
		onHost[shortHost(n.Hello.GetHost())] = n.Hello.GetName()
	}
	names := make([]string, len(hosts))
	for i, host := range hosts {
		if names[i] = onHost[shortHost(host)]; names[i] == "" {
			return nil
		}
	}
	return names
}

// shortHost drops the domain of a host's name, and leaves an address whole.
func shortHost(host string) string {
	if strings.Trim(host, "0123456789.") != "" {
		host, _, _ = strings.Cut(host, ".")
	}
	return host
}

func (s *site) launch(p plan) (*job, error) {
	env := slices.Concat([]string{"KEDGE_STORE=" + s.Store}, s.Env)
	// A script may have many steps, and each must be a run of its own, as it is by Slurm's IDs.
	if s.launcher != script || !s.inSlurm() {
		env = append(env, "KEDGE_RUN="+p.run)
	}
	j := newJob(s.launcher != none)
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

func (p plan) node(rank int) *pb.Hello { return p.nodes[rank*len(p.nodes)/p.ranks] }

func (s *site) startRanks(j *job, p plan, env []string) error {
	here, err := os.Hostname()
	if err != nil {
		return err
	}
	for rank := range p.ranks {
		node := p.node(rank)
		env := slices.Concat(env, []string{"KEDGE_SOCKET=" + node.Socket}, local.RankEnv(p.run, rank, p.ranks))
		cmd := exec.Command(s.Command[0], s.Command[1:]...)
		start := cmd.Start
		switch {
		case s.local != nil:
			index := slices.Index(s.shape.names, node.Name)
			cmd = s.local.Command(context.Background(), index, s.Command[0], s.Command[1:]...)
			start = func() error { return s.local.StartRank(index, cmd) }
		case len(s.Shell) > 0:
			if cmd, _, err = s.remote(node.Host, "KILL", slices.Concat([]string{"env"}, env, s.Command)); err != nil {
				return err
			}
			start = cmd.Start
		case shortHost(node.Host) != shortHost(here):
			return fault.New(fault.Invalid, "%s is on another machine; launch with mpirun or srun, or name a remote shell, as in --shell ssh", node.Name)
		}
		if cmd.Stdin == nil && rank == 0 {
			cmd.Stdin = rewound(s.Stdin)
		}
		cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), env...), s.Stdout, s.Stderr
		if err := j.add(fmt.Sprintf("rank %d on %s", rank, node.Name), cmd, start); err != nil {
			return err
		}
	}
	return nil
}

func (s *site) startLauncher(j *job, p plan, env []string) error {
	var options []string
	var err error
	if s.local != nil {
		env, err = s.placeLocally(p, env)
	} else {
		options, env, err = s.placeOnHosts(p, env)
	}
	if err != nil {
		return err
	}
	if s.launcher > script && rankOption(s.Command[1:]) == 0 {
		options = append(options, "-n", strconv.Itoa(p.ranks))
	}
	cmd := exec.Command(s.Command[0], append(options, s.Command[1:]...)...)
	// These would make every rank the same one.
	inherited := slices.DeleteFunc(os.Environ(), func(v string) bool {
		return strings.HasPrefix(v, "KEDGE_RANK=") || strings.HasPrefix(v, "KEDGE_SIZE=")
	})
	// Open MPI would wait a second between the signals with which it ends its ranks.
	cmd.Env = slices.Concat([]string{"OMPI_MCA_odls_base_sigkill_timeout=0"}, inherited, env)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = rewound(s.Stdin), s.Stdout, s.Stderr
	return j.add(filepath.Base(s.Command[0]), cmd, cmd.Start)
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
func (s *site) placeOnHosts(p plan, env []string) (options, _ []string, err error) {
	var hosts strings.Builder
	for rank := range p.ranks {
		fmt.Fprintln(&hosts, p.node(rank).Host)
	}
	hostfile := filepath.Join(s.scratch, "hosts")
	if socket := p.nodes[0].Socket; !slices.ContainsFunc(p.nodes, func(n *pb.Hello) bool { return n.Socket != socket }) {
		env = append(env, "KEDGE_SOCKET="+socket)
	}
	if s.launcher >= mpirun {
		options = []string{"-machinefile", hostfile}
	}
	if s.launcher == openMPI {
		options = append(options, exportOptions(env)...)
		// Otherwise it sorts the hosts, and a spare would move every rank after its own.
		if _, mapped := findOption(s.Command[1:], "map-by", "N", "npernode", "npersocket", "pernode", "bynode", "rankfile"); !mapped {
			options = append(options, "--map-by", "seq")
		}
	}
	env = append(env, "KEDGE_HOSTFILE="+hostfile)
	if s.inSlurm() {
		env = append(env, stepEnv(s.launcher, hostfile)...)
	}
	return options, env, os.WriteFile(hostfile, []byte(hosts.String()), 0o600)
}

// exportOptions has Open MPI pass Kedge's variables to ranks on other hosts.
func exportOptions(env []string) (options []string) {
	for _, v := range slices.Concat(os.Environ(), env) {
		name, _, _ := strings.Cut(v, "=")
		if strings.HasPrefix(name, "KEDGE_") && name != "KEDGE_RANK" && name != "KEDGE_SIZE" && !slices.Contains(options, name) {
			options = append(options, "-x", name)
		}
	}
	return options
}
