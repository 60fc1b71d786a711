package launch

import (
	"context"
	"crypto/rand"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/firststart"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/outputs"
)

// site is where a job runs. It knows how to start processes there.
type site struct {
	*Config
	shape      shape
	launcher   launcher
	local      *local.Cluster // nil on real machines
	agents     *agents        // nil if others started them
	limit      *timeLimit     // nil outside Slurm
	orphans    *orphans       // nil outside Slurm
	job        []component    // nil outside Slurm
	parts      []part         // of the command, in Slurm
	allocation string         // of the agents that it started, or would have
	alone      bool           // the job and its one agent are on this machine
	removed    []string       // of the nodes that it began with, those that Slurm has taken out of the job
	witness    *witness       // of the last launch, in Slurm, if agents is nil
	unguard    func()
	emit       func(Event)
	input      *input
	scratch    string // holds what a launcher reads at its start
	outputs    *outputs.Keeper

	slurmTurn firststart.Turn
	heard     atomic.Pointer[pb.Status] // the last

	afterFinish  bool        // the store's last `kedge run` finished
	stayed       uint64      // what its stayingScript gave
	localOutputs atomic.Bool // a watched job appends to files on its nodes
}

// openSite fills in what c leaves to the site: the store and spares.
func openSite(ctx context.Context, c *Config, emit func(Event)) (s *site, err error) {
	s = &site{Config: c, launcher: launcherOf(c), shape: shape{ranks: c.Ranks}, unguard: func() {}, emit: emit, input: newInput(c.Stdin)}
	if s.launcher > script {
		if n := s.launcher.rankOption(c.Command[1:]); n != 0 && c.Ranks != 0 && n != c.Ranks {
			return nil, errcode.New(errcode.Invalid, "--ranks is %d, but %s is told to start %d; give only one of them", c.Ranks, c.Command[0], n)
		} else if n != 0 {
			s.shape.ranks = n
		}
		if err := s.launcher.checkCounts(c.Command[0], c.Command[1:]); err != nil && (s.launcher != srun || !c.inSlurm()) {
			return nil, err
		}
		if arg, ok := s.launcher.placesItself(c.Command[1:]); ok && c.LocalDir == "" {
			return nil, ownHosts(arg, c.Command[0])
		}
	}
	switch {
	case c.LocalDir != "":
		err = s.openLocal()
	case len(c.Hosts) > 0:
		err = s.openHosts(ctx, c.Hosts, newAllocation(), s.shellAgents, emit)
	case c.inSlurm():
		err = s.openSlurm(ctx, emit)
	default:
		err = s.openAlone(ctx, emit)
	}
	if err == nil {
		s.outputs, err = s.keepOutputs()
	}
	s.shape.ordered, s.shape.direct, s.shape.scheduled = s.needsOrder(), s.launcher > script, s.job != nil
	s.shape.scripted = s.launcher == script && s.local == nil
	if err == nil && s.launcher != none {
		s.scratch, err = os.MkdirTemp("", "kedge-run-")
	}
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func ownHosts(option, launcher string) error {
	return errcode.New(errcode.Invalid, "kedge run chooses the hosts, so that spares can replace dead ones; remove %s from the arguments of %s", option, launcher)
}

// needsOrder reports whether the job may keep files on its nodes, and its launcher may sort the hosts. Its
// files are put back by slot, so the slots must be in that order too. A script may do anything with its hosts.
func (s *site) needsOrder() bool {
	if s.launcher == script {
		return s.local == nil && (s.watching() || s.inSlurm()) // as with `kedge files`
	}
	return s.local == nil && s.watching() && s.launcher >= openMPI && mapsItself(s.Command[1:])
}

func (s *site) close() {
	s.unguard()
	s.witness.dismiss()
	s.input.close()
	s.agents.stop()
	s.orphans.close()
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
	s.allocation = allocation
	if s.shape.names = serving(peek(ctx, s.Store), hosts); s.shape.names != nil {
		return nil
	}
	return s.startAgents(ctx, hosts, allocation, start, emit)
}

func (s *site) startAgents(ctx context.Context, hosts []string, allocation string, start agentStarter, emit func(Event)) error {
	if s.Spares >= len(hosts) {
		return tooManySpares(s.Spares, len(hosts))
	}
	if err := probeStore(ctx, s.Store); err != nil {
		return err
	}
	s.shape.names, s.shape.joining, s.allocation = hosts, true, allocation
	emit(Event{Kind: "agents", Text: "starting agents on " + list(hosts)})
	argv := slices.Concat([]string{s.Kedge, "agent", "--store", s.Store, "--allocation", allocation, "--nodes", strconv.Itoa(len(hosts)), "--tethered"}, s.AgentFlags)
	var err error
	s.agents, err = startAgents(s.Config, hosts, argv, start)
	return err
}

// newAllocation names agents that last only as long as this supervisor.
func newAllocation() string { return runPrefix + rand.Text() }

// errServed has Run begin again. A cluster that is frozen or cut off can miss the first look for one.
var errServed = errcode.New(errcode.Denied, "other agents turn out to serve the store")

// checkFree refuses a cluster whose agents would end with the supervisor that this one replaced.
func (s *site) checkFree(status *pb.Status) error {
	allocation := leaderOf(status).GetAllocation()
	launched := strings.HasPrefix(status.GetRun().GetId(), runPrefix) && status.Run.Connected > 0
	if strings.HasPrefix(allocation, runPrefix) && allocation != s.allocation || strings.HasPrefix(allocation, "slurm-") && launched {
		return errcode.New(errcode.Denied, "another `kedge run` has a job on this store; stop it with `kedge halt`, or give this one a store of its own")
	} else if s.agents != nil && leaderOf(status) != nil && allocation != s.allocation && (s.alone || serving(status, s.shape.names) != nil) {
		return errServed
	}
	return nil
}

// peek returns the status of a cluster that already serves the store, or nil.
func peek(ctx context.Context, store string) *pb.Status {
	ctx, cancel := context.WithTimeout(ctx, peekTimeout)
	defer cancel()
	leader, err := operator.Dial(ctx, store)
	if err != nil {
		return nil
	}
	defer leader.Close()
	answer, _ := leader.Do(ctx, &pb.Command{Verb: pb.Command_STATUS, Brief: true})
	return answer.GetStatus()
}

// serving returns the names of the nodes on hosts, if the cluster has one on each.
func serving(status *pb.Status, hosts []string) []string {
	onHost := map[string]string{}
	for _, n := range status.GetNodes() {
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
