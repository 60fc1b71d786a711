package agent

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/control/epoch"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/control/usher"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/briefing"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/store"
)

const (
	storeRetryDelay = 250 * time.Millisecond
	// storeCallTimeout is a patientStore's first limit.
	storeCallTimeout = 10 * time.Second
	// storeWarnInterval is the time between warnings that the store is away.
	storeWarnInterval = 30 * time.Second
	// briefingWait is how long a spare that has refused its store goes on asking. A store that is unmounted looks like a wrong path.
	briefingWait = 15 * time.Second
)

// knownStore is what tells an agent's store from any other.
type knownStore struct {
	credentials *tls.Config
	isNew       bool // no agent had claimed it
	setup.Origin
	view epoch.View // if the store itself has not been read
}

// connect waits for the store, and takes up the bundles that the disk has for it. It also returns the directory for commit records.
func (a *Agent) connect(ctx context.Context, guest *usher.Guest) (knownStore, string, error) {
	reading, stop := context.WithCancel(ctx)
	defer stop()
	told := make(chan *briefing.Briefing, 1)
	go func() {
		defer close(told)
		if a.config.Briefing != nil {
			told <- a.config.Briefing.Ask(reading, a.Log)
			stop()
		}
	}()
	known, err := a.awaitStore(reading, guest)
	if err == nil {
		stop()
	}
	defer time.AfterFunc(briefingWait, stop).Stop()
	if b := <-told; err != nil && b != nil {
		known = knownStore{Origin: b.Origin, view: epoch.View{Entry: &pb.Ledger{Epoch: b.Epoch, Nonce: b.Nonce}, Addresses: b.Addresses}}
		known.credentials, err = b.Credentials.Unpack()
		a.store.Properties().ExpectUsed() // or it would take a bare mount point for a new store, and claim an epoch there
	}
	if err != nil {
		return known, "", err
	}
	guest.Credentials = func(context.Context) (*tls.Config, error) { return known.credentials, nil }
	records, err := a.mount(known)
	return known, records, err
}

func (a *Agent) awaitStore(ctx context.Context, guest *usher.Guest) (knownStore, error) {
	var warned time.Time
	warn := func(err error) {
		if time.Since(warned) > storeWarnInterval {
			warned = time.Now()
			a.Log.Warn("waiting for the store", "error", err)
		}
	}
	st := &patientStore{a.store, storeCallTimeout, warn}
	if known, err := a.askUsher(ctx, st, guest); !errors.Is(err, usher.ErrTurn) {
		return known, err
	}
	for delay := storeRetryDelay; ; delay = min(2*delay, mostRetryDelay(a.config.Nodes)) {
		known, err := a.identify(ctx, st)
		if err == nil {
			return known, nil
		}
		if isRefusal(err) {
			return known, err
		}
		warn(err)
		select {
		case <-time.After(delay/2 + rand.N(delay)):
		case <-ctx.Done():
			return known, ctx.Err()
		}
	}
}

// mostRetryDelay keeps all the agents together to about a hundred tries a second.
func mostRetryDelay(nodes int) time.Duration {
	return min(storeWarnInterval, max(storeRetryDelay, time.Duration(nodes)*10*time.Millisecond))
}

// isRefusal reports whether another try would end as this one has.
func isRefusal(err error) bool {
	code := errcode.CodeOf(err)
	return code == errcode.Invalid || store.Denies(err) || code == errcode.NoRoom || code == errcode.Unsafe
}

// askUsher is identify for most of a large cluster's agents. The usher has made the checks that come out the same on every node,
// and its handshake shows that it knows the store by the same location. It fails with usher.ErrTurn if this agent must make them all.
func (a *Agent) askUsher(ctx context.Context, st store.Store, guest *usher.Guest) (known knownStore, _ error) {
	var unloaded error
	guest.Credentials = func(context.Context) (*tls.Config, error) {
		if known.credentials == nil || unloaded != nil {
			known.credentials, unloaded = creds.Join(ctx, st)
		}
		return known.credentials, unloaded
	}
	sight, err := guest.Ask(ctx)
	for ; err != nil; sight, err = guest.Ask(ctx) {
		if errors.Is(err, usher.ErrTurn) || isRefusal(err) {
			return known, usher.ErrTurn
		} else if !rpc.Sleep(ctx, guest.Rest()) {
			return known, ctx.Err()
		}
	}
	known.Identity, known.Way = sight.Identity, st.Properties().Way
	if known.Location, err = st.Location(ctx); err == nil && a.held.Disk != nil {
		err = setup.CheckOrphansBy(ctx, st, sight.Entry, known.Origin, tier.OtherHomes(a.held.Caps.Dir, known.Name()))
	}
	if err != nil && !isRefusal(err) {
		return known, usher.ErrTurn
	}
	return known, err
}

func (a *Agent) identify(ctx context.Context, st store.Store) (known knownStore, err error) {
	if known.Location, err = setup.CheckForAgent(ctx, st); err != nil {
		return known, err
	}
	if err := setup.CheckForSeveralNodes(known.Location); err != nil && a.config.Nodes > 1 {
		return known, err
	}
	known.Way = st.Properties().Way
	top, err := ledger.Top(ctx, st)
	if known.isNew = top == 0; err != nil {
		return known, err
	}
	if known.credentials, err = creds.Ensure(ctx, st); err != nil {
		return known, err
	}
	if known.Identity, err = creds.Identity(ctx, st, known.credentials); err != nil || a.held.Disk == nil {
		return known, err
	}
	return known, setup.CheckOrphans(ctx, st, known.Origin, tier.OtherHomes(a.held.Caps.Dir, known.Name()))
}

// mount takes up the copies that this node has for the store.
func (a *Agent) mount(known knownStore) (records string, err error) {
	origin := known.Origin
	if a.held.Disk == nil {
		return a.held.Mount(origin.Name())
	}
	if records, err = a.held.Mount(origin.Name()); err != nil {
		return "", err
	}
	// A job with a full disk must still be restored.
	if err := origin.Note(filepath.Dir(records)); err != nil {
		a.Log.Warn("cannot note in --dir which store its copies are for", "error", err)
	}
	return records, nil
}
