package run

import (
	"cmp"
	"context"
	"crypto/rand"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"halyard.example/kedge/internal/adapt/outputs"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/mpi"
	"halyard.example/kedge/internal/launch/process"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/reach"
	"halyard.example/kedge/internal/run/script"
)

// site is where a job runs. It knows how to start processes there.
type site struct {
	*Config    // a copy, in which it fills in what the user has left to it
	takesOver  bool
	launches   string      // how the names of its runs begin
	self       *slurm.Self // nil unless Slurm starts the ranks
	member     *membership // nil outside an ensemble
	shape      supervisor.Shape
	launcher   mpi.Launcher
	local      *local.Cluster    // nil on real machines
	agents     *agents           // nil if others started them
	slurm      *slurm.Allocation // nil outside Slurm
	limit      *slurm.Tracker    // nil outside a Slurm job, whoever starts the ranks
	reserve    *reserve          // nil outside an ensemble
	step       *slurm.Step       // of the last launch
	origin     *mpi.OriginReader // likewise, or nil
	allocation string            // of the agents that it started, or would have
	keepers    string            // the allocation that had the job at the start, if that was one of keepers
	alone      bool              // the job and its one agent are on this machine
	emit       func(Event)
	input      *process.Input
	scratch    string // holds what a launcher reads at its start
	outputs    *outputs.Guard

	heard atomic.Pointer[pb.Status] // the last

	afterFinish  bool   // the store's last `kedge run` finished
	stayed       uint64 // what its stayingScript gave
	lastSet      atomic.Pointer[watchedSet]
	localOutputs atomic.Bool // a watched job appends to files on its nodes
	roster       roster
}

// open learns the site's shape, and starts its agents.
func (s *site) open(ctx context.Context) (err error) {
	c, emit := s.Config, s.emit
	s.launcher, s.shape, s.input = mpi.LauncherOf(c.Command[0]), supervisor.Shape{Ranks: c.Ranks}, process.NewInput(c.Stdin)
	if s.launcher == mpi.None && (c.Launcher || c.inSlurm()) {
		s.launcher = mpi.Script
	}
	if c.hostsAreMadeUp() && (s.launcher == mpi.Srun || s.launcher == mpi.Mpirun) {
		return errcode.New(errcode.Invalid, "%s cannot start ranks on the hosts of `kedge local shell`; use Open MPI's mpirun, or name the program itself", c.Command[0])
	}
	if s.launcher > mpi.Script {
		if n := s.launcher.RankOption(c.Command[1:]); n != 0 && c.Ranks != 0 && n != c.Ranks {
			return errcode.New(errcode.Invalid, "--ranks is %d, but %s is told to start %d; give only one of them", c.Ranks, c.Command[0], n)
		} else if n != 0 {
			s.shape.Ranks = n
		}
		if err := s.launcher.CheckCounts(c.Command[0], c.Command[1:]); err != nil && (s.launcher != mpi.Srun || !c.inSlurm()) {
			return err
		}
		if arg, ok := s.launcher.PlacesItself(c.Command[1:]); ok && c.LocalDir == "" {
			return script.OwnHosts(arg, c.Command[0])
		}
	}
	switch {
	case c.LocalDir != "":
		err = s.openLocal()
	case c.inSlurm():
		err = s.openSlurm(ctx)
	case c.Ensemble.Place != "":
		err = s.memberOfHosts(ctx)
	case len(c.Hosts) > 0:
		s.countAsPBS()
		err = s.openHosts(ctx, c.Hosts, newAllocation(), s.shellAgents, emit)
	default:
		s.countAsPBS()
		err = s.openAlone(ctx, emit)
	}
	if s.limit = s.slurm.Tracker(); err == nil && s.slurm == nil && slurm.Inside() {
		var unknown error
		if s.limit, unknown = slurm.Track(ctx); unknown != nil {
			emit(Event{Kind: "halt", Text: "the Slurm job's end is not known yet, and --deadline can give it: " + unknown.Error()})
		}
	}
	if err = cmp.Or(err, checkShape(s)); err == nil {
		s.outputs, err = s.keepOutputs()
	}
	s.shape.Ordered, s.shape.Direct, s.shape.Scheduled = s.shape.Ordered || s.needsOrder(), s.launcher > mpi.Script, s.slurm != nil
	s.shape.Scripted, s.shape.PerRank = s.launcher == mpi.Script && s.local == nil, s.launcher == mpi.None && c.Simulate == nil
	if err == nil && s.launcher != mpi.None {
		s.scratch, err = os.MkdirTemp("", "kedge-run-")
	}
	if err != nil {
		s.close()
	}
	return err
}

