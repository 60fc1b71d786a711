package run

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/process"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/reach"
	"halyard.example/kedge/internal/store"
)

// errAfresh has Run begin again, as a plain start.
var errAfresh = errors.New("starting the agents again, with nobody to take over from")

// findPredecessor makes a plain start of a take-over, if the store's last allocation is known to have ended.
func (r *runner) findPredecessor(ctx context.Context) error {
	if r.chain.follows() {
		return nil
	} else if status := peek(ctx, r.Store); status != nil {
		r.from = status.Allocation // it may end before this one's agents are up
		return nil
	}
	entry, err := lastEntry(ctx, r.Store)
	if err != nil || entry.GetAllocation() == "" {
		r.takesOver = err != nil
		return err
	}
	fate, word := r.enquire(ctx, entry.Allocation)
	r.from, r.takesOver = entry.Allocation, fate <= supervisor.Alive && word == supervisor.NoWord
	return nil
}

// lastEntry returns that of a store's log, or nil if it was made before the store was copied here.
func lastEntry(ctx context.Context, location string) (entry *pb.Ledger, err error) {
	err = reach.WithStore(ctx, location, timing.StoreRead, func(ctx context.Context, st store.Store) error {
		here, err := st.Location(ctx)
		if err != nil {
			return err
		}
		if entry, err = ledger.Read(ctx, st); entry.GetLocation() != here {
			entry = nil
		}
		return err
	})
	return entry, err
}

// awaitRelease keeps the agents until they have let the last allocation go, which would otherwise take the job back.
// They do so only for a job that has resumed or was halted. One can finish without resuming, as when its script finds nothing left to do.
// Keepers from which it was taken back could only be in the next allocation's way, so this one speaks for them.
func (r *runner) awaitRelease(ctx context.Context, finished bool, forsaken string) {
	ctx, cancel := context.WithTimeout(ctx, waits.JoinWait)
	defer cancel()
	stays := finished || forsaken != "" || r.last.GetHaltUnixMs() != 0 || r.last.GetRun().GetRestoredId()+r.last.GetRun().GetLastId() > 0
	for stays && r.last.GetHandover() != nil && rpc.Sleep(ctx, waits.PollEvery) {
		if forsaken != "" {
			_, _ = r.client.Do(ctx, &pb.Command{Verb: pb.Command_FORGO, From: forsaken}) // it is repeated, as to a new leader
		} else if finished && r.last.HaltUnixMs == 0 {
			_, _ = r.client.Do(ctx, &pb.Command{Verb: pb.Command_HALT}) // it is repeated until the status shows it
		}
		_, _ = r.status(ctx) // an answer replaces r.last
	}
}

// awaitJob returns once this allocation has the job and may launch it, or with a result if it never will.
func (r *runner) awaitJob(ctx context.Context) (*Result, error) {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	background.Go(func() { operator.Watch(ctx, r.Store, r.wake) })
	r.guest = true
	lobby := supervisor.NewLobby(r.site.supervision(), r.site.shape, r.from, r.chain.follows(), time.Now())
	if r.site.keepers != "" {
		lobby.FollowKeepers()
	}
	var g supervisor.Glimpse
	for enquired := (time.Time{}); ; {
		var err error
		if g.Status, err = r.poller.status(ctx); r.site.agents.gone() && len(r.signalsSoFar()) == 0 && !lobby.ExpectsAgentsToEnd() {
			return nil, r.site.agents.explain(err)
		}
		r.site.agents.revive(facts.Own(g.Status, r.site.allocation), time.Now())
		if other := lobby.Doubts(g.Status); other == "" {
			enquired = time.Time{}
		} else if time.Since(enquired) > waits.RetryEvery {
			g.Fate, g.Word = r.enquire(ctx, other)
			enquired = time.Now()
		}
		g.Now, g.Signals, g.AllocationEnd = time.Now(), r.signalsSoFar(), r.allocationEnd()
		e := lobby.Decide(g)
		r.from = cmp.Or(lobby.From(), r.from)
		for _, event := range e.Events {
			r.emit(event)
		}
		if leaves := e.Result != nil || e.Err != nil; leaves && r.AsKeepers && holdsJob(ctx, r) {
			return nil, nil //nolint:nilnil // it has the job
		} else if e.Afresh {
			return nil, errAfresh
		} else if e.Enter || e.Result != nil || e.Err != nil {
			return e.Result, e.Err
		} else if e.Ask != nil {
			ctx, cancel := context.WithTimeout(ctx, waits.AskTimeout)
			_, _ = r.client.Do(ctx, e.Ask) // it is repeated, and the status shows who has the job
			cancel()
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-r.wake:
		case <-time.After(waits.PollEvery + time.Duration(len(g.Status.GetNodes()))*waits.PollPerNode):
		}
	}
}

