package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/mpi"
	"halyard.example/kedge/internal/launch/notify"
	"halyard.example/kedge/internal/launch/process"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/reach"
)

// Slurm signals every step at once when it cancels, preempts or requeues a job.
var errAgentsEnded = errcode.New(errcode.NoAgent, "the agents were ended together with the job, so the next run resumes from the newest checkpoint that it can reach; to stop cleanly, signal only kedge run, or use `kedge halt`")

// runner is the impure half of Run. Its Config does not change once a try has begun.
type runner struct {
	Config
	*try // the one under way, or the last

	leg      leg
	chain    *chain
	member   *membership // nil outside an ensemble
	self     *slurm.Self // nil unless Slurm starts the ranks
	slurmJob atomic.Pointer[slurm.Allocation]
	hadStore bool // an earlier allocation of this campaign has used the store

	starting startingWord
	tally    tally
	ender    ender

	wake  chan struct{}           // a signal came, or news from the leader
	abort context.CancelCauseFunc // ends the job with no drain

	emitting sync.Mutex
	hook     *notify.Hook // nil for an errand, which does not run the job
	stall    *notify.Stall

	mu      sync.Mutex
	signals []os.Signal

	signalled atomic.Pointer[time.Time] // when the last came
	latest    atomic.Pointer[pb.Status] // the last that a supervisor was given, of any allocation
}

func newRunner(c Config) *runner {
	_ = c.identify() // complete reports that
	r := &runner{Config: c, try: &try{poller: &poller{}}, wake: make(chan struct{}, 1)}
	if r.ender.r = r; !c.isErrand() {
		r.hook = newHook(&c, r.emit)
	}
	return r
}

