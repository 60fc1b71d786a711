package cluster

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/control/epoch"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/control/usher"
	"halyard.example/kedge/internal/format/pb"
)

// member is one agent's part in the cluster.
type member struct {
	Config
	node      Node
	records   *records
	vigil     vigil
	told      atomic.Pointer[timing.Pace] // by the last leader, without its leeway
	successor atomic.Pointer[rpc.Link]    // to a voter that is next in line, or has named itself the leader
	leeway    leeway                      // the cluster's, as its leaders have measured it
	// claimant is set while it claims an epoch. On a slow store that outlasts a lease, and rivals that went by the lease would fence it for ever.
	claimant atomic.Bool
	rival    atomic.Bool                // another agent has said that it is writing its claim
	fence    uint64                     // used by the session alone
	lineage  atomic.Pointer[pb.Lineage] // of the run that fence names

	mu        sync.Mutex
	era       *era
	addresses []string      // where the leader may be, likeliest first
	wake      chan struct{} // the session has something new to try
	lonely    chan struct{} // it is newly adrift
	drifting  causes
}

// causes are the reasons to think that the epoch may have no leader.
type causes uint8

const (
	disconnected causes = 1 << iota
	unheard             // the leader's word is long overdue
	outvoted            // this member leads, and does not hear most voters
)

// Run keeps node in the cluster until ctx ends, a hand-over releases it, or it may not join: the
// store belongs to another live allocation or release, or its name is taken.
func Run(ctx context.Context, config Config, node Node) error {
	config.Hello.Incarnation = rand.Uint64() | 1
	config.Clock = cmp.Or(config.Clock, &tick.Job)
	config.Departure = cmp.Or(config.Departure, NewDeparture())
	records, err := openRecords(config.Dir, config.Log)
	if err != nil {
		return err
	}
	config.Hello.Disk = records.id.value
	if err := rpc.Expedite(config.Listener); err != nil {
		return err
	}
	m := &member{
		Config: config, node: node, drifting: disconnected, records: records,
		wake: make(chan struct{}, 1), lonely: make(chan struct{}, 1),
	}
	m.told.Store(new(timing.Of(int(config.Hello.Settings.GetNodes()), config.Hello.Settings)))
	running, stop := context.WithCancelCause(ctx)
	if m.Guest == nil {
		m.Guest = m.newGuest()
	}
	service := &service{member: m, stop: stop, desk: usher.NewDesk(m.Hello.Settings, m.newWatcher().See, m.claimant.Load)}
	if config.View.Entry != nil {
		m.join(running, config.View)
	}

	var parts sync.WaitGroup
	parts.Go(func() { stop(rpc.Serve(running, config.Listener, config.TLS, service.serve)) })
	parts.Go(func() { stop(m.watchStore(running)) })
	parts.Go(func() { stop(m.followLeader(running)) })
	parts.Go(func() { service.desk.Run(running) })
	parts.Go(func() { records.run(running) })
	parts.Go(func() { service.awaitKnocks(running) })
	<-running.Done()
	parts.Wait()
	m.keepLink(nil)
	if cause := context.Cause(running); !errors.Is(cause, context.Cause(ctx)) {
		return cause
	}
	return nil
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// state returns the member's epoch, if it has one that stands, and whether that seems to have a leader.
func (m *member) state() (e *era, led bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.era != nil && m.era.ctx.Err() == nil {
		e = m.era
	}
	return e, m.drifting == 0
}

// drift adds some causes and removes others.
func (m *member) drift(add, remove causes) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.drifting == 0 && add != 0 {
		signal(m.lonely)
	}
	m.drifting = m.drifting&^remove | add
}

func (m *member) pace() timing.Pace {
	pace := *m.told.Load()
	pace.Leeway = m.leeway.get()
	return pace
}

// join enters the view's epoch, unless the member has been in a later one.
func (m *member) join(ctx context.Context, view epoch.View) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.era == nil || view.Entry.Epoch > m.era.number {
		if m.era != nil {
			m.era.end()
		}
		m.Log.Info("joining epoch", "epoch", view.Entry.Epoch, "claimed", view.Claimed.State != nil)
		m.era, m.addresses = newEra(ctx, m, view), nil
	}
	if old := m.era; view.Entry.Epoch == old.number {
		if old.ctx.Err() != nil {
			// It left on seeing a claim that came to nothing. Its seat stays given up.
			m.era = newEra(ctx, m, view)
			m.era.seat = old.lastSeat()
		}
		m.addresses = merge(m.addresses, view.Addresses)
		signal(m.wake)
	}
}

// merge returns first and then the rest of second, without growing for ever.
func merge(first, second []string) []string {
	const most = 12
	merged := slices.Clone(first)
	for _, address := range second {
		if address != "" && !slices.Contains(merged, address) {
			merged = append(merged, address)
		}
	}
	return merged[max(0, len(merged)-most):]
}

// nextAddress returns an address to try, and moves it to the end of the line.
func (m *member) nextAddress() (address string, known int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.addresses) == 0 {
		return "", 0
	}
	address = m.addresses[0]
	m.addresses = append(m.addresses[1:], address)
	return address, len(m.addresses)
}

// followLeader holds a session with the leader, and finds the next when it ends.
func (m *member) followLeader(ctx context.Context) error {
	var failed, redirect string
	var refusedSince, turn time.Time // it shakes no hands before its turn
	var foreign *era                 // the last in which it met another release
	var joined bool                  // from then on, the node's memory may have copies that the job needs
	for tries := 1; ctx.Err() == nil; tries++ {
		e, _ := m.state()
		m.noteAwake(e)
		address, known := redirect, 1
		if address == "" {
			address, known = m.nextAddress()
		}
		redirected := redirect != ""
		if redirect = ""; e != nil && address != "" {
			if !m.hasLinkTo(address) {
				rpc.Sleep(ctx, time.Until(turn))
			}
			served, err := m.session(e, address, failed)
			var turned *turnedAway
			switch {
			case errors.Is(err, epoch.ErrReleased):
				return err
			case served:
				m.Log.Info("lost the leader", "address", address, "error", err)
				failed, refusedSince, tries, joined = address, time.Time{}, 0, true
				if errors.As(err, &turned) {
					redirect = turned.redirect // the election is over
					continue
				}
				if group, _ := e.roles(); group != nil {
					go func() {
						if died(ctx, address) {
							group.Died(address)
						}
					}()
				}
				turn = time.Now().Add(m.pace().Stagger())
				rpc.Sleep(e.ctx, m.pace().Hush())
				continue
			case errors.Is(err, rpc.ErrOtherRelease) && !joined:
				return err
			case errors.Is(err, rpc.ErrOtherRelease) && e != foreign:
				foreign = e
				m.Log.Error("an agent of another release of Kedge has started a cluster of its own; stop that agent", "address", address)
			case !errors.As(err, &turned):
			case turned.claiming:
				m.rival.Store(true)
			case turned.refused == "" && !redirected:
				redirect = turned.redirect
			case turned.refused != "" && refusedSince.IsZero():
				refusedSince = time.Now()
				m.Log.Warn("the leader refuses this agent for now", "reason", turned.refused)
			case turned.refused != "" && time.Since(refusedSince) > timing.NameWait:
				return errcode.New(errcode.Invalid, "%s", turned.refused)
			}
		}
		if redirect == "" && (e == nil || tries >= known) {
			tries = 0
			lag := m.pace().Lag
			select {
			case <-ctx.Done():
			case <-m.wake:
			case <-time.After(lag/4 + rand.N(lag/4)):
			}
		}
	}
	return nil
}
