// Package slurm is all that `kedge run` asks of Slurm or tells it: the job's nodes, steps, time limit and requeue.
package slurm

import (
	"context"
	"fmt"
	"os"
	"slices"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/launch/firststart"
	"halyard.example/kedge/internal/launch/mpi"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/launch/waits"
)

// Request is the job that `kedge run` has been given.
type Request struct {
	Self    *Self
	Requeue bool
	Retried bool // by a workflow tool, so Kedge must never requeue it

	GuardFlags []string // for `kedge guard`

	Launcher      mpi.Launcher
	Args          []string // the launcher's
	Ranks, Spares int
	Hosts         []string // those of the job's that it may use; nil: all
	Member        bool     // of an ensemble, which says later which of those it gets
	Nodes         int      // the most that its ranks may have; 0: all but the spares
	Watched       bool
	Kedge         string // the command
	Patience      Patience
	Emit          func(supervisor.Event)
}

// Allocation is this Slurm job, for as long as one `kedge run` supervises it. What follows the job's
// end, nodes, signals and orphans also takes a nil one, for a site that has no Slurm.
type Allocation struct {
	job      Job
	parts    []part      // of the command
	dealing  mpi.Dealing // if that is an srun
	step     *Step       // of the last launch
	turn     firststart.Turn
	tracker  *Tracker
	orphans  *orphans
	sigwatch *sigwatch // of the last launch, if it has one
	vacate   func()    // for its neighbours
}

// Open divides the job's nodes, and starts to follow its time limit and guard its first node.
func Open(ctx context.Context, r Request) (a *Allocation, s supervisor.Shape, err error) {
	if envInt("SLURM_STEP_NUM_TASKS") > 1 {
		return nil, s, errcode.New(errcode.Invalid, "kedge run was started once for each task; put it before srun, as in: kedge run -- srun ./model")
	}
	a = new(Allocation)
	usable, err := a.divide(r)
	// A script's own steps may be in blocks too.
	if err == nil && (slices.ContainsFunc(a.parts, isInBlocks) || r.Launcher == mpi.Script && (r.Watched || mpi.Srun.InBlocks(ranksOf(a.parts)))) {
		if a.job.learnOrder(ctx) {
			usable, err = a.divide(r)
		} else {
			r.Emit(supervisor.Event{Kind: "slurm", Text: "srun has not shown in which order it deals ranks to the nodes, so Kedge goes by SLURM_JOB_NODELIST"})
		}
	}
	if err != nil {
		return nil, s, err
	}
	if a.turn, err = askTurn(ctx, r.Patience, r.Watched); err != nil {
		return nil, s, err
	}
	a.tracker = newTracker(ctx, a.job.hosts(), r.Self.first)
	a.orphans = newOrphans(a.job, func(err error) {
		r.Emit(supervisor.Event{Kind: "wait", Text: "waiting for Slurm to end an earlier launch: " + err.Error()})
	})
	first := 0
	if s, a.vacate = shapeFor(usable, a.parts, r), func() {}; len(a.job) == 1 && r.Hosts == nil && !r.Member {
		first, a.vacate = makeRoom(len(s.Counts), len(s.Names))
	}
	for slot := range s.Slots {
		s.Slots[slot] += first
	}
	if r.Member { // it has yet to hear which nodes it gets
		s.Slots = nil
	}
	a.dealing = usable.dealing(a.parts)
	if first > 0 {
		r.Emit(supervisor.Event{Kind: "agents", Text: "another `kedge run` has the job's first nodes; with --ensemble, they would not take the same spare either"})
	}
	if r.Self.opened { // what it was told at the start may be old
		a.tracker.Reread(ctx, waits.SlurmEvery)
	} else {
		r.Self.opened = true
		for _, doubt := range doubts(ctx, r.Self.first, r) {
			r.Emit(supervisor.Event{Kind: "slurm", Text: doubt})
		}
	}
	unguard := a.guard(r, a.job.hosts())
	r.Self.Unguard()
	r.Self.unguard = unguard
	return a, s, nil
}

// divide returns the nodes that the command may use.
func (a *Allocation) divide(r Request) (usable Job, err error) {
	if a.job, err = ThisJob(); err != nil {
		return nil, err
	}
	if usable, err = a.job.narrow(r.Hosts, r.Member); err != nil {
		return nil, err
	}
	a.parts, err = divideJob(usable, r)
	return usable, err
}

// Close releases the sigwatch, has the caller stop its own steps, and cancels what is left.
func (a *Allocation) Close(stopSteps func()) {
	if a != nil {
		a.vacate()
		a.sigwatch.dismiss()
		defer a.orphans.close()
	}
	stopSteps()
}

// Name differs for each run of a job that is requeued. So it does for each `kedge run` of a
// rehearsal, whose agents would otherwise wait for the diskless ones before them to return.
func (a *Allocation) Name() string {
	if os.Getenv("KEDGE_REHEARSAL_STORE") != "" {
		return fmt.Sprint(allocationName(), ".", os.Getpid())
	}
	return allocationName()
}

// Job returns the nodes that the allocation began with.
func (a *Allocation) Job() Job { return a.job }

// Tracker follows its end and its nodes.
func (a *Allocation) Tracker() *Tracker {
	if a == nil {
		return nil
	}
	return a.tracker
}

// ByComponent groups those of hosts that the job still has, since a step serves only one component.
func (a *Allocation) ByComponent(hosts []string) [][]string {
	groups, in := make([][]string, len(a.job)), componentOf(a.job)
	for _, host := range without(hosts, a.tracker.Removed()) {
		groups[in[host]] = append(groups[in[host]], host)
	}
	return slices.DeleteFunc(groups, func(group []string) bool { return len(group) == 0 })
}

// Dealing returns how the job's srun deals its ranks.
func (a *Allocation) Dealing() mpi.Dealing { return a.dealing }

// Place returns the arguments and variables with which the job's srun starts its ranks on hosts. It writes their lists in dir.
func (a *Allocation) Place(hosts []string, dir string) (args, env []string, err error) {
	if len(a.parts) == 1 { // a job with --sizes may have fewer than it began with
		a.parts[0].ranks, a.parts[0].nodes = len(hosts), len(mpi.Nodes(hosts))
	}
	first := 0
	for _, p := range a.parts {
		a.step.hosts, first = append(a.step.hosts, hosts[first]), first+p.ranks
	}
	if len(a.parts) == 1 {
		env = stepNodesEnv(a.job, hosts)
	}
	args, err = placeSrun(a.parts, hosts, len(a.job), dir)
	return args, env, err
}
