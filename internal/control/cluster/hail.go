package cluster

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"halyard.example/kedge/internal/control/coordinator/triage"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/control/timing"
)

// An answer may be late because its process is starved, or because TCP keeps losing one packet, and the leeway is for those.
// But a host's kernel answers however busy its processes are, and a new connection owes nothing to an old one's losses.
// So the leader hails the host of an overdue node, and one that gives no sign at all gets none of that leeway.

const (
	// If a third of all packets are lost each way, hailCalls in a row fail once in a million times.
	hailCalls = 24
	// mostHails bounds the leader's descriptors. Further nodes take their turn, or run out of patience first.
	mostHails = 256
)

// host is what the leader can learn of a node's machine without the help of its agent.
type host interface {
	// quiet reports whether it has acknowledged nothing for that long, though it owes that.
	quiet(time.Duration) bool
	// call opens a new connection, and reports whether that has gone unanswered.
	call(context.Context) (unanswered bool)
}

// hailer is what all of a leader's hails share.
type hailer struct {
	underWay   atomic.Int32
	leeway     leeway // from hosts that have answered late
	congestion congestion
}

// hail follows one node's host.
type hail struct {
	*hailer
	host
	domain string
	falter func() // it is quiet for longer than late words foretell
	active atomic.Bool
	own    leeway
}

// begin hails the host if it is quiet, unless that is under way. It calls stop if the host stays so for the pace's time, or for as long as late hosts foretell.
func (h *hail) begin(ctx context.Context, pace timing.Pace, stop func(error)) {
	if !h.quiet(timing.Glance) || h.active.Swap(true) {
		return
	}
	go func() {
		defer h.active.Store(false)
		defer h.underWay.Add(-1)
		if h.underWay.Add(1) > mostHails {
			return
		}
		// This comes well before either the hail or the pulse could end the session.
		usual := max(leastLate, min(h.leeway.get(), pace.Leeway)/3)
		if late, heard := h.await(ctx, usual, max(pace.Hail, h.leeway.get(), h.own.get())); !heard {
			stop(errSilent)
		} else if late >= leastLate && ctx.Err() == nil {
			h.own.raise(leewayFactor * late)
			h.leeway.raise(leewayFactor * h.congestion.note(h.domain, late))
		}
	}()
}

// await spreads the calls over the wait, and leaves each open to its end. It counts its own turns, not the clock, as the pulse does.
func (h *hail) await(ctx context.Context, usual, wait time.Duration) (late time.Duration, heard bool) {
	ctx, answered := context.WithCancel(ctx)
	defer answered()
	for range hailCalls {
		go func() {
			if !h.call(ctx) {
				answered()
			}
		}()
		if !rpc.Sleep(ctx, wait/hailCalls) || !h.quiet(timing.Glance+late) {
			return late, true
		}
		before := late
		if late += wait / hailCalls; before < usual && late >= usual {
			h.falter()
		}
	}
	return late, ctx.Err() != nil
}

// linkedHost is the far end of a session.
type linkedHost struct {
	link    *rpc.Link
	address string // of its control port
}

func (h linkedHost) quiet(d time.Duration) bool { return h.link.Unacknowledged(d) }

// call takes a refusal for an answer, and a failure of this node's own for no evidence.
func (h linkedHost) call(ctx context.Context) bool { return callHost(ctx, h.address) == triage.Silent }

// callHost opens a connection to a control port, and returns what that shows. A failure of this node's own shows nothing.
func callHost(ctx context.Context, address string) triage.Sign {
	conn, err := rpc.Dial(ctx, address)
	var timeout net.Error
	switch {
	case err == nil:
		conn.Close()
		return triage.Answers
	case errors.Is(err, syscall.ECONNREFUSED):
		return triage.Refuses
	case errors.Is(err, syscall.EHOSTUNREACH), errors.Is(err, syscall.ENETUNREACH), errors.As(err, &timeout) && timeout.Timeout():
		return triage.Silent
	}
	return triage.NoSign
}

// absentHost is that of a node with no session. It keeps the first thing that a call shows.
type absentHost struct {
	address string
	sign    atomic.Pointer[triage.Sign]
}

func (*absentHost) quiet(time.Duration) bool { return true }

func (h *absentHost) call(ctx context.Context) bool {
	sign := callHost(ctx, h.address)
	if sign == triage.Silent || ctx.Err() != nil {
		return true
	}
	h.sign.CompareAndSwap(nil, &sign)
	return false
}

// seek hails the host of a node that has no session, and tells the coordinator what it has found.
func (l *leader) seek(order triage.Hail) {
	host := &absentHost{address: order.Address}
	h := &hail{hailer: &l.hailer, host: host, falter: func() {}}
	h.await(l.ctx, 0, max(order.Wait, l.hailer.leeway.get()))
	sign := *cmp.Or(host.sign.Load(), new(triage.Silent))
	l.post(func(now time.Time) { l.coordinator.Hailed(order, sign, now) })
}
