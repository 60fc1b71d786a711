package run

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/mpi"
	"halyard.example/kedge/internal/launch/notify"
	"halyard.example/kedge/internal/launch/process"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/reach"
)

// Slurm signals every step at once when it cancels, preempts or requeues a job.
var errAgentsEnded = errcode.New(errcode.NoAgent, "the agents were ended together with the job, so the next run resumes from the newest checkpoint that it can reach; to stop cleanly, signal only kedge run, or use `kedge halt`")

// runner is the impure half of Run.
type runner struct {
	Config
	site *site
	poller
	poster *poster
	waited bool          // status has been told that the job waits
	wake   chan struct{} // a signal came, or news from the leader

	starting startingWord
	posted   bool // the notice tells how it has ended

	leg leg

	stray    bool // it was stopped by a signal that no person has sent
	launched bool
	starved  bool // the job has waited out NodeWait, so its drain does not wait for nodes again

	holding sync.Once // says that the agents stay for their copies

	shrinker *shrinker // set during the last drain

	abort  context.CancelCauseFunc // ends the job with no drain
	tenure tenure

	chain       *chain
	predecessor string // the allocation to take over from, if that is known beforehand
	nextStart   atomic.Pointer[time.Time]

	emitting sync.Mutex
	hook     *notify.Hook
	stall    *notify.Stall

	mu      sync.Mutex
	signals []os.Signal

	signalled atomic.Pointer[time.Time] // when the last came
}

