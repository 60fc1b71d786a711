package run

import (
	"cmp"
	"context"
	"os"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/launch/ending"
	"halyard.example/kedge/internal/launch/mpi"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/windup"
)

// inSlurm reports whether Slurm starts the ranks. Hosts that a shell reaches need not be the job's, but srun knows no others.
func (c *Config) inSlurm() bool {
	return slurm.Inside() && c.LocalDir == "" && (len(c.Hosts) == 0 || len(c.Shell) == 0 || mpi.IsSrun(c.Command[0]))
}

func patience(c *Config, emit func(Event)) slurm.Patience {
	return slurm.Patience{Limit: c.NodeWait, Emit: emit}
}

// meetSlurm waits for a pause, and then for the controller's answer. It returns a result if a signal or the deadline comes first.
// A warning of the time limit does not count if the job is to be requeued, since that needs the controller too.
func meetSlurm(ctx context.Context, r *runner, pause time.Duration) (*Result, error) {
	overtaken := func() bool {
		asked := slices.ContainsFunc(r.signalsSoFar(), func(s os.Signal) bool { return isRequest(s) || !r.Requeue })
		late := !r.Deadline.IsZero() && time.Now().After(r.Deadline)
		return asked || late
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for rpc.Sleep(ctx, waits.LookEvery) && !overtaken() {
		}
	}()
	rpc.Sleep(ctx, pause)
	r.self.Unguard()
	self, err := slurm.Identify(ctx, patience(&r.Config, r.emit))
	if r.self = cmp.Or(self, r.self); err != nil && overtaken() {
		cause := ending.Outage
		if slices.ContainsFunc(r.signalsSoFar(), isRequest) {
			cause = ending.Signal
		}
		return &Result{Outcome: Stopped, Cause: cause, Reason: "stopped waiting for Slurm: " + err.Error()}, nil
	}
	return nil, err
}

func (s *site) openSlurm(ctx context.Context) (err error) {
	request := slurm.Request{Self: s.self, Requeue: s.Requeue, Retried: s.Leg.IsSet() || s.AsKeepers, Patience: patience(s.Config, s.emit), Launcher: s.launcher, Args: s.Command[1:], Ranks: s.shape.Ranks, Spares: s.Spares,
		Hosts: s.Hosts, Member: s.Ensemble.Place != "", Nodes: s.Ensemble.Nodes, Watched: s.watching(), Kedge: s.Kedge, Emit: s.emit}
	request.GuardFlags = guardOf(ctx, s, request.Retried).Flags()
	if s.slurm, s.shape, err = slurm.Open(ctx, request); err != nil {
		return err
	}
	start, probe := s.slurmAgents, s.slurmStep
	if len(s.Hosts) > 0 && len(s.Shell) > 0 {
		start, probe = s.shellAgents, s.shellAgents
	}
	if request.Member {
		s.reserve = &reserve{site: s, allocation: s.slurm.Name(), start: start, probe: probe}
		return s.join(ctx, s.slurm.Name(), s.shape.Names, len(s.shape.Counts))
	}
	s.Spares = len(s.shape.Names) - len(s.shape.Counts)
	return s.openHosts(ctx, s.shape.Names, s.slurmAllocation(ctx), start, s.emit)
}

// slurmAllocation names the agents. Another cluster, or a new one, may have given the store's last job the same ID. Under that name they would wait for its nodes.
func (s *site) slurmAllocation(ctx context.Context) string {
	name := s.slurm.Name()
	entry, _ := lastEntry(ctx, s.Store) // the start reads the store again, and waits for it
	if entry.GetAllocation() != name {
		return name
	}
	for _, node := range entry.Roster {
		if s.slurm.Job().Has(node.Name) {
			return name
		}
	}
	if peek(ctx, s.Store) != nil { // agents that were started by hand may have any names
		return name
	}
	return name + ".again"
}

func (s *site) slurmAgents(hosts, argv []string) (commands []tethered, err error) {
	for _, own := range s.slurm.ByComponent(hosts) {
		step, err := s.slurmStep(own, argv)
		if err != nil {
			return nil, err
		}
		commands = append(commands, step...)
	}
	return commands, nil
}

// slurmStep is for the hosts of one component.
func (s *site) slurmStep(hosts, argv []string) ([]tethered, error) {
	const named = `exec "$@" --name "$SLURMD_NODENAME" --host "$SLURMD_NODENAME"`
	cmd := s.slurm.Job().OwnSrun(context.Background(), "kedge-agent", hosts, append([]string{"sh", "-c", named, "sh"}, argv...)...)
	rope, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	return []tethered{{Cmd: cmd, rope: windup.Dismissible(rope), hosts: hosts, step: s.slurm.Tracker()}}, nil
}
