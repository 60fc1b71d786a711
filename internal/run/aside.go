package run

import (
	"context"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/reach"
	"halyard.example/kedge/internal/store"
)

// An unattended campaign must not end unseen. So whatever `kedge run` cannot say in its notice, it says in an aside.

func (c *Config) postAside(ctx context.Context, state, reason string) {
	c.withJobsStore(ctx, func(ctx context.Context, st store.Store) error {
		return jobstate.PostAside(ctx, st, state, strings.ToValidUTF8(reason, "?"))
	})
}

// withJobsStore does nothing for an errand. An error has nowhere to go, since the job's log has the cause already.
func (c *Config) withJobsStore(ctx context.Context, work func(context.Context, store.Store) error) {
	if location, _ := jobsStore(c); location != "" && !c.isErrand() {
		_ = reach.WithStore(ctx, location, waits.PostTimeout, work)
	}
}

// jobsStore is Store, also before the site has been opened.
func jobsStore(c *Config) (string, error) {
	if c.LocalDir == "" {
		return c.Store, nil
	}
	cluster, err := local.Open(c.LocalDir)
	if err != nil {
		return "", err
	}
	return cluster.Store(), nil
}

// startingWord keeps saying that the job is starting, so that it shows if this process is killed.
type startingWord struct {
	end  context.CancelFunc
	said chan struct{} // closed after its last write
}

func (c Config) announceStart(ctx context.Context) startingWord {
	saying, end := context.WithCancel(ctx)
	w := startingWord{end, make(chan struct{})}
	go func() {
		defer close(w.said)
		for more := true; more; more = rpc.Sleep(saying, jobstate.StartingEvery) {
			c.postAside(ctx, jobstate.Starting, "")
		}
	}()
	return w
}

// makeWay keeps a write that is under way from replacing the next. If a slow one does, it soon lapses, which raises an alert too.
func (w startingWord) makeWay() {
	w.end()
	select {
	case <-w.said:
	case <-time.After(waits.PeekTimeout):
	}
}

// reportEnd says what the notice does not, of an end that nobody has asked for.
func (r *runner) reportEnd(ctx context.Context, result Result, err error) {
	r.starting.makeWay()
	ctx = context.WithoutCancel(ctx)
	signals := r.signalsSoFar()
	requeued := r.Requeue && result.Requeue
	asked := result.Halted || len(signals) > 0 && isRequest(signals[0]) && !r.stray
	movedOn := result.Keepers == "" && (result.Ousted || result.Elsewhere || result.Heir != "")
	goesOn := requeued || r.TakeOver && !r.launched && result.Keepers == "" || r.chain.isFollowed() // in the next allocation, or in the one that has the job
	stranded := r.Requeue && result.Outcome == Stopped && !result.Requeue && !asked && !movedOn && !r.chain.isFollowed()
	end := ending{Result: result, err: err, launched: r.launched, asked: asked, queued: requeued || r.chain.isFollowed(), goesOn: goesOn || movedOn, stranded: stranded}
	if e := end.event(); e.Kind != "" {
		r.hook.Send(e)
	}
	switch {
	case r.posted || r.launched:
		if stranded && err == nil && !result.Starved {
			r.postAside(ctx, jobstate.GaveUp, "the Slurm job was not requeued: "+result.Reason)
		}
	case err != nil && !asked:
		r.postAside(ctx, jobstate.GaveUp, couldNotStart+err.Error())
	case result.Outcome != Finished && !asked && !movedOn && !goesOn:
		r.postAside(ctx, jobstate.GaveUp, couldNotStart+result.Reason)
	default:
		r.withJobsStore(ctx, jobstate.WithdrawAside)
	}
}

// watchCredentials warns in the job's log of credentials that the next allocation's agents would refuse, until ctx ends.
func watchCredentials(ctx context.Context, location string, emit func(Event)) {
	var told string
	for rpc.Sleep(ctx, tick.Until(lookAtCredentialsEvery)) {
		var barred error
		_ = reach.WithStore(ctx, location, waits.PostTimeout, func(ctx context.Context, st store.Store) error { // it is tried again
			barred = creds.BarsStart(ctx, st)
			return nil
		})
		if barred == nil {
			told = ""
		} else if barred.Error() != told {
			told = barred.Error()
			emit(Event{Kind: "agents", Text: "the job goes on, but no agent can start until this is mended: " + told})
		}
	}
}

const lookAtCredentialsEvery = 15 * time.Second
