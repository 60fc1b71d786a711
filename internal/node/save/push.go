package save

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/holdings"
	"halyard.example/kedge/internal/node/transfer"
)

// quickChunk is the longest that a chunk may take for its push to gain a stream. When
// the link is the limit, more streams only fill its queues, and hide the push's progress.
const quickChunk = 50 * time.Millisecond

// push is the draft on its way to one partner.
type push struct {
	peer    *pb.Peer
	cancel  context.CancelFunc
	sent    atomic.Int64
	busy    time.Duration // with something to send
	started time.Time

	seen   int64           // sent, as of the last look
	stuck  time.Duration   // busy since that last grew
	hedged bool            // it has been slow
	rivals map[*push]int64 // the slow pushes at its start, and what each had sent

	slow, whole bool
	syncErr     error // why the partner's copy will stay in memory
	err         error
}

func (rp *replication) start(peer *pb.Peer) {
	ctx, cancel := context.WithCancel(rp.saver.Life)
	p := &push{peer: peer, cancel: cancel, started: time.Now(), rivals: map[*push]int64{}}
	for _, rival := range rp.pushes {
		if rival.slow && !rival.whole {
			p.rivals[rival] = rival.sent.Load()
		}
	}
	rp.pushes, rp.interval = append(rp.pushes, p), steerInterval
	if rp.failures[peer.Name].count == 0 {
		rp.history = append(rp.history, p)
	}
	rp.group.Go(func() {
		defer cancel()
		err := rp.send(ctx, p)
		rp.update(func() { p.err = cmp.Or(err, holdings.ErrGivenUp) })
	})
}

func (rp *replication) update(change func()) {
	rp.saver.Lock()
	defer rp.saver.Unlock()
	change()
	rp.saver.Wake.Fire()
}

// send returns when the push fails, or the partner goes away after it.
func (rp *replication) send(ctx context.Context, p *push) error {
	saver, d := rp.saver, rp.draft
	out, err := saver.Peers.Offer(ctx, p.peer.DataAddress, d.intake.ID(), &p.sent)
	if err != nil {
		return err
	}
	defer out.Close()
	if err := d.stream(ctx, out); err != nil {
		return err
	}
	rp.update(func() { saver.habits.notePace(p.busy+time.Since(rp.steered), p.sent.Load()) })
	if err := out.Seal(ctx, d.index); err != nil {
		return err
	}
	rp.update(func() { p.whole = true })
	if err = out.Synced(ctx); transfer.Answered(err) {
		rp.update(func() { p.syncErr = err })
	} else if err != nil {
		return err
	}
	return out.Watch(ctx)
}

// stream sends each chunk when it is ready.
func (d *Draft) stream(ctx context.Context, out *transfer.Push) error {
	streams, ctx := errgroup.WithContext(ctx)
	next := 0 // in d.ready, under d.mu
	var running atomic.Int64
	var stream func() error
	stream = func() error {
		for {
			d.mu.Lock()
			err := d.grown.Await(ctx, &d.mu, func() bool { return next < len(d.ready) || d.index != nil })
			if err != nil || next == len(d.ready) {
				d.mu.Unlock()
				return err
			}
			c := d.ready[next]
			next++
			d.mu.Unlock()
			began := time.Now()
			if err := out.Send(ctx, c.Chunk, c.data); err != nil {
				return err
			}
			// The limit follows the cores that the agent has just now.
			if n := running.Load(); time.Since(began) < quickChunk && int(n) < transfer.Streams() && running.CompareAndSwap(n, n+1) {
				streams.Go(stream)
			}
		}
	}
	running.Store(2) // the second hides the round trip
	streams.Go(stream)
	streams.Go(stream)
	return streams.Wait()
}
