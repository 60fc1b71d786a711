package blame

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"halyard.example/kedge/internal/format/pb"
)

const (
	// The step time is the median of this many spans between saves, each of leastSpan or more.
	spans     = 3
	leastSpan = time.Second
	// A node is slow once it has lagged in this many exams, and for leastLag.
	lagExams = 3
	leastLag = 10 * time.Second
	// noticeable is the least change in the step time that is not put down to chance.
	noticeable = 1.1
	// checkUp spaces the exams of a job whose steps have not slowed. One may have missed a node that was slow from the start.
	checkUp = time.Hour
	// An eviction must promise to win back this many relaunches.
	payback = 2
)

// pace follows the job's step time, and the nodes that lag.
type pace struct {
	step  int64 // of the save that began the current span
	taken time.Time
	times []float64 // the seconds of a step, in the launch's last spans

	examined time.Time // in this launch
	usual    float64   // the least step time since the last exam in which no node lagged, or 0
	lags     map[string]*lag
	recheck  bool      // the steps have slowed, and one exam has found no cause
	harmless time.Time // when nodes first lagged and the steps were no slower for it

	before float64 // the step time with the nodes that are on trial
	pause  pause
}

type lag struct {
	since  time.Time
	exams  int
	factor float64 // the least
	missed bool    // by the last exam, of which one is allowed for
}

// restart keeps the lags, or a job that is often relaunched would never finish a case. The next exam must show each again.
func (p *pace) restart() {
	*p = pace{before: p.before, pause: p.pause, lags: p.lags}
	for _, l := range p.lags {
		l.missed = true
	}
}

func (l *lag) isProven(now time.Time) bool {
	return !l.missed && l.exams >= lagExams && now.Sub(l.since) >= leastLag
}

func (p *pace) stepTime() float64 { return median(p.times) }

// slowed goes by the last span alone, so that the exams begin at once.
func (p *pace) slowed() bool {
	return p.usual > 0 && p.times[len(p.times)-1] >= noticeable*noticeable*p.usual
}

// note reports whether a save has ended a span.
func (p *pace) note(step int64, taken time.Time) bool {
	switch {
	case p.taken.IsZero() || step < p.step:
		p.step, p.taken = step, taken
		return false
	case step == p.step || taken.Sub(p.taken) < leastSpan:
		return false
	}
	p.times = append(p.times, taken.Sub(p.taken).Seconds()/float64(step-p.step))
	p.step, p.taken, p.times = step, taken, p.times[max(0, len(p.times)-spans):]
	return true
}

func isSlow(f pb.Blame_Fault) bool { return f == pb.Blame_SLOW }

// Save is a checkpoint that the last launch has just saved.
type Save struct {
	Step     int64
	Taken    time.Time
	Left     time.Duration // of the allocation; 0 if that is not known
	Relaunch time.Duration // what one costs
}

// Saved is the moment to evict slow nodes, since no work is lost. It reports whether the nodes should be examined.
func (j *Judge) Saved(now time.Time, s Save, spares func(nodes []string) bool) (examine bool) {
	p := &j.pace
	if !p.note(s.Step, s.Taken) {
		return false
	}
	if trials := j.trials(isSlow); len(trials) > 0 {
		if len(p.times) == spans {
			j.judgePace(now, trials)
		}
		return false
	}
	if p.pause.holds(now) || j.evictLaggards(now, s, spares) {
		return false
	}
	if len(p.lags) == 0 {
		p.usual = min(p.usual, p.stepTime())
	}
	return p.slowed() || len(p.lags) > 0 || now.Sub(p.examined) >= checkUp
}

// Examined takes in the exams of a job that is computing.
func (j *Judge) Examined(now time.Time, exams map[string]*pb.Exam) {
	p := &j.pace
	if len(p.times) == 0 {
		return
	}
	lags := map[string]*lag{}
	for node, factor := range laggards(exams) {
		l := p.lags[node]
		if l == nil {
			l = &lag{since: now, factor: factor}
		}
		l.exams, l.factor, l.missed, lags[node] = l.exams+1, min(l.factor, factor), false, l
	}
	for node, l := range p.lags {
		if lags[node] == nil && !l.missed && l.exams > 1 {
			l.missed, lags[node] = true, l
		}
	}
	p.examined, p.lags = now, lags
	if p.recheck = len(lags) == 0 && p.slowed() && !p.recheck; len(lags) == 0 && !p.recheck {
		p.usual = p.stepTime()
	}
}

// evictLaggards evicts them together, since the slowest sets the pace. So it waits for the cases that are still open,
// but only for a while: among thousands of nodes, some other lags in nearly every exam.
func (j *Judge) evictLaggards(now time.Time, s Save, spares func(nodes []string) bool) bool {
	p := &j.pace
	var nodes []string
	factor, mostExams := 0.0, 0
	for _, node := range slices.Sorted(maps.Keys(p.lags)) {
		if l := p.lags[node]; l.isProven(now) {
			nodes, factor, mostExams = append(nodes, node), max(factor, l.factor), max(mostExams, l.exams)
		}
	}
	if len(nodes) < len(p.lags) && mostExams < 2*lagExams {
		return false
	}
	if len(nodes) == 0 || len(p.times) < spans {
		return false
	}
	// If the lag is still there at the next check-up, the exam that found none may have missed it.
	gain := factor
	if trusted := p.harmless.IsZero() || now.Sub(p.harmless) < checkUp; p.usual > 0 && trusted {
		gain = min(gain, p.stepTime()/p.usual)
	}
	if gain < noticeable {
		p.harmless = cmp.Or(p.harmless, now)
	}
	repays := s.Left == 0 || (1-1/gain)*s.Left.Seconds() > payback*s.Relaunch.Seconds()
	if gain < noticeable || !repays || !spares(nodes) {
		p.lags = nil // or else they would be examined at every save
		return false
	}
	var evicted []*dossier
	for _, node := range nodes {
		evicted = append(evicted, j.open(now, node, pb.Blame_SLOW))
	}
	p.before = p.stepTime()
	j.evict(evicted, fmt.Sprintf("it takes %.1f times as long as the others over the same work", factor))
	return true
}

func (j *Judge) judgePace(now time.Time, trials []*dossier) {
	p := &j.pace
	times := fmt.Sprintf("a step takes %.3g s without it, and took %.3g s with it", p.stepTime(), p.before)
	if p.stepTime()*noticeable <= p.before {
		j.conclude(trials, pb.Blame_BLAMED, times)
		return
	}
	p.pause.begin(now)
	j.conclude(trials, pb.Blame_CLEARED, times)
}
