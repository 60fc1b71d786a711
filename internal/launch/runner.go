package launch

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
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/ops/notice"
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

	launched bool
	starved  bool // the job has waited out NodeWait, so its drain does not wait for nodes again

	abort  context.CancelCauseFunc // ends the job with no drain
	tenure tenure

	emitting sync.Mutex

	mu      sync.Mutex
	signals []os.Signal
}

func (r *runner) run(ctx context.Context) (Result, error) {
	var err error
	if r.site, err = openSite(ctx, &r.Config, r.emit); err != nil {
		return Result{}, err
	}
	defer r.site.close()
	r.store = r.Store
	if r.client, err = operator.Dial(ctx, r.Store); err != nil {
		return Result{}, err
	}
	defer func() { r.client.Close() }()
	before, strays := lastRun(ctx, r.Store)
	r.site.afterFinish, r.site.stayed = before.GetState() == notice.Finished, before.GetRanksStay()
	if r.poster, err = startPoster(ctx, r.Store, r.site.stayingScript); err != nil {
		return Result{}, err
	}
	defer r.poster.close()
	s := newSupervisor(r.Config, r.site.shape, runPrefix+strings.ToLower(rand.Text()[:10]), time.Now())
	s.strays = strays
	result, err := r.supervise(ctx, s)
	// Even with no launch, the nodes may hold what an earlier one could not drain.
	if err == nil && (s.launches > 0 || s.status != nil && s.status.Waiting == "") {
		if err = r.finish(ctx, &result); errors.Is(err, errDeadline) {
			result.leaveUndrained(err, r.last)
			err = nil
		}
	}
	if !result.ousted && s.launches > 0 { // or else the outputs are another `kedge run`'s to move
		err = cmp.Or(err, r.putOutputsInPlace(ctx, s.ownRun, err == nil && result.Outcome == Finished, result.Durable != nil))
	}
	if !result.ousted && !errors.Is(context.Cause(ctx), errReplaced) && (s.launches > 0 || r.waited || s.last.GetFork() != "") {
		r.poster.post(lastPost(result, err, r.last, s.leavesStrays()))
	}
	return result, err
}

