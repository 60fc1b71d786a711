package run

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/launch/ending"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/launch/supervisor"
)

// entrance is how a try is to come by the job.
type entrance struct {
	takesOver bool
	from      string // the allocation that has it, if that is known
}

// try is all that a runner learns from one start of its agents. None of it outlives that start, unless the run ends with it.
type try struct {
	entrance
	*poller  // a new one after the lobby, whose statuses are of another allocation
	site     *site
	poster   *poster
	progress facts.Progress
	tenure   tenure

	supervised bool // it has come as far as that
	launched   bool
	noticed    bool // it owes the store a last notice even with no launch
	starved    bool // the job has waited out NodeWait, so its drain does not wait for nodes again

	holding   sync.Once // says that the agents stay for their copies
	shrinker  *shrinker // set during the last drain
	nextStart atomic.Pointer[time.Time]
}

// launchPrefix is how the names of the try's runs begin.
func (t *try) launchPrefix() string { return rankenv.LaunchPrefix + t.name }

// run makes one try.
func (r *runner) run(ctx context.Context, way entrance) (Result, error) {
	r.try = &try{entrance: way, poller: &poller{store: r.Store, name: strings.ToLower(rand.Text()[:10]), started: time.Now(), watches: r.watching(), errand: r.isErrand()}}
	if result, err := r.openSite(ctx); result != nil || err != nil {
		return *cmp.Or(result, &Result{}), err
	}
	orderly := false
	defer func() {
		if r.site.close(); orderly {
			endLease(ctx, r.Store, r.site.allocation)
		}
	}()
	r.own, r.lastSet, r.nodes = r.site.shape.Allocation, r.site.lastSet.Load, len(r.site.hosts())
	var err error
	if r.client, err = operator.Dial(ctx, r.Store); err != nil {
		return Result{}, err
	}
	defer func() { r.client.Close() }()
	if r.takesOver && r.site.agents != nil {
		result, err := r.awaitJob(ctx)
		if r.poller = r.anew(); result != nil || err != nil {
			return *cmp.Or(result, &Result{}), err
		}
	}
	r.chain.enter()
	r.launched = r.AsKeepers // they may have the only copies from now on, so nothing may make them begin again
	s, err := r.newSupervisor(ctx)
	if err != nil {
		return Result{}, err
	}
	defer r.closePoster(ctx)
	r.supervised = true
	result, err := unpanicked(func() (Result, error) { return r.supervise(ctx, s) })
	if ctx.Err() != nil || errors.Is(err, errAgentsEnded) {
		result = Result{Outcome: Stopped, Cause: ending.Signal, Launches: s.History().Launches}
	} else if errors.Is(err, errTaken) {
		result.Place = ending.WithHolder
	}
	r.chain.stopping(ctx, r.facts(result, err))
	if r.AsKeepers {
		result, err = concludeKeeping(ctx, r, s, result, err)
	} else {
		result, err = r.conclude(ctx, s, result, err)
	}
	// Ranks on nodes that a serving leader has lost hold up no relaunch, and so no allocation either.
	modelEnded := !s.LeavesStrays() || s.History().Serving
	orderly = err == nil && result.Undrained == nil && r.site.agents != nil && result.Place == ending.Here && modelEnded
	return result, err
}

// openSite starts the agents, unless there is nothing to run, and then returns a result.
func (r *runner) openSite(ctx context.Context) (*Result, error) {
	if result, err := r.leg.begin(ctx, r); result != nil || err != nil {
		return result, err
	}
	if r.self.IsRequeued() && !r.isErrand() && r.Ensemble.Place == "" { // a member has its card for this
		if halted, _ := lastHalted(ctx, &r.Config); slurm.IsRequeueOf(halted) {
			return &Result{Outcome: Stopped, Cause: ending.Halt, Reason: "the job was halted in " + halted + ", before Slurm requeued it, so submit it again to go on"}, nil
		}
	}
	if r.takesOver {
		if err := r.findPredecessor(ctx); err != nil {
			return nil, err
		} else if r.AsKeepers && !r.takesOver {
			return &Result{Outcome: Finished, Reason: "the job is not running, so these keepers are not needed"}, nil
		}
	}
	keepers, stopped := awaitHolder(ctx, r)
	if stopped != nil {
		return stopped, nil
	}
	s := &site{Config: new(r.Config), takesOver: r.takesOver || keepers != "", keepers: keepers, launches: r.launchPrefix(), self: r.self, member: r.member, emit: r.emit}
	if (r.isErrand() || r.verb == "import") && r.LocalDir == "" {
		if err := s.keepAsTheJob(ctx); err != nil {
			return nil, err
		}
	}
	err := s.open(ctx)
	if r.member = s.member; err != nil {
		return nil, err
	}
	sayUnused(s)
	r.slurmJob.Store(s.slurm)
	r.site, r.entrance = s, entrance{s.takesOver, cmp.Or(s.keepers, r.from)}
	return nil, nil //nolint:nilnil // it is to run the job
}

// newSupervisor tells one what the last `kedge run` has left, and starts the poster.
func (r *runner) newSupervisor(ctx context.Context) (supervisor.Supervisor, error) {
	before, strays, err := r.site.lastRun(ctx)
	if err != nil && !r.AsKeepers {
		return nil, err
	}
	r.site.afterFinish, r.site.stayed = before.GetState() == jobstate.Finished, before.GetRanksStay()
	if r.poster, err = startPoster(ctx, r.Store, before, r.sign); err != nil {
		return nil, err
	}
	config := r.site.supervision()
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
	return supervisor.New(config, r.site.shape, r.name, strays, time.Now()), nil
}
