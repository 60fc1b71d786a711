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
	if w.end == nil {
		return
	}
	w.end()
	select {
	case <-w.said:
	case <-time.After(waits.PeekTimeout):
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