func (r *runner) supervise(ctx context.Context, s supervisor.Supervisor) (Result, error) {
	// A child gets its parent-death signal when the thread that started it ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var job, ended *process.Job
	defer func() { job.End() }()
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	background.Go(func() { operator.Watch(ctx, r.Store, r.wake) })
	background.Go(func() { watchCredentials(ctx, r.Store, r.emit) })
	if r.AsKeepers && r.inSlurm() {
		background.Go(func() { watchQueue(ctx, r) })
	}
	// Only the agents that it started are known to have Slurm's names.
	statuses := make(chan *pb.Status)
	if r.inSlurm() && r.site.agents != nil {
		background.Go(func() { r.giveUp(ctx, statuses) })
	}
	rolledBack, probed := make(chan *supervisor.Exit, 1), make(chan *supervisor.Exit, 1)
	var handedOver chan *supervisor.Exit // of the last offer
	sleep, asking := watchSleep(), inquiries{r: r}
	defer sleep.stop()
	askedSlurm := time.Now() // whether it has requeued the job
	var signals int          // to this process
	var recalling atomic.Bool
	var outlived uint32 // signals, by the agents
	var unused unusedOutputs
	var gotOn sync.Once
	for answered := false; ; {
		// The exit is read first, so that the status is newer than its cause.
		o := supervisor.Observation{Exit: job.Exit(), Suspended: job.Suspended(), RanksMustStay: r.site.ranksMustStay()}
		if o.Exit != nil && o.Exit.Failure != "" {
			r.failed = supervisor.Failure{Run: s.History().RunID, Cause: o.Exit.Failure, InARow: r.failed.InARow}
		}
		if job != nil {
			o.Relaunch = relaunchForOutputs(ctx, r, s.History(), o.Exit)
		}
		select {
		case o.RolledBack = <-rolledBack:
		case o.Probed = <-probed:
		case o.HandedOver = <-handedOver:
		default:
		}
		var err error
		var unasked bool
		away := s.History().Heir != ""
		r.guest = away || !answered // the first answer may show that the agents are another's
		if o.Status, unasked, err = asking.custody(ctx, away); err != nil && !answered && !r.site.agents.starting() {
			if o.Status, err = r.statusOnceStoreAnswers(ctx); errors.Is(err, errStoreSilent) {
				return Result{}, err
			} else if err != nil {
				return Result{}, r.site.agents.explain(err)
			}
		}
		answered, o.Silence = answered || err == nil, err
		if o.Asleep = sleep.take(); o.Asleep > 0 {
			r.site.limit.Reread(ctx, waits.SlurmEvery) // Slurm moves the end of a job that it has suspended
		}
		if before := outlived; o.Status != nil {
			if outlived = facts.MostSignals(o.Status); outlived > before {
				r.site.limit.Reread(ctx, waits.SlurmEvery) // it may be a preemption's
			}
		}
		if o.Signals = r.signalsSoFar(); len(o.Signals) > signals {
			signals = len(o.Signals)
			r.site.limit.Refresh() // a site may begin a preemption with the job's own --signal
		}
		if r.inSlurm() && (o.Asleep > 0 || o.Status == nil && time.Since(askedSlurm) > waits.SlurmEvery) {
			r.endIfRequeued(ctx)
			askedSlurm = time.Now()
		}
		if ctx.Err() != nil {
			return Result{}, ctx.Err()
		}
		mayBePreempted := o.Exit != nil && !r.site.slurm.IsUndisturbed()
		mayLackNode := o.Probed != nil && o.Probed.Failure != ""
		if mayBePreempted || mayLackNode {
			r.site.limit.Reread(ctx, waits.AskTimeout)
		}
		o.Removed, o.SigwatchSignalled = r.site.limit.Removed(), r.site.slurm.Signalled()
		begun := s.History().Launches > 0 || r.AsKeepers
		if !begun && !r.takesOver && r.site.agents != nil && followKeepers(r.site, o.Status) { // the first look has missed them
			return Result{}, errServed
		} else if !begun {
			if err := r.site.checkFree(o.Status); err != nil {
				return Result{}, err
			}
		}
		r.guest = away
		o.HeirsFate, o.LeaseStill = asking.heirsFate(ctx, s.History(), o.Status), asking.leaseStill(ctx, o)
		o.Loaded = asking.loaded()
		o.Now, o.AllocationEnd, o.NextStart = time.Now(), r.allocationEnd(), expectedStart(r)
		away = away || facts.Donates(o.Status, r.site.shape.Allocation)
		if len(o.Signals) > 0 && r.site.agents.gone() && o.Status == nil && !away {
			return Result{}, errAgentsEnded
		}
		switch {
		case unasked:
		case !away:
			r.site.agents.revive(o.Status, o.Now)
		case o.Status == nil || facts.HeldBy(o.Status, r.site.allocation) || facts.Donates(o.Status, r.site.allocation):
			r.site.agents.revive(nil, o.Now) // their disks may have the only copies, and an heir's status does not list them
		}
		if o.Status != nil && begun && !away {
			select {
			case statuses <- o.Status:
			default:
			}
		}

		if err := r.site.reserve.deliver(ctx, &o); err != nil {
			return Result{}, err
		}
		r.latest.Store(r.last)
		heir := s.History().Heir
		d := s.Decide(o)
		if h := s.History(); h.Launches > 0 && h.Last != nil {
			r.progress.Follow(h.Last)
		}
		if r.job().Queues() && r.progress.Saved() { // now, since this process may not live to its end
			gotOn.Do(func() { go r.tally.clear(ctx, r) })
		}
		if err := r.leg.heed(ctx, r.Store, o.Status, s.History(), d.Launch != nil); err != nil {
			return Result{}, err
		}
		r.site.reserve.order(ctx, o, d.Shortage, &background)
		r.site.reserve.shed(d.Surplus)
		r.noteFailures(s.History().Failure)
		r.exam, r.blames = s.History().Exam, s.History().Blames
		r.stopsBy, r.lastDrain = s.History().Deadline, s.History().LastDrain
		r.poster.noteBlames(r.blames)
		r.poster.noteRhythm(rhythmsCommand(&r.Config), s.History().Rhythm)
		r.nodes = len(r.site.hosts()) - len(o.Removed)
		r.site.heard.Store(s.History().Last)
		r.stall.Follow(o.Status, o.Now)
		if newest := facts.Newest(o.Status); newest != nil {
			r.stall.Saved(newest.Id, newest.Step, time.Duration(o.Status.IntervalMs)*time.Millisecond, o.Now)
		}
		r.poster.timeStartUp(s.History().StartUp)
		r.poster.reached.Store(s.History().Reached)
		r.poster.noteClosed(!s.History().Unfinished && r.verb != "import", r.last)
		for _, e := range d.Events {
			r.emit(e)
			if e.Kind == "launch" {
				r.launched = true
				r.starting.end()
				r.poster.post(post{state: jobstate.Running, reason: e.Text, last: r.last})
			} else if e.Kind == "wait" && answered {
				r.noticed = true
				r.poster.post(post{state: jobstate.Waiting, reason: e.Text, last: r.last})
			}
		}
		if d.Rollback != nil {
			background.Go(func() { rolledBack <- r.carryOut(ctx, d.Rollback) })
		}
		if d.Probe != nil {
			background.Go(func() { probed <- r.site.slurm.Job().TryStep(ctx, d.Probe) })
		}
		for _, c := range d.Commands {
			if c.Verb == pb.Command_HAND_OVER { // it takes as long as the store does
				if !recalling.Swap(true) {
					background.Go(func() {
						defer recalling.Store(false)
						ctx, cancel := context.WithTimeout(ctx, max(r.NodeWait, waits.StillLimit))
						defer cancel()
						_ = reach.Ask(ctx, r.Store, c) // the status shows who has the job
					})
				}
				continue
			}
			// HALT is repeated until the status shows it, and STAGE only saves time.
			client := r.client
			background.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, waits.AskTimeout)
				defer cancel()
				_, _ = client.Do(ctx, c)
			})
		}
		if over := !s.History().UnderWay || d.Launch != nil; over && d.Result == nil {
			r.noteLaunch(ctx, "", &background)
		}
		r.chain.heed(ctx, d, s.History(), heir)
		if d.Kill || o.Exit != nil {
			r.endJob(ctx, job, o.Status, &background)
			job, ended = nil, job
		}
		if d.HandOver != nil {
			last, posted, outcome := ended, make(chan struct{}), make(chan *supervisor.Exit, 1)
			announceOffer(ctx, r, s, d, ended, posted)
			background.Go(func() { outcome <- r.handOver(ctx, last, posted, d.HandOver) })
			handedOver = outcome
			if parting := s.History().Parting; parting != nil {
				go r.ender.endAtTerm(ctx, *parting)
			}
		}
		if d.Err != nil || d.Result != nil {
			return *cmp.Or(d.Result, &Result{}), d.Err
		}
		if d.Launch != nil {
			if unused.reset(); d.Launch.Number == 1 {
				r.site.reserve.provide(ctx, &background)
			}
			if result, err := r.setOutputsAside(ctx, *d.Launch, o.Status); result != nil || err != nil {
				return *cmp.Or(result, &Result{}), err
			}
			d.Launch.Idle = r.site.callRoll(ctx, *d.Launch)
			r.noteLaunch(ctx, d.Launch.Run, &background)
			if job, err = r.site.launch(*d.Launch); err != nil && d.Launch.Number == 1 {
				return Result{}, err
			} else if err != nil { // it has started before, so the cause may pass
				job = process.New(process.Options{})
				job.Finish(supervisor.Exit{Failure: err.Error(), Code: -1})
			}
		}
		if d.Launch == nil {
			if r.site.launcher == mpi.Srun && !r.watching() {
				r.site.step.Unstick(ctx, job, s.History().Run)
			}
			if job != nil {
				unused.review(ctx, r, s.History().Before, o.Status)
			}
		}
		pause := waits.PollEvery + time.Duration(len(o.Status.GetNodes()))*waits.PollPerNode
		if o.HeirsFate == supervisor.HeirMayRun {
			pause = waits.RetryEvery
		} else if s.Calm(waits.CalmEvery) {
			pause = tick.Until(waits.CalmEvery)
		}
		sleep.rest(pause)
		select {
		case <-ctx.Done():
			return Result{}, ctx.Err()
		case <-job.Exited():
		case <-r.wake:
		case <-time.After(pause):
		}
	}
}

