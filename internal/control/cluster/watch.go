package cluster

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/control/epoch"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/control/usher"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// newWatcher returns one that only reads.
func (m *member) newWatcher() *epoch.Watcher {
	admitted := func(ctx context.Context) error { return creds.CheckCurrent(ctx, m.Store, m.TLS) }
	return &epoch.Watcher{Store: m.Store, Hello: m.Hello, Identity: m.Identity, Admitted: admitted}
}

func (m *member) newGuest() *usher.Guest {
	return &usher.Guest{Store: m.Store, Hello: m.Hello, Credentials: func(context.Context) (*tls.Config, error) { return m.TLS, nil }}
}

// watchStore looks for an epoch to join or claim, for as long as there is no leader.
func (m *member) watchStore(ctx context.Context) error {
	defer m.Guest.Leave()
	watcher := m.newWatcher()
	watcher.Machine, watcher.Led, watcher.Rand = machine(), m.leaderAnswers, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	watcher.TakeOver = m.TakeOver
	watcher.Now = time.Now
	watcher.Claiming = func() { m.claimant.Store(true) }
	watcher.Needed = func() bool { return m.node.Report().HasNewRun() }
	var voters fate // as of the last look
	watcher.Dead = func(ctx context.Context, epoch uint64, addresses []string) bool {
		if watcher.Chosen || m.pace().Probes() {
			voters = m.quorumFate(ctx, epoch, addresses)
		}
		return voters == gone
	}
	complaint := ""
	var seen *pb.Ledger
	for {
		rest := m.pace().Lag
		if _, led := m.state(); led || len(m.lonely) > 0 {
			m.Guest.Leave()
			select {
			case <-ctx.Done():
				return nil
			case <-m.lonely:
			}
			watcher.LostLeader()
			// The voters usually name the next leader before the store is needed, for as long as their epoch stands.
			if e, _ := m.state(); e != nil {
				rpc.Sleep(e.ctx, m.pace().Answer()-timing.Glance)
			}
			voters = unknown
			continue
		}
		watcher.Leeway = m.leeway.get()
		if m.rival.Swap(false) {
			watcher.Forget()
		}
		if voters == mute {
			watcher.Leeway -= timing.Outside
		}
		voters = unknown
		view, err := m.look(ctx, watcher)
		if view.Entry != nil {
			m.join(ctx, view)
		}
		m.claimant.Store(false)
		if errors.Is(err, epoch.ErrReleased) {
			return err
		}
		// A store that refuses an agent at its start is misconfigured. Later it is down, and the node's copies are still needed.
		if code := errcode.CodeOf(err); errors.Is(err, epoch.ErrNotOurs) || errors.Is(err, creds.ErrOtherKey) || seen == nil && (store.Denies(err) || code == errcode.Unsafe) {
			return err
		}
		if err != nil && ctx.Err() == nil && err.Error() != complaint {
			if complaint = err.Error(); errors.Is(err, epoch.ErrSilent) {
				m.Log.Warn("waiting to take the job over", "reason", err)
			} else {
				m.Log.Error("cannot read the cluster's state from the store", "error", err)
			}
		}
		if view.Entry != nil {
			// Its leader lives, and lists the nodes anew as they join. Thousands must not read every list.
			if view.Entry.Epoch == seen.GetEpoch() && view.Entry.Number != seen.GetNumber() {
				rest = m.pace().Answer()
			}
			seen = view.Entry
		} else if err == nil {
			rest /= 4 // a claim is in the making
		}
		if voters == mute {
			rest -= timing.Glance // spent waiting for them
		}
		if !rpc.Sleep(ctx, max(rest, m.Guest.Rest())) {
			return nil
		}
	}
}

// look goes by the usher if the cluster has one. Voters are few, and the first to know that their epoch is in trouble, so they look for themselves.
func (m *member) look(ctx context.Context, watcher *epoch.Watcher) (epoch.View, error) {
	if now := time.Now(); !m.hasSeat() {
		sight, err := m.Guest.Ask(ctx)
		if err == nil {
			view, err := watcher.Hear(ctx, now, sight)
			if !sight.Claiming && watcher.Overdue(now) {
				m.Guest.Doubt()
			}
			return view, err
		} else if !errors.Is(err, usher.ErrTurn) {
			return epoch.View{}, nil // whoever's turn it is will tell what is wrong
		}
		m.Guest.Offer(ctx)
	}
	watcher.Chosen = m.Guest.Chosen()
	return watcher.Look(ctx, time.Now())
}

func (m *member) hasSeat() bool {
	e, _ := m.state()
	return e != nil && e.lastSeat() != 0
}
