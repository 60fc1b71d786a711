package run

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kballard/go-shellquote"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/ending"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/launch/turns"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/reach"
	"halyard.example/kedge/internal/store"
)

// A small job of keepers is an errand that takes the job over. It is no member of a chain, and has no turn: any `kedge run` that
// finds the job with keepers takes it from them. See journal/small-job-of-keepers.md.

// KeeperJob is the small job that a chain submits for the end of each allocation.
type KeeperJob struct {
	Nodes   int           // 0: none is submitted
	Ahead   time.Duration // as in supervisor.Config
	AtOnce  bool          // the job stops for it, and does not compute to its limit
	Options []string      // of sbatch
}

// checkKeepers refuses what makes no sense for a job of keepers, or for one that submits such a job.
func checkKeepers(c *Config) error {
	job := c.KeeperJob
	switch {
	case c.AsKeepers && c.LocalDir != "", c.AsKeepers && len(c.Hosts) == 0 && !c.inSlurm():
		return errcode.New(errcode.Invalid, "--as-keepers starts agents on nodes of its own, so run it in a batch job, or give --store and --hosts")
	case c.AsKeepers && c.Ensemble.Place != "":
		return errcode.New(errcode.Invalid, "an ensemble's members change allocation through their stores, so leave out --as-keepers or --ensemble")
	case !c.NextAt.IsZero() && !c.AsKeepers:
		return errcode.New(errcode.Invalid, "--next-at needs --as-keepers")
	case job.Nodes != 0 && !c.Chain, job.Nodes < 0, job.Nodes == 1:
		return errcode.New(errcode.Invalid, "--keeper-job needs --chain, and takes 2 nodes or more; `kedge plan --change keeper-job` says how many")
	case job.Ahead < 0, job.Nodes == 0 && (job.Ahead > 0 || job.AtOnce || len(job.Options) > 0):
		return errcode.New(errcode.Invalid, "--keeper-ahead, --keeper-at-once and --keeper-sbatch need --keeper-job, and the first cannot be negative")
	}
	return nil
}

// becomeKeepers gives such a job the errand that describes it.
func becomeKeepers(c *Config) error {
	if len(c.Command) > 0 {
		return errcode.New(errcode.Invalid, "--as-keepers runs no command, so leave out %s", c.Command[0])
	}
	c.Command, c.AgentFlags = []string{c.Kedge, "drain", "--wait"}, append(slices.Clip(c.AgentFlags), "--keeper")
	c.keeping = &supervisor.Keeping{Eager: c.TakeOver}
	return nil
}

// holdsJob asks the store, since the keepers' leader may not answer just now. If that fails too, the large job has not been
// released unless its time was up, and takes the job back.
func holdsJob(ctx context.Context, r *runner) bool {
	entry, _ := lastEntry(ctx, r.Store)
	return entry.GetAllocation() == r.site.allocation
}

// followKeepers makes a take-over of a plain start, and reports that, if keepers answer for the job. Those that do not become
// the donors of any agents that follow them.
func followKeepers(s *site, status *pb.Status) bool {
	if s.isErrand() || s.member != nil || s.alone || !facts.WithKeepers(status) {
		return false
	}
	s.keepers, s.takesOver = status.Allocation, true
	return true
}

// partingPost tells the next run what only the keepers have, so that it can say so if their time has run out.
func partingPost(r *runner, result Result, last *pb.Status, s supervisor.Supervisor) post {
	if newest := facts.Newest(last); newest.GetState() == pb.StateSaved {
		result.Left = &pb.Left{Id: newest.Id, Step: newest.Step}
		for _, node := range facts.Waiting(last, result.Keepers) {
			result.Left.Nodes = append(result.Left.Nodes, node.Name)
		}
	}
	result.Reason += "; the last checkpoint went to the keepers of " + result.Keepers
	return r.ender.lastPost(result, nil, last, s)
}

// concludeKeeping is conclude for keepers. They leave the job's notice and outputs alone.
func concludeKeeping(ctx context.Context, r *runner, s supervisor.Supervisor, result Result, err error) (Result, error) {
	if ctx.Err() != nil || result.Place.IsElsewhere() {
		if result.Heir != "" {
			result.Outcome = Finished
		}
		return result, err
	}
	halted := r.halt().Heard()
	if halted {
		endChainAsKeepers(ctx, r)
	}
	durable, undrained := drainUntilHeir(ctx, r, !halted)
	if errors.Is(undrained, errHeirWaits) {
		result, err = r.supervise(ctx, s)
		return concludeKeeping(ctx, r, s, result, err)
	}
	if !halted && r.halt().Heard() {
		endChainAsKeepers(ctx, r)
	}
	if err = errors.Join(err, undrained); err != nil {
		return result, err
	}
	for began := time.Now(); r.last.GetHandover().GetNodes() > 0 && time.Since(began) < waits.JoinWait && rpc.Sleep(ctx, waits.PollEvery); {
		_, _ = r.status(ctx) // an answer replaces r.last
	}
	readBack(ctx, r)
	result.Outcome, result.Durable = Finished, durable
	return result, nil
}