// carryOut is ask, for the supervisor.
func (r *runner) carryOut(ctx context.Context, command *pb.Command) *supervisor.Exit {
	if err := r.leg.allows(command); err != nil {
		return &supervisor.Exit{Failure: err.Error()}
	} else if err := reach.Ask(ctx, r.Store, command); err != nil {
		return &supervisor.Exit{Failure: err.Error()}
	}
	return &supervisor.Exit{}
}

// endJob ends a launch. A launcher that has lost a node lingers long after its other
// ranks have gone, and the relaunch need not wait for that. Of a watched job's
// ranks the leader knows nothing.
func (r *runner) endJob(ctx context.Context, job *process.Job, status *pb.Status, background *sync.WaitGroup) {
	ended := make(chan struct{})
	background.Go(func() {
		defer close(ended)
		job.End()
	})
	for polling := r.site.launcher > mpi.Script && !r.watching() && status.GetRun().GetConnected() > 0; polling; {
		select {
		case <-ended:
			return
		case <-time.After(waits.PollEvery):
			if status, err := r.status(ctx); err == nil && status.Run.GetConnected() == 0 {
				return
			}
		}
	}
	<-ended
}

func (r *runner) emit(e Event) {
	if r.stall.Said(e.Text); e.Kind == "evict" {
		r.hook.Send(notify.Event{Kind: notify.Evicted, Text: e.Text, Nodes: e.Nodes})
	}
	if r.OnEvent != nil {
		r.emitting.Lock()
		defer r.emitting.Unlock()
		e.Time = time.Now()
		r.OnEvent(e)
	}
}

func (r *runner) countSignals(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case s := <-r.Signals:
			n := len(r.signalsSoFar()) + 1
			comesAgain := s == syscall.SIGHUP || s == syscall.SIGXCPU // one hang-up or time limit brings several, and nobody is there to insist
			if comesAgain && n > 1 {
				continue
			} else if n == 3 {
				r.abort(fmt.Errorf("ended by a third signal (%v); the newest checkpoint may not be durable", s))
			}
			r.signalled.Store(new(time.Now()))
			r.mu.Lock()
			r.signals = append(r.signals, s)
			r.mu.Unlock()
			nudge(r.wake)
		}
	}
}

func (r *runner) signalsSoFar() []os.Signal {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.signals
}