// enquire asks the scheduler what has become of another allocation, and then the store what its `kedge run` said last.
func (r *runner) enquire(ctx context.Context, allocation string) (fate supervisor.Fate, word supervisor.Word) {
	if r.inSlurm() {
		ctx, cancel := context.WithTimeout(ctx, waits.SlurmEvery)
		defer cancel()
		fate = slurm.FateOf(ctx, allocation)
	}
	last, err := r.lastNotice(ctx, timing.StoreWork)
	if err != nil && !errors.Is(err, ledger.ErrDamaged) { // nothing follows from its end until its word is known
		return supervisor.Alive, supervisor.NoWord
	} else if last.GetOffered() {
		return fate, supervisor.NoWord
	}
	switch last.GetState() {
	case jobstate.Finished:
		word = supervisor.SaidFinished
	case jobstate.Stopped, jobstate.OutOfNodes, jobstate.GaveUp:
		word = supervisor.SaidStopped
	}
	return fate, word
}

// announceOffer posts that the job is being offered, and closes posted once the store knows. Keepers launch nothing,
// so for them the outputs are put in place here, as at any stop.
func announceOffer(ctx context.Context, r *runner, s supervisor.Supervisor, d supervisor.Decision, last *process.Job, posted chan struct{}) {
	word := post{state: jobstate.Stopped, reason: "handed over to " + d.HandOver.To, last: r.last, strays: s.LeavesStrays()}
	if parting := s.History().Parting; parting != nil {
		last.End()
		word = partingPost(r, *parting, r.last, s)
		_ = r.putOutputsInPlace(ctx, s.History().RunID, false, true) // it fails only for a job that has finished
	}
	word.offered, word.written = true, posted
	if r.poster.post(word); r.poster.mute {
		close(posted)
	}
}

// handOver gives the job away, once the last launch has no process left. Only the leader's own word counts as a
// failure, since the job is then relaunched here.
func (r *runner) handOver(ctx context.Context, last *process.Job, posted <-chan struct{}, command *pb.Command) *supervisor.Exit {
	leader, err := operator.Dial(ctx, r.Store)
	if err != nil {
		last.End()
		return &supervisor.Exit{Failure: err.Error()} // nothing has been sent
	}
	defer leader.Close()
	// An empty command finds the leader during the waits below.
	var search sync.WaitGroup
	defer search.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	search.Go(func() { _, _ = leader.Do(ctx, &pb.Command{}) })
	if last.End(); !r.site.slurm.AwaitOrphans(ctx, r.NodeWait) {
		return &supervisor.Exit{Failure: "Slurm could not be told to end the last launch"}
	}
	select {
	case <-posted:
	case <-time.After(waits.PeekTimeout): // the heir then allows for stray ranks
	}
	for ; ctx.Err() == nil; rpc.Sleep(ctx, waits.PostRetry) {
		if answer, _ := leader.Do(ctx, command); answer != nil {
			return &supervisor.Exit{Failure: answer.Error}
		}
	}
	return &supervisor.Exit{}
}
