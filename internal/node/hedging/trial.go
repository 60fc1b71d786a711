package hedging

import "time"

// A push that lags shows only that one of its two ends is slow, or a link that either shares. So a hedge starts on trial,
// and the two run side by side. Whatever slows this node slows both alike, and only a slow partner lets the hedge pull away.
const (
	// A trial starts with the hedge's first byte, since its handshakes wait in full queues. It lasts for leastTrial,
	// or a trialShare of the time that the rival still needs, since a wrong verdict costs all of that.
	leastTrial, mostTrial, trialShare = time.Second, 5 * time.Second, 32
	// leastGain is how many times sooner than its rival a hedge must promise to end. Streams on one link differ by less.
	leastGain = 1.5
)

// gains reports whether a hedge that has sent some of total bytes will end so many times sooner than
// its rival. It goes on by steady bytes in the time in which that went from before to now.
func gains(times float64, sent, steady, before, now, total int64) bool {
	return float64(total-now)*float64(steady) > times*float64(total-sent)*float64(now-before)
}

// isOver reports whether a trial has lasted long enough, in which the rival went from before to now.
func isOver(trial time.Duration, before, now, total int64) bool {
	return trial >= mostTrial || trialShare*(now-before) >= total-now
}

// settleRaces ends a hedge that fails its trial or falls back, or else the rival once that is overtaken.
func (rp *Replication) settleRaces(total int64, afresh time.Duration) {
	for _, hedge := range rp.pushes {
		sent, trial := hedge.Sent, hedge.busy-hedge.opening
		for rival, before := range hedge.rivals {
			now := rival.Sent
			if sent == 0 {
				hedge.rivals[rival], hedge.opening = now, hedge.busy
			}
			if sent == 0 || trial < leastTrial || max(sent, now) == total || hedge.Err != nil || rival.Err != nil {
				continue
			}
			wanted := leastGain
			if rival.blamed {
				wanted = 1
			}
			// A new stream may be lucky for a moment, and then falls back to the usual pace.
			steady := min(sent, int64(float64(total)*trial.Seconds()/afresh.Seconds()))
			if now == before || rival.stuck >= mostStuck || gains(wanted, sent, steady, before, now, total) {
				if rp.blame(rival); sent > now {
					rp.cancel(rival)
					hedge.slow, rp.leastAfresh = false, max(rp.leastAfresh, hedge.needs(total))
				}
			} else if isOver(trial, before, now, total) {
				rp.cancel(hedge)
				rp.acquit(rival, hedge, total, afresh)
			}
		}
	}
	rp.removeFailed()
}

// needs returns the time that the push takes in all, if it goes on as it has.
func (p *Push) needs(total int64) time.Duration {
	return time.Duration(float64(p.busy) * float64(total) / float64(p.Sent))
}

// blame calls a push's partner slow, once a hedge has shown that this node can send faster.
func (rp *Replication) blame(p *Push) {
	if !p.blamed {
		p.blamed, rp.blamed = true, append(rp.blamed, p)
	}
}

// acquit puts a push's pace down to this node. One hedge may have had bad luck, so a push that is far behind gets a second.
func (rp *Replication) acquit(p, hedge *Push, total int64, afresh time.Duration) {
	p.slow, p.blamed = false, false
	if rp.vain = append(rp.vain, hedge.Peer.Name); len(rp.vain) == 1 {
		rp.leastAfresh = min(2*afresh, p.needs(total))
	} else {
		rp.leastAfresh = max(rp.leastAfresh, p.needs(total))
	}
}