func (r *runner) supervise(ctx context.Context, s *supervisor) (Result, error) {
	// A child gets its parent-death signal when the thread that started it ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var job *job
	defer func() { job.end() }()
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	background.Go(func() { operator.Watch(ctx, r.Store, r.wake) })
	// Only the agents that it started are known to have Slurm's names.
	statuses := make(chan *pb.Status)
	if r.inSlurm() && r.site.agents != nil {
		background.Go(func() { r.giveUp(ctx, statuses) })
	}
	rolledBack, probed := make(chan *exit, 1), make(chan *exit, 1)
	due := time.Now()   // when the next look should begin
	askedSlurm := due   // whether it has requeued the job
	var outlived uint32 // signals, by the agents
	var unused unusedOutputs
	for answered := false; ; {
		// The exit is read first, so that the status is newer than its cause.
		o := observation{exit: job.exit(), suspended: job.suspended(), ranksMustStay: r.site.ranksMustStay()}
		select {
		case o.rolledBack = <-rolledBack:
		case o.probed = <-probed:
		default:
		}
		var err error
		if o.status, err = r.status(ctx); err != nil && !answered && !r.site.agents.starting() {
			if o.status, err = r.statusOnceStoreAnswers(ctx); errors.Is(err, errStoreSilent) {
				return Result{}, err
			} else if err != nil {
				return Result{}, r.site.agents.explain(err)
			}
		}
		answered, o.silence = answered || err == nil, err
		if o.asleep = time.Since(due); o.asleep < askTimeout+lookEvery {
			o.asleep = 0
		} else {
			r.site.limit.reread(ctx) // Slurm moves the end of a job that it has suspended
		}
		if before := outlived; o.status != nil {
			if outlived = mostSignals(o.status); outlived > before {
				r.site.limit.reread(ctx) // it may be a preemption's
			}
		}
		if r.inSlurm() && (o.asleep > 0 || o.status == nil && time.Since(askedSlurm) > slurmEvery) {
			r.endIfRequeued(ctx)
			askedSlurm = time.Now()
		}
		if ctx.Err() != nil {
			return Result{}, ctx.Err()
		}
		if o.exit != nil && o.exit.failure != "" || o.probed != nil && o.probed.failure != "" {
			r.site.noteRemoved()
		}
		o.removed, o.witnessSignalled = r.site.removed, r.site.witness.signalled()
		if s.launches == 0 {
			if err := r.site.checkFree(o.status); err != nil {
				return Result{}, err
			}
		}
		o.now, o.signals, o.allocationEnd = time.Now(), r.signalsSoFar(), r.site.limit.end()
		if len(o.signals) > 0 && r.site.agents.gone() {
			return Result{}, errAgentsEnded
		}
		r.site.agents.revive(o.status, o.now)
		if o.status != nil && s.launches > 0 {
			select {
			case statuses <- o.status:
			default:
			}
		}

		d := s.decide(o)
		r.site.heard.Store(s.last)
		for _, e := range d.events {
			r.emit(e)
			if e.Kind == "launch" {
				r.launched = true
				r.poster.post(post{state: notice.Running, reason: e.Text, last: r.last})
			} else if e.Kind == "wait" && answered {
				r.waited = true
				r.poster.post(post{state: notice.Waiting, reason: e.Text, last: r.last})
			}
		}
		if d.rollback != nil {
			background.Go(func() { rolledBack <- r.carryOut(ctx, d.rollback) })
		}
		if d.probe != nil {
			background.Go(func() { probed <- r.site.tryStep(ctx, d.probe) })
		}
		for _, c := range d.commands {
			// HALT is repeated until the status shows it, and STAGE only saves time.
			client := r.client
			background.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, askTimeout)
				defer cancel()
				_, _ = client.Do(ctx, c)
			})
		}
		if d.kill || o.exit != nil {
			r.site.limit.refresh() // Slurm begins a preemption by signalling the steps
			r.end(ctx, job, o.status, &background)
			job = nil
		}
		if d.err != nil || d.result != nil {
			return *cmp.Or(d.result, &Result{}), d.err
		}
		if d.launch != nil {
			unused.reset()
			if result, err := r.setOutputsAside(ctx, *d.launch, o.status); result != nil || err != nil {
				return *cmp.Or(result, &Result{}), err
			}
			d.launch.idle = r.site.callRoll(ctx, *d.launch)
			if job, err = r.site.launch(*d.launch); err != nil {
				return Result{}, err
			}
		}
		if d.launch == nil {
			r.site.unstick(ctx, job, s.run())
			if job != nil {
				unused.review(ctx, r, s.before, o.status)
			}
		}
		pause := pollEvery + time.Duration(len(o.status.GetNodes()))*pollPerNode
		if s.calm(calmEvery) {
			pause = tick.Until(calmEvery)
		}
		due = time.Now().Add(pause)
		select {
		case <-ctx.Done():
			return Result{}, ctx.Err()
		case <-job.exited():
		case <-r.wake:
		case <-time.After(pause):
		}
	}
}

// carryOut has the leader do a command that may take long.
func (r *runner) carryOut(ctx context.Context, command *pb.Command) *exit {
	// The poller may close its client at any time.
	leader, err := operator.Dial(ctx, r.Store)
	if err != nil {
		return &exit{failure: err.Error()}
	}
	defer leader.Close()
	if _, err := leader.Do(ctx, command); err != nil {
		return &exit{failure: err.Error()}
	}
	return &exit{}
}

// end ends a job. A launcher that has lost a node lingers long after its other
// ranks have gone, and the relaunch need not wait for that. Of a watched job's
// ranks the leader knows nothing.
func (r *runner) end(ctx context.Context, job *job, status *pb.Status, background *sync.WaitGroup) {
	ended := make(chan struct{})
	background.Go(func() {
		defer close(ended)
		job.end()
	})
	for polling := r.site.launcher > script && !r.watching() && status.GetRun().GetConnected() > 0; polling; {
		select {
		case <-ended:
			return
		case <-time.After(pollEvery):
			if status, err := r.status(ctx); err == nil && status.Run.GetConnected() == 0 {
				return
			}
		}
	}
	<-ended
}

func (r *runner) emit(e Event) {
	if r.OnEvent != nil {
		r.emitting.Lock()
		defer r.emitting.Unlock()
		e.Time = time.Now()
		r.OnEvent(e)
	}
}

func (r *runner) countSignals(ctx context.Context) {
	for n := 1; ; n++ {
		select {
		case <-ctx.Done():
			return
		case s := <-r.Signals:
			if n == 3 {
				r.abort(fmt.Errorf("ended by a third signal (%v); the newest checkpoint may not be durable", s))
			}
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
