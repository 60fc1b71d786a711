package hedging

import (
	"math"
	"time"
)

const (
	// A push may take leastGrace before it is called slow, and up to mostGrace while hedges do not pay.
	leastGrace = 100 * time.Millisecond
	mostGrace  = 10 * time.Second
	// mostStuck is how long a push that has done little may deliver nothing before it is slow, whatever the grace.
	mostStuck = 3 * time.Second
	// hedgeTrial is how long a hedge runs before it is compared with its rival.
	hedgeTrial = time.Second
)

// isSlow judges a push that has sent some of total bytes in busy, where
// another partner would take afresh for all of them.
func isSlow(sent, total int64, busy, afresh, grace time.Duration) bool {
	if busy > 4*afresh+5*grace {
		return true
	}
	if busy < grace || busy < afresh/4 || sent == 0 && busy < afresh {
		return false
	}
	remaining := busy.Seconds() * float64(total-sent) / float64(max(sent, 1))
	return remaining > 3*afresh.Seconds()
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
	rp.showPace()
	pace := rp.habits.usual(v.Now.Sub(rp.began))
	if written := rp.diskNow - rp.diskStart; written > 0 {
		pace = max(pace, rp.diskBusy.Seconds()/float64(written))
	}
	rp.settleRaces(total)
	afresh := max(rp.leastAfresh, time.Duration(float64(total)*pace*float64(time.Second)))
	grace := rp.habits.grace
	for _, p := range rp.pushes {
		sent := p.Sent
		sending = sending || !p.Whole
		if !p.Whole && !p.Held && (sent < v.Ready || v.Sealed) {
			p.busy += elapsed
			if p.stuck += elapsed; sent > p.seen {
				p.seen, p.stuck = sent, 0
			}
			if !p.slow && (isStuck(sent, total, p.stuck, afresh) || isSlow(sent, total, p.busy, afresh, p.grace(grace))) {
				p.slow, p.hedged = true, true
				rp.plan.Slow = append(rp.plan.Slow, p)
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
		rp.habits.latest.Store(math.Float64bits(best))
	}
}

// loses reports whether a hedge that has sent some of total bytes will finish no sooner than
// its rival, which went from before to now meanwhile.
func loses(sent, before, now, total int64) bool {
	return float64(total-now)*float64(sent) <= float64(total-sent)*float64(now-before)
}

// settleRaces ends a hedge that will lose, or the rival that it has overtaken. If it is this
// node's link that is slow, the two only take from each other.
func (rp *Replication) settleRaces(total int64) {
	for _, hedge := range rp.pushes {
		sent := hedge.Sent
		for rival, before := range hedge.rivals {
			now := rival.Sent
			if hedge.busy < hedgeTrial || max(sent, now) == total || hedge.Err != nil || rival.Err != nil {
				continue
			}
			winner, loser := hedge, rival
			if now > before && rival.stuck < mostStuck && loses(sent, before, now, total) {
				winner, loser = rival, hedge
			} else if sent <= now {
				continue
			}
			rp.cancel(loser)
			winner.slow = false
			rp.leastAfresh = max(rp.leastAfresh, time.Duration(float64(winner.busy)*float64(total)/float64(winner.Sent)))
		}
	}
	rp.removeFailed()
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
	rp.leastAfresh = 0
}