var errHeirWaits = errors.New("another allocation waits for the keepers' checkpoints")

// drainUntilHeir is the keepers' last drain. It ends with errHeirWaits as soon as they can hand the job on, which is far sooner, or once
// another allocation has taken it from them and counts on their copies.
func drainUntilHeir(ctx context.Context, r *runner, handsOn bool) (*pb.CheckpointInfo, error) {
	heirWaits := func(ctx context.Context) bool {
		status := reach.StatusWithin(ctx, r.Store, waits.AskTimeout)
		canGo := facts.HeldBy(status, r.site.allocation) && facts.CanCede(status) && facts.Undrained(status)
		return handsOn && canGo && facts.ReadySuccessor(status) != "" || facts.Donates(status, r.site.allocation)
	}
	var background sync.WaitGroup
	defer background.Wait()
	draining, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	background.Go(func() {
		for rpc.Sleep(draining, waits.LookEvery) {
			if heirWaits(draining) {
				cancel(errHeirWaits)
			}
		}
	})
	durable, err := r.drain(draining, false)
	if errors.Is(context.Cause(draining), errHeirWaits) || heirWaits(ctx) { // the answer may have been that allocation's
		return nil, errHeirWaits
	}
	return durable, err
}

// endChainAsKeepers does for a halt what the job's own `kedge run` would have done. If that still runs, it has heard of the halt too.
func endChainAsKeepers(ctx context.Context, r *runner) {
	if !r.inSlurm() {
		return
	}
	c, at := &chain{runner: r}, r.halt().At(time.Now())
	var queued []string
	c.noteAnyway(ctx, func(s *turns.State) { // they are cancelled even if the store takes no write
		if s.Phase != "" {
			s.End("the job was halted while keepers had it", at)
			queued = slices.Clone(s.Ending.Dismissed)
		}
	})
	own := slurm.JobOf(r.from)
	queued = slices.DeleteFunc(queued, func(id string) bool { return id == own })
	if slurm.FateOf(ctx, r.from) == supervisor.Retired { // as when it has requeued itself
		queued = append(queued, own)
	}
	if len(queued) > 0 {
		c.cancel(ctx, queued)
	}
}

// watchQueue keeps nextStart at the time when Slurm expects the first of the job's queued allocations to start, until ctx ends.
func watchQueue(ctx context.Context, r *runner) {
	for pause := time.Duration(0); rpc.Sleep(ctx, pause); pause = waits.SlurmEvery {
		var s turns.State
		err := reach.WithStore(ctx, r.Store, waits.SlurmEvery, func(ctx context.Context, st store.Store) (err error) {
			s, err = turns.Amend(ctx, st, slurm.Cluster(), func(*turns.State) error { return nil })
			return err
		})
		if err != nil {
			continue
		}
		jobs := append(s.Queued, slurm.JobOf(r.from))
		if s.Phase == turns.Running && s.Holder.Allocation != r.from { // it has the turn, and its agents are starting
			jobs = append(jobs, s.Holder.Job)
		}
		if start, err := slurm.FirstStart(ctx, jobs, r.from); err == nil {
			r.nextStart.Store(&start)
		}
	}
}

// expectedStart is zero if it is not known when the job's next allocation starts.
func expectedStart(r *runner) time.Time {
	if start := r.nextStart.Load(); start != nil && r.NextAt.IsZero() {
		return *start
	}
	return r.NextAt
}

// callKeepers submits the small job. Without one, this allocation ends as any other does.
func (c *chain) callKeepers(lasting time.Duration) {
	r := c.runner
	command := []string{r.Kedge, "run", "--as-keepers", "--store", r.Store, "--agent", shellquote.Join(r.AgentFlags...), "--notify", r.Notify, "--node-wait", r.NodeWait.String(),
		fmt.Sprint("--take-over=", r.KeeperJob.AtOnce)}
	id, err := c.SubmitKeepers(c.acting, patience(&r.Config, nil), slurm.KeeperJob{Nodes: r.KeeperJob.Nodes, Lasting: lasting, Options: r.KeeperJob.Options, Command: shellquote.Join(command...)})
	if err != nil && c.acting.Err() == nil {
		c.say("no keepers could be submitted, so this job will drain by itself: " + err.Error())
	} else if err == nil {
		c.keepers = id
		c.say(fmt.Sprintf("submitted Slurm job %s, with %d keepers", id, r.KeeperJob.Nodes))
	}
}

// dismissKeepers cancels a small job that has not been given the job, and never will be.
func (c *chain) dismissKeepers(ctx context.Context, place ending.Place) {
	used := c.offered && place.IsElsewhere()
	if c.keepers != "" && !used {
		c.cancel(ctx, []string{c.keepers})
	}
	c.keepers = ""
}
