package hedging

import (
	"math"
	"time"
)

const (
	// A push may take leastGrace before it is called slow, and up to mostGrace while hedges do not pay.
	leastGrace = 100 * time.Millisecond
	mostGrace  = 10 * time.Second
	// Bytes that move only on a beat are judged after leastBeats.
	leastBeats = 4
	// mostStuck is how long a push that has done little may deliver nothing before it is slow, whatever the grace.
	mostStuck = 3 * time.Second
	// A push is worth a hedge if it still needs hedgeFactor times what that would.
	hedgeFactor = 3
)

// isSlow judges a push that has sent some of total bytes in busy, where
// another partner would take afresh for all of them.
func isSlow(sent, total int64, busy, afresh, grace time.Duration) bool {
	if busy < grace || busy < afresh/4 || sent == 0 && busy < afresh {
		return false
	}
	remaining := busy.Seconds() * float64(total-sent) / float64(max(sent, 1))
	return remaining > hedgeFactor*afresh.Seconds()
}

// holdsUp reports whether such a push will end well after those of most nodes, which take others. If not, the save
// does not wait for it. While a hedge would still end with those, there is time to see whether it picks up.
func holdsUp(sent, total int64, busy, afresh, others time.Duration) bool {
	return busy+afresh >= others && busy.Seconds()*float64(total) > leastGain*others.Seconds()*float64(sent)
}

// isOverdue judges a push that began too well for isSlow. It has two laps or more to go, or is never confirmed.
func (p *Push) isOverdue(total int64, afresh, grace time.Duration) bool {
	if p.busy-p.lap.busy < max(afresh, grace) {
		return false
	}
	moved := p.Sent - p.lap.sent
	p.lap.busy, p.lap.sent = p.busy, p.Sent
	return p.busy > 3*afresh+5*grace && total-p.Sent >= 2*moved
}

// isStuck judges a push that has delivered nothing for a while. On a congested link a stream often stands
// still while TCP backs off, so the push is waited for by half of the time that it would take to redo its work.
func isStuck(sent, total int64, stuck, afresh time.Duration) bool {
	return stuck > mostStuck && stuck.Seconds()*float64(total) >= afresh.Seconds()*float64(sent)/2
}

// grace is longer for a partner with no disk, where a hedge that was not needed takes half a state of memory.
func (p *Push) grace(usual time.Duration) time.Duration {
	if p.Peer.Diskless {
		return max(usual, mostStuck)
	}
	return usual
}

// measure marks the pushes that are slow, and reports whether any is under way.
func (rp *Replication) measure(elapsed time.Duration) (sending bool) {
	v, total := &rp.view, rp.view.Total
	if !v.Synced && v.DiskErr == nil && (v.Written < v.Ready || v.Sealed) {
		if v.NodeWritten > rp.diskNow {
			rp.diskNow, rp.diskWaiting = v.NodeWritten, 0
		}
		rp.diskBusy += elapsed
		rp.diskWaiting += elapsed
	}

	// Another partner would take the usual time, and being faster than the disk here gains nothing.
	if rp.showPace(); v.Sealed {
		rp.habits.own.bytes.set(float64(total))
	}
	pace := rp.habits.usual(v.Now.Sub(rp.began))
	if written := rp.diskNow - rp.diskStart; written > 0 {
		pace = max(pace, rp.diskBusy.Seconds()/float64(written))
	}
	afresh := time.Duration(float64(total) * pace * float64(time.Second))
	rp.settleRaces(total, max(rp.leastAfresh, afresh))
	afresh = max(rp.leastAfresh, afresh)
	grace, others := max(rp.habits.grace, leastBeats*v.Beat), rp.habits.othersTime()
	for _, p := range rp.pushes {
		sent := p.Sent
		sending = sending || !p.Whole
		if !p.Whole && !p.Held && (sent < v.Ready || v.Sealed) {
			p.busy += elapsed
			if p.stuck += elapsed; sent > p.seen {
				p.seen, p.stuck = sent, 0
			}
			lags := isSlow(sent, total, p.busy, afresh, p.grace(grace)) && holdsUp(sent, total, p.busy, afresh, others)
			if lags || isStuck(sent, total, p.stuck, afresh) || p.isOverdue(total, afresh, p.grace(grace)) {
				p.slow, p.hedged = true, true
			}
		}
		if p.slow {
			// Two slow partners are less likely than a slow owner.
			afresh, grace = 4*afresh, 10*grace
		}
	}
	return sending
}

// showPace lets other nodes know how the quickest push is doing, once that says something.
func (rp *Replication) showPace() {
	best := math.Inf(1)
	for _, p := range rp.pushes {
		if p.busy >= leastGrace {
			best = min(best, p.busy.Seconds()/float64(max(1, p.Sent)))
		}
	}
	if !math.IsInf(best, 1) {
		rp.habits.own.pace.set(best)
	}
}

// startAfresh takes in that this node's zone has changed. If all of its partners were slow, it has put that down to its own
// link. They may have lain behind another, so it leaves them for the partners that it may use now.
func (rp *Replication) startAfresh() {
	for _, p := range rp.history {
		if !p.Whole && (p.hedged || p.Hedge) {
			rp.habits.outrun[p.Peer.Name] = rp.view.Now
		}
	}
	for _, p := range rp.pushes {
		if !p.Whole && (p.hedged || p.Hedge) {
			rp.cancel(p)
		}
	}
	rp.leastAfresh, rp.vain = 0, nil
}
