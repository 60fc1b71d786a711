package run

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/launch/ensemble"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/node/briefing"
	"halyard.example/kedge/internal/run/reach"
	"halyard.example/kedge/internal/store"
)

// provisions are what a member of an ensemble has read ahead, so that it can take a spare during an outage of the shared file system.
type provisions struct {
	stock    atomic.Pointer[ensemble.Stock]
	briefing atomic.Pointer[briefing.Briefing]
}

// provide reads them before the first launch, and keeps them fresh until ctx ends.
func (r *reserve) provide(ctx context.Context, background *sync.WaitGroup) {
	if r == nil {
		return
	}
	follower := r.site.member.Follower()
	r.readAhead(ctx, follower, waits.JoinWait)
	background.Go(func() {
		for rpc.Sleep(ctx, tick.Until(waits.CalmEvery)) {
			r.readAhead(ctx, follower, reach.PlaceLimit)
		}
	})
}

func (r *reserve) readAhead(ctx context.Context, follower *ensemble.Follower, limit time.Duration) {
	_ = reach.WithStore(ctx, r.site.Store, limit, func(ctx context.Context, st store.Store) error { // it is tried again
		if stock, err := follower.Stock(ctx); err == nil {
			r.stock.Store(stock)
		}
		if r.briefing.Load() != nil {
			return nil
		}
		b, err := briefing.Read(ctx, st)
		if err == nil {
			r.briefing.Store(&b)
		}
		return err
	})
}

// brief answers a spare's agent, if the leader cannot reach the store either. Otherwise the fault is the spare's own.
func (r *reserve) brief(rope io.Writer, key string) {
	status, known := r.site.heard.Load(), r.briefing.Load()
	if known == nil || !facts.StoreIsDown(status) {
		return
	}
	b := *known
	b.Epoch, b.Nonce = status.Epoch, status.EpochNonce
	for _, n := range status.Nodes {
		if n.Up && n.Voter {
			b.Addresses = append(b.Addresses, n.Hello.ControlAddress)
		}
	}
	if line, err := b.Answer(key); err == nil {
		fmt.Fprintln(rope, line)
	}
}

// claimOrBorrow is claim for so many more nodes. If the place does not answer, it delivers some that were free.
func (r *reserve) claimOrBorrow(ctx context.Context, nodes []string, lacking int, h holdings) delivery {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A spare that has not joined counts against its domain, so that a dead rack's are not tried one by one.
	spares := r.stock.Load().Pick(lacking, r.inOrder(slices.Concat(nodes, h.spent, h.refused)), r.inOrder(slices.Concat(h.unfit, h.spent, h.refused)))
	go func() { // a place that is only slow is waited for, and with no limit here if there is nothing to borrow
		for began := time.Now(); rpc.Sleep(ctx, waits.PostTimeout); {
			if facts.StoreIsDown(r.site.heard.Load()) || spares != nil && time.Since(began) >= waits.JoinWait {
				cancel()
			}
		}
	}()
	d := r.claim(ctx, len(nodes)+lacking, h)
	if reach.IsOutage(d.err) && spares != nil {
		return delivery{nodes: r.inOrder(slices.Concat(nodes, spares)), borrowed: spares}
	}
	return d
}

// settle tells the ensemble of the borrowed nodes whose agents have joined.
func (r *reserve) settle(ctx context.Context, joined []string) delivery {
	ctx, cancel := context.WithTimeout(ctx, waits.PostTimeout)
	defer cancel()
	contested, err := r.site.member.Settle(ctx, joined)
	if err != nil {
		return delivery{}
	}
	return delivery{settled: ensemble.Without(joined, contested)}
}

// giveBack forgets the borrowed nodes whose agents have not joined in time. Another member may have them.
func (r *reserve) giveBack(overdue []string) {
	refused := ensemble.Without(overdue, ensemble.Without(overdue, r.borrowed))
	if len(refused) > 0 {
		r.refused, r.borrowed, r.recruits = append(r.refused, refused...), ensemble.Without(r.borrowed, refused), ensemble.Without(r.recruits, refused)
		r.expect(ensemble.Without(r.site.hosts(), refused), nil)
		r.site.agents.remove(refused)
	}
}

func (r *reserve) inOrder(nodes []string) []string {
	return ensemble.Without(r.all, ensemble.Without(r.all, nodes))
}

// remove is the reverse of add.
func (a *agents) remove(hosts []string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, host := range hosts {
		delete(a.revivals, host)
	}
	for _, t := range a.running {
		if len(ensemble.Without(t.hosts, hosts)) == 0 {
			t.rope.Close()
		}
	}
}
