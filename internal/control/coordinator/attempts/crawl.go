package attempts

import (
	"time"

	"halyard.example/kedge/internal/control/coordinator/fleet"
)

// A node crawls once it has been seen on crawlBeats different beats to move its bytes, long after most others were done.
// A process that stands still and then catches up is seen so on one beat only.
const crawlBeats = 4

// crawl is one node's, in one run.
type crawl struct {
	beats    int
	seen     time.Time
	seq      uint64 // the attempt in which it was last behind
	progress int64
	harmful  bool // the job feels it
}

// noteCrawls looks at the nodes for which the oldest attempt waits. Its time counts from when it became the oldest.
func (at *Attempts) noteCrawls(a *Attempt) {
	t, pace := a.times, at.fleet.Pace()
	if t.oldest.IsZero() {
		t.oldest = at.term.Now()
		for n, c := range at.crawls {
			if c.seq != at.lastOldest {
				delete(at.crawls, n) // it has kept up once
			}
		}
		at.lastOldest = a.seq
	}
	if at.term.Since(t.oldest) < 4*pace.Lag || at.term.Since(t.searched) < pace.Lag {
		return
	}
	t.searched = at.term.Now()
	limit := at.lateAfter(t, t.oldest.Sub(t.called), 4*pace.Lag)
	for _, p := range a.pieces {
		if _, ready := t.ready[p.Node]; ready || limit == nil || at.term.Since(t.oldest) <= limit(p.Node) {
			continue
		}
		c := at.crawls[p.Node]
		if c.seq == a.seq && p.Progress > c.progress && at.term.Since(c.seen) > pace.Heartbeat*3/4 {
			c.beats, c.seen = c.beats+1, at.term.Now()
		}
		c.seq, c.progress, c.harmful = a.seq, p.Progress, at.NewestSeq() > a.seq || at.term.Since(t.called) > lateMargin
		at.crawls[p.Node] = c
	}
}

// Crawls reports whether n's bytes keep moving far more slowly than the other nodes', so that checkpoints queue or take long.
func (at *Attempts) Crawls(n *fleet.Node) bool {
	c := at.crawls[n]
	return c.beats >= crawlBeats && c.harmful
}
