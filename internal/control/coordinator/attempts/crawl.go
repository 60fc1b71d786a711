package attempts

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/control/coordinator/fleet"
)

// A node crawls once it has been seen on crawlBeats different beats to move its bytes, long after others were done.
// A process that stands still and then catches up is seen so on one or two.
const crawlBeats = 4

// crawl is one node's, in one run.
type crawl struct {
	beats    int
	seen     time.Time
	seq      uint64 // the attempt in which it was last behind
	progress int64
	harmful  bool // the job feels it
}

// timePieces notes which nodes are done with a, even while it waits for an earlier attempt.
func (at *Attempts) timePieces(a *Attempt) {
	if a.times.sealed == nil {
		a.times.sealed, a.times.packed = map[*fleet.Node]time.Duration{}, map[*fleet.Node]int64{}
	}
	for _, p := range a.pieces {
		if _, known := a.times.sealed[p.Node]; !known && p.Bundle != nil {
			a.times.sealed[p.Node], a.times.packed[p.Node] = at.term.Since(a.times.called), p.Bundle.PackedBytes
		}
		if _, known := a.times.done[p.Node]; !known && at.copies.Safe(p.Node, p.Bundle) {
			a.times.done[p.Node], a.times.served[p.Node] = at.term.Since(a.times.called), at.serving(a, p.Node)
			fleet.Notes[lastDone](p.Node).at = at.term.Now()
			noteWork(p.Node, a.times)
		}
	}
}

// lastDone is when a node was last done with an attempt.
type lastDone struct{ at time.Time }

// serving returns for how long n has been at work on a. It sends its bundles one after another.
func (at *Attempts) serving(a *Attempt, n *fleet.Node) time.Duration {
	return min(at.term.Since(a.times.called), at.term.Since(fleet.Notes[lastDone](n).at))
}

// noteCrawls looks at the nodes that take long over the oldest attempt.
func (at *Attempts) noteCrawls(a *Attempt) {
	t, pace := a.times, at.fleet.Pace()
	if t.oldest.IsZero() {
		t.oldest = at.term.Now()
		at.forgiveCrawls(a.seq)
	}
	margin := 2 * pace.Lag
	if a.seq < at.crawlsFrom || at.term.Since(t.oldest) < margin || at.term.Since(t.searched) < pace.Lag && len(t.done) < len(at.runs.Parts()) {
		return
	}
	t.searched = at.term.Now()
	limit := at.lateAfter(t, t.done, 3, margin) // of three domains, a thin one may slow down a second
	if limit == nil {
		return
	}
	usualWork := t.usualWork()
	for _, p := range a.pieces {
		took, done := t.served[p.Node]
		if !done {
			took = at.serving(a, p.Node)
		}
		// One that has already moved far more than its size accounts for has a state that packs less well.
		if took <= limit(p.Node) || p.Progress > usualWork(p.Node)*3/2 {
			continue
		}
		c := at.crawls[p.Node]
		if (c.seq != a.seq || !done && p.Progress > c.progress) && at.term.Since(c.seen) > pace.Heartbeat*3/4 {
			c.beats, c.seen = min(c.beats+1, 2*crawlBeats), at.term.Now()
		}
		c.seq, c.progress, c.harmful = a.seq, p.Progress, at.NewestSeq() > a.seq || took > lateMargin
		at.crawls[p.Node] = c
	}
}

// usualWork gives the median of the bytes that the nodes which are done have hashed, written and sent, scaled up for a larger state.
func (t *timeline) usualWork() func(*fleet.Node) int64 {
	var work, sizes []int64
	for n := range t.done {
		work, sizes = append(work, t.progress[n]), append(sizes, n.StateBytes())
	}
	slices.Sort(work)
	slices.Sort(sizes)
	return func(n *fleet.Node) int64 {
		return int64(float64(work[len(work)/2]) * max(1, float64(n.StateBytes())/float64(max(1, sizes[len(sizes)/2]))))
	}
}

// forgiveCrawls takes in that another attempt is the oldest. It counts for the nodes that kept up with the last.
func (at *Attempts) forgiveCrawls(oldest uint64) {
	for n, c := range at.crawls {
		if c.seq != at.lastOldest {
			c.beats -= crawlBeats / 2
		}
		if at.crawls[n] = c; c.beats <= 0 {
			delete(at.crawls, n)
		}
	}
	at.lastOldest = oldest
}

// ForgetCrawls is for a change of partners. The copies that are on their way still go to the old ones, and so do not count.
func (at *Attempts) ForgetCrawls() {
	clear(at.crawls)
	at.crawlsFrom = at.lastOldest + 1
}

// Lags reports whether n has been behind of late, though it may not crawl yet.
func (at *Attempts) Lags(n *fleet.Node) bool { return at.crawls[n].beats >= crawlBeats/2 }

// Crawls reports whether n's bytes keep moving far more slowly than the other nodes', so that checkpoints queue or take long.
func (at *Attempts) Crawls(n *fleet.Node) bool {
	c := at.crawls[n]
	return c.beats >= crawlBeats && c.harmful
}
