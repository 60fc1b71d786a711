package save

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/node/hedging"
	"halyard.example/kedge/internal/node/holdings"
	"halyard.example/kedge/internal/node/sched"
	"halyard.example/kedge/internal/node/transfer"
)

// replication carries out what package hedging decides for a draft.
type replication struct {
	*Draft
	steering *hedging.Replication
	pushes   map[*hedging.Push]*push // that have not ended
	group    sync.WaitGroup
	news     sched.Signal // of the pushes, and of the bundles ahead
	busy     bool         // see hedging.Plan
	stages   stages
}

type push struct {
	cancel context.CancelFunc
	out    atomic.Pointer[transfer.Push] // once the partner has answered
}

// replicate puts the draft at the end of the node's line.
func (d *Draft) replicate() {
	rp := &replication{Draft: d, pushes: map[*hedging.Push]*push{}, steering: hedging.New(d.saver.Habits, d.view())}
	rp.stages.opened = time.Now()
	d.saver.line = append(d.saver.line, rp)
	go rp.run(d.own.Sending())
}

func (rp *replication) run(end func()) {
	saver := rp.saver
	saver.Lock()
	for {
		changed, news := saver.Wake.Wait(), rp.news.Wait()
		next := rp.step()
		if next == 0 {
			break
		}
		saver.Unlock()
		select {
		case <-changed:
		case <-news:
		case <-tick.After(sched.Beat(max(next, saver.Sched.March()))):
		}
		saver.Lock()
	}
	saver.line = slices.DeleteFunc(saver.line, func(other *replication) bool { return other == rp })
	saver.Unlock()
	rp.group.Wait()
	saver.Lock()
	defer saver.Unlock()
	for _, c := range rp.captures {
		c.sending.Release()
	}
	end()
}

func (d *Draft) view() hedging.View {
	saver, at := d.saver, d.attempt
	v := hedging.View{
		Now: time.Now(), Node: saver.Name, Home: saver.Orders.Home, Partners: saver.Orders.Partners, Neighbors: saver.Orders.Neighbors, Copies: int(saver.Copies()),
		Saved: at.Saved(), Skipped: at.Skipped() || saver.Life.Err() != nil, Required: at.Required(),
		Sealed: d.Sealed(), Held: saver.held.Has(d.ID()), Written: d.own.Written(),
		Squeezed: saver.held.Pool.Squeezed(), Beat: saver.Sched.March(),
	}
	raw, stored := d.sizes()
	v.Ready, v.Total = stored, d.expected(raw, stored)
	v.Lent, v.Sick = d.own.Lent(), d.own.Sick()
	v.Synced, v.Diskless, v.DiskErr = d.own.State()
	if disk := saver.held.Disk; disk != nil {
		v.NodeWritten = disk.Written()
	} else {
		v.Diskless = true
	}
	return v
}

func (rp *replication) step() (next time.Duration) {
	log := rp.saver.Log
	rp.own.Sent = 0
	for state, p := range rp.pushes {
		if out := p.out.Load(); out != nil {
			state.Sent, state.Held = out.Sent(), false
			rp.sent, rp.own.Sent = max(rp.sent, state.Sent), rp.own.Sent+state.Sent
		}
	}
	if rp.own.Lent() { // the save may wait for a further push
		rp.sent = max(rp.sent, rp.own.Sent)
	}
	view, place := rp.view(), slices.Index(rp.saver.line, rp)
	view.Behind = slices.ContainsFunc(rp.saver.line[:place], func(ahead *replication) bool { return ahead.busy })
	rp.timeStages(view)
	plan := rp.steering.Step(view)
	if rp.busy && !plan.Busy {
		for _, behind := range rp.saver.line[place+1:] {
			behind.news.Fire()
		}
	}
	rp.busy = plan.Busy
	if rp.stranded != plan.Stranded {
		rp.stranded = plan.Stranded
		rp.saver.Notify()
	}
	rp.own.Followed = slices.ContainsFunc(rp.saver.line[place+1:], func(later *replication) bool { return !later.attempt.Skipped() })
	rp.own.SetTakers(plan.Takers)
	if !plan.Takers {
		rp.saver.spareMemory(rp.attempt, rp.state)
	}
	for _, state := range plan.Slow {
		log.Info("a partner is slow", "partner", state.Peer.Name, "sent", state.Sent, "of", view.Total)
	}
	for _, state := range plan.Failed {
		log.Warn("a partner failed", "partner", state.Peer.Name, "bundle", holdings.Name(rp.ID()), "error", state.Err)
	}
	for _, state := range plan.Cancel {
		if p := rp.pushes[state]; p != nil {
			p.cancel()
		}
	}
	for _, state := range plan.Start {
		rp.start(state)
	}
	if plan.Drop && view.Squeezed {
		log.Info("gave the job the memory of a copy that others now hold", "bundle", holdings.Name(rp.ID()))
	}
	if plan.Drop {
		rp.saver.held.Drop(rp.ID())
	}
	if plan.Cause != "" {
		rp.attempt.GiveUp(plan.Cause, plan.Detail)
	}
	return plan.Next
}

func (rp *replication) start(state *hedging.Push) {
	ctx, cancel := context.WithCancel(rp.saver.Life)
	p := &push{cancel: cancel}
	rp.pushes[state], state.Held = p, state.Peer.Diskless
	if state.Hedge {
		rp.stages.hedges++
	}
	rp.group.Go(func() {
		defer cancel()
		err := rp.send(ctx, state, p)
		rp.update(func() {
			state.Err = cmp.Or(state.Err, err, holdings.ErrGivenUp)
			delete(rp.pushes, state)
		})
	})
}

func (rp *replication) update(change func()) {
	rp.saver.Lock()
	defer rp.saver.Unlock()
	change()
	rp.news.Fire()
}

// offer waits for the seal if the peer has no disk, since that reserves the packed size.
func (d *Draft) offer(ctx context.Context, to *hedging.Push) (transfer.Offer, error) {
	if !to.Peer.Diskless {
		return transfer.Offer{Bundle: d.ID(), Hedge: to.Optional}, nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.grown.Await(ctx, &d.mu, func() bool { return d.index != nil }); err != nil {
		return transfer.Offer{}, err
	}
	return transfer.Offer{Bundle: d.ID(), Run: transfer.RunOf(d.index.Run), Seq: d.index.Seq, Packed: d.stored, State: d.raw, Hedge: to.Hedge}, nil
}

// send returns when the push fails, or the partner goes away after it.
func (rp *replication) send(ctx context.Context, state *hedging.Push, p *push) error {
	offer, err := rp.offer(ctx, state)
	if err != nil {
		return err
	}
	out, err := rp.saver.Peers.Push(ctx, state.Peer.DataAddress, offer)
	if err != nil {
		return err
	}
	defer out.Close()
	p.out.Store(out)
	if err := rp.stream(out); err != nil || out.Life.Err() != nil {
		return cmp.Or(context.Cause(out.Life), err)
	}
	rp.update(func() {
		state.Sent = out.Sent()
		rp.steering.Delivered(state, time.Now())
	})
	if err := out.Seal(rp.index); err != nil {
		return err
	}
	err = out.Synced()
	if err != nil && !transfer.Answered(err) {
		return err
	}
	rp.update(func() { state.Whole, state.SyncErr = true, err })
	return out.Watch()
}