// needsOrder reports whether the launcher may sort the hosts, and the slots must be in that order too. They must if the job
// may keep files on its nodes, which are put back by slot, or is large. A script may do anything with its hosts.
func (s *site) needsOrder() bool {
	if s.launcher == mpi.Script {
		return s.local == nil && (s.watching() || s.inSlurm()) // as with `kedge files`
	}
	mapsItself := s.launcher >= mpi.OpenMPI && mpi.MapsItself(s.Command[1:])
	followsSlurm := s.launcher == mpi.Mpirun && s.inSlurm() && mpi.IsIntels(s.Command[0])
	return s.local == nil && (s.watching() && mapsItself || followsSlurm || s.launcher.InBlocks(s.shape.Ranks))
}

func (s *site) close() {
	s.slurm.Close(s.agents.stop)
	os.RemoveAll(s.scratch)
}

func (s *site) openLocal() (err error) {
	if s.local, err = local.Open(s.LocalDir); err != nil {
		return err
	}
	reserved := 0
	for _, node := range s.local.Nodes() {
		s.shape.Names = append(s.shape.Names, node.Name)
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
	status := peek(ctx, s.Store)
	if followKeepers(s, status); !facts.WithKeepers(status) {
		if s.shape.Names = serving(status, hosts); s.shape.Names != nil {
			return nil
		}
	}
	return s.startAgents(ctx, hosts, allocation, start, emit)
}

func (s *site) startAgents(ctx context.Context, hosts []string, allocation string, start agentStarter, emit func(Event)) error {
	if s.ownSpares() >= len(hosts) {
		return supervisor.TooManySpares(s.Spares, len(hosts))
	}
	if err := probeStore(ctx, s.Store); err != nil {
		return err
	}
	s.shape.Names, s.shape.Joining, s.shape.Allocation, s.allocation = hosts, true, allocation, allocation
	emit(Event{Kind: "agents", Text: "starting agents on " + facts.List(hosts)})
	argv := slices.Concat([]string{s.Kedge, "agent", "--store", s.Store, "--allocation", allocation, "--nodes", strconv.Itoa(len(hosts)), "--tethered", "--launches", s.launches}, s.AgentFlags)
	if s.Notify != "" && len(s.Shell) > 0 && !s.isErrand() {
		argv = append(argv, "--notify-if-lost", s.Notify)
	}
	if s.takesOver {
		argv = append(argv, "--take-over")
	}
	var err error
	s.agents, err = startAgents(s.Config, hosts, argv, start)
	return err
}

// newAllocation names agents that last only as long as this supervisor.
func newAllocation() string { return rankenv.LaunchPrefix + rand.Text() }

// errServed has Run begin again. A cluster that is frozen or cut off can miss the first look for one.
var errServed = errcode.New(errcode.Denied, "other agents turn out to serve the store")

// checkFree refuses a cluster whose agents would end with the supervisor that this one replaced.
func (s *site) checkFree(status *pb.Status) error {
	allocation := facts.LeaderOf(status).GetAllocation()
	launched := strings.HasPrefix(status.GetRun().GetId(), rankenv.LaunchPrefix) && status.Run.Connected > 0
	tethered := facts.LeaderOf(status).GetTethered() || strings.HasPrefix(allocation, rankenv.LaunchPrefix)
	if tethered && allocation != s.allocation || strings.HasPrefix(allocation, "slurm-") && launched {
		return errTaken
	} else if s.agents != nil && facts.LeaderOf(status) != nil && allocation != s.allocation && (s.alone || serving(status, s.shape.Names) != nil) {
		return errServed
	}
	return nil
}

// peek returns the status of a cluster that already serves the store, or nil.
func peek(ctx context.Context, store string) *pb.Status {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		if leaseHasEnded(ctx, store) {
			cancel()
		}
	}()
	return reach.StatusWithin(ctx, store, waits.PeekTimeout)
}

// serving returns the names of the nodes on hosts, if the cluster has one on each.
func serving(status *pb.Status, hosts []string) []string {
	onHost := map[string]string{}
	for _, n := range status.GetNodes() {
		onHost[topology.ShortHost(n.Hello.GetHost())] = n.Hello.GetName()
	}
	names := make([]string, len(hosts))
	for i, host := range hosts {
		if names[i] = onHost[topology.ShortHost(host)]; names[i] == "" {
			return nil
		}
	}
	return names
}