func (r *runner) run(ctx context.Context) (Result, error) {
	var err error
	r.started, r.watches = time.Now(), r.watching()
	r.name = strings.ToLower(rand.Text()[:10])
	r.launches = rankenv.LaunchPrefix + r.name
	if result, err := r.leg.begin(ctx, r); result != nil || err != nil {
		return *cmp.Or(result, &Result{}), err
	}
	if r.AsKeepers {
		if needless, err := findJobToKeep(ctx, r); needless != nil || err != nil {
			return *cmp.Or(needless, &Result{}), err
		}
	} else if r.TakeOver {
		if err := r.findPredecessor(ctx); err != nil {
			return Result{}, err
		}
	}
	keepers, stopped := awaitHolder(ctx, r)
	if stopped != nil {
		return *stopped, nil
	}
	if (r.isErrand() || r.verb == "import") && r.LocalDir == "" {
		if err := r.keepAsTheJob(ctx); err != nil {
			return Result{}, err
		}
	}
	if r.site, err = openSite(ctx, &r.Config, r.emit); err != nil {
		return Result{}, err
	}
	sayUnused(r.site)
	r.site.keepers = cmp.Or(r.site.keepers, keepers)
	r.predecessor = cmp.Or(r.site.keepers, r.predecessor)
	orderly := false
	defer func() {
		if r.site.close(); orderly {
			endLease(ctx, r.Store, r.site.allocation)
		}
	}()
	r.store, r.lastSet, r.nodes = r.Store, r.site.lastSet.Load, len(r.site.hosts())
	if r.client, err = operator.Dial(ctx, r.Store); err != nil {
		return Result{}, err
	}
	defer func() { r.client.Close() }()
	if r.TakeOver && r.site.agents != nil {
		if result, err := r.awaitJob(ctx); result != nil || err != nil {
			return *cmp.Or(result, &Result{}), err
		}
	}
	r.chain.enter(ctx)
	r.launched = r.AsKeepers // they may have the only copies from now on, so nothing may make them begin again
	before, strays, err := r.lastRun(ctx)
	if err != nil && !r.AsKeepers {
		return Result{}, err
	}
	r.site.afterFinish, r.site.stayed = before.GetState() == jobstate.Finished, before.GetRanksStay()
	if r.poster, err = startPoster(ctx, r.Store, before, r.site.stayingScript); err != nil {
		return Result{}, err
	}
	defer r.closePoster(ctx)
	config := r.supervision()
	r.poster.mute = config.Errand
	if r.AsKeepers {
		config.Keeping.StartUp = time.Duration(before.GetStartUpMs()) * time.Millisecond
	} else if before != nil {
		config.Left, config.EndedAt, config.Interrupted = before.Left, &before.Id, before.State != jobstate.Finished
		config.Blames = before.Blames
		config.Unfinished, config.Reached = config.Interrupted && !before.Closed, before.Reached
		config.Rhythm = inheritedSilence(before.Rhythm, rhythmsCommand(&r.Config), config.Unfinished || r.Leg.IsSet())
	}
	r.leg.brief(&config)
	s := supervisor.New(config, r.site.shape, r.name, strays, time.Now())
	result, err := r.supervise(ctx, s)
	// Slurm holds a step back while the controller is busy, or one of its nodes does not respond. The next allocation may do better.
	if heldBack := result.Launches == 0 && r.site.agents.awaitStep(); heldBack && result.Starved {
		result.Requeue = true
	}
	r.chain.stopping(ctx, result)
	if r.AsKeepers {
		result, err = concludeKeeping(ctx, r, s, result, err)
	} else {
		result, err = r.conclude(ctx, s, result, err)
	}
	// Ranks on nodes that a serving leader has lost hold up no relaunch, and so no allocation either.
	modelEnded := !s.LeavesStrays() || s.History().Serving
	orderly = err == nil && r.site.agents != nil && !result.Ousted && !result.Elsewhere && modelEnded
	return result, err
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
	due := time.Now()                    // when the next look should begin
	askedSlurm := due                    // whether it has requeued the job
	var signals int                      // to this process
	var recalling atomic.Bool
	var outlived uint32 // signals, by the agents
	var unused unusedOutputs
	var lease leaseWatch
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
		away := s.History().Heir != ""
		r.guest = away || !answered // the first answer may show that the agents are another's
		if o.Status, err = r.custody(ctx, away); err != nil && !answered && !r.site.agents.starting() {
			if o.Status, err = r.statusOnceStoreAnswers(ctx); errors.Is(err, errStoreSilent) {
				return Result{}, err
			} else if err != nil {
				return Result{}, r.site.agents.explain(err)
			}
		}
		answered, o.Silence = answered || err == nil, err
		if o.Asleep = time.Since(due); o.Asleep < waits.AskTimeout+waits.LookEvery {
			o.Asleep = 0
		} else {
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
		if !begun && !r.TakeOver && r.site.agents != nil && followKeepers(r.site, o.Status) { // the first look has missed them
			return Result{}, errServed
		} else if !begun {
			if err := r.site.checkFree(o.Status); err != nil {
				return Result{}, err
			}
		}
		r.guest = away
		o.HeirRuns, o.HeirFinished = r.heirsFate(ctx, s.History(), o.Status)
		o.LeaseStill = lease.still(ctx, r.Store, o)
		o.Now, o.AllocationEnd, o.NextStart = time.Now(), r.allocationEnd(), expectedStart(r)
		away = away || facts.Donates(o.Status, r.site.shape.Allocation)
		if len(o.Signals) > 0 && r.site.agents.gone() && o.Status == nil && !away {
			return Result{}, errAgentsEnded
		}
		if !away {
			r.site.agents.revive(o.Status, o.Now)
		} else if o.Status == nil || facts.HeldBy(o.Status, r.site.allocation) || facts.Donates(o.Status, r.site.allocation) {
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
		d := s.Decide(o)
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
				r.waited = true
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
		r.chain.heed(ctx, d, s.History())
		if d.Kill || o.Exit != nil {
			r.end(ctx, job, o.Status, &background)
			job, ended = nil, job
		}
		if d.HandOver != nil {
			last, posted, outcome := ended, make(chan struct{}), make(chan *supervisor.Exit, 1)
			announceOffer(ctx, r, s, d, ended, posted)
			background.Go(func() { outcome <- r.handOver(ctx, last, posted, d.HandOver) })
			handedOver = outcome
			if parting := s.History().Parting; parting != nil && parting.Requeue && r.Requeue {
				go r.requeueAtTerm(ctx, *parting)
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
		if o.HeirRuns {
			pause = waits.RetryEvery
		} else if s.Calm(waits.CalmEvery) {
			pause = tick.Until(waits.CalmEvery)
		}
		due = time.Now().Add(pause)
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

// end ends a job. A launcher that has lost a node lingers long after its other
// ranks have gone, and the relaunch need not wait for that. Of a watched job's
// ranks the leader knows nothing.
func (r *runner) end(ctx context.Context, job *process.Job, status *pb.Status, background *sync.WaitGroup) {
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
			select {
			case r.wake <- struct{}{}:
			default:
			}
		}
	}
}

func (r *runner) signalsSoFar() []os.Signal {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.signals
}
