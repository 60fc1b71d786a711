package supervisor

import (
	"fmt"
	"math"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/waits"
)

const (
	// With no --hang-after, a job that has shown its rhythm by saving twice is hung
	// after silenceFactor times its longest silence, and minSilence at least.
	rhythmSaves   = 2
	silenceFactor = 4
)

// pulse tells a hung job from one in a long step. From outside, a deadlock in
// MPI looks like work: both spin. So silence alone is given a long time, and
// silence after a rank has died or been suspended a short one.
type pulse struct {
	hangAfter time.Duration
	toTheEnd  bool // silence counts also once every rank has left

	longest   time.Duration // silence that the job ended by itself, or was killed for
	unhung    time.Duration // what that was before the last hang
	opening   time.Duration // the longest from a launch until the leader showed its run
	inherited time.Duration // an earlier allocation's rhythm
	saves     int
	lastID    uint64

	unanswered  silence
	suspended   int
	suspendedAt time.Time

	seen    bool      // the leader has shown a run of this launch
	heard   time.Time // the last sign of life
	died    time.Time // when a dead rank was first seen
	diedIn  string    // the ID of that rank's run
	left    bool      // every rank has
	excused time.Time // the last time that the ranks waited for Kedge, or asked its advice
	began   time.Time // the last time that they waited before any checkpoint call, which is for a restore
}

func (p *pulse) start(now time.Time) {
	p.seen, p.left, p.heard, p.died = false, false, now, time.Time{}
}

func (p *pulse) update(o Observation, run *pb.RunStatus) {
	now, status := o.Now, o.Status
	if o.Asleep > 0 {
		p.heard = now
	}
	if o.Suspended != p.suspended {
		p.suspended, p.suspendedAt = o.Suspended, now
	}
	// Ranks may be waiting for the cluster. A status that was only missed stops the clock, and does not set it back.
	if !p.unanswered.since.IsZero() {
		p.heard = p.heard.Add(min(now.Sub(p.unanswered.now), now.Sub(p.heard)))
	}
	if p.unanswered.update(o); p.unanswered.isUnder(waits.SettleWait) {
		return
	} else if status == nil || status.Waiting != "" {
		p.heard = now
		return
	}
	idleMs, died := int64(math.MaxInt64), false
	for _, n := range status.Nodes {
		died = died || n.Died > 0
		if n.Up && n.Connected > 0 {
			idleMs = min(idleMs, n.IdleMs)
		}
		if asked := now.Add(-time.Duration(n.IdleMs-n.AdvisingMs) * time.Millisecond); n.AdvisingMs > 0 && asked.After(p.excused) {
			p.excused = asked
		}
	}
	began := p.began // a wait that shows only now came after the silence that this status ends
	if run.GetWaiting() {
		p.excused = now
		if run.LastId == 0 && run.OpenAttempts == 0 {
			p.began = now
		}
	}
	if run == nil {
		return
	}
	if !p.seen {
		p.opening = max(p.opening, now.Sub(p.heard))
	}
	if run.LastId > p.lastID {
		p.lastID, p.saves = run.LastId, p.saves+1
	}
	// An agent soon forgets a run that has no rank left on its node, so the death is kept here.
	if run.Id != p.diedIn || !died && run.Connected == run.Size { // the second had only lost its connection
		p.died = time.Time{}
	}
	if died && p.died.IsZero() {
		p.died, p.diedIn = now, run.Id
	}
	// Once every rank has left, what still runs is a script's own business.
	if idleMs == math.MaxInt64 {
		if !p.left || !p.toTheEnd {
			p.heard = now
		}
	} else if called := now.Add(-time.Duration(idleMs) * time.Millisecond); called.After(p.heard) {
		if p.seen {
			p.longest = max(p.longest, min(called.Sub(p.heard), called.Sub(began)))
		}
		p.heard = called
	}
	p.seen, p.left = true, idleMs == math.MaxInt64
}

// rhythm returns the longest silence that the job is known to have, or 0 if it has not shown that yet.
func (p *pulse) rhythm() time.Duration {
	if p.saves < rhythmSaves {
		return p.inherited
	}
	return max(p.longest, p.opening, time.Millisecond)
}

// hang describes the hang, if there is one.
func (p *pulse) hang(now time.Time, run *pb.RunStatus) string {
	silence := now.Sub(p.heard)
	if !p.died.IsZero() && min(silence, now.Sub(p.died)) > max(waits.MinOrphaned, 2*p.longest) {
		return fmt.Sprintf("a rank left without kedge_close, and the other %d have been silent for %v", run.GetConnected(), silence.Round(time.Second))
	}
	limit := p.hangAfter
	if rhythm := p.rhythm(); limit == 0 && rhythm > 0 {
		// Once this allocation knows the job's steps, a long start excuses nothing but a start.
		if p.seen && p.saves >= rhythmSaves {
			rhythm = p.longest
		}
		limit = max(waits.MinSilence, silenceFactor*max(rhythm, p.longest))
	}
	quiet := min(silence, now.Sub(p.excused))
	if limit != 0 && quiet > limit {
		// If this was only a long step, the next launch gets through it.
		p.longest = max(p.longest, silence)
		return fmt.Sprintf("no rank has called Kedge for %v (if a step can take that long, set --hang-after)", silence.Round(time.Second))
	}
	// This goes by the same clock, so the shorter limit always comes first. But ranks
	// that are not coupled would go on asking for advice, so that puts it off only for a while.
	stopped := min(silence, now.Sub(p.suspendedAt))
	if p.suspended != 0 && (min(stopped, quiet) > waits.MaxSuspended || stopped > waits.MaxSuspendedAlone) {
		return fmt.Sprintf("process %d of the job has been stopped by a signal, and the ranks are silent", p.suspended)
	}
	return ""
}
