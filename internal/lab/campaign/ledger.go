package campaign

import (
	"cmp"
	"fmt"
	"time"
)

// Cause is a reason for which time is lost.
type Cause string

const (
	Pauses   Cause = "pauses"
	Slowdown Cause = "slowdown"  // steps that were longer than with no library
	SlowNode Cause = "slow node" // the same, once an allocation has had one
	Redone   Cause = "work redone"

	Noticing     Cause = "resuming: noticing and waiting" // from a fault until mpirun is started again
	Relaunching  Cause = "resuming: mpirun"
	SettingUp    Cause = "resuming: set-up"
	Restoring    Cause = "resuming: restore"
	Stopping     Cause = "allocation: last save and drain"
	Starting     Cause = "allocation: agents" // from its start until that of mpirun
	FirstLaunch  Cause = "allocation: mpirun"
	FirstSetUp   Cause = "allocation: set-up"
	FirstRestore Cause = "allocation: restore"

	// These two take wall time, and no nodes.
	Queue  Cause = "queue"
	Person Cause = "waiting for a person"
	// These take nodes, and no wall time.
	SmallJobs Cause = "allocation: small jobs"
	Spares    Cause = "spares"
	FreeCore  Cause = "free core"
)

// causes are in the order of a report.
var causes = []Cause{
	Pauses, Slowdown, SlowNode, Redone, Noticing, Relaunching, SettingUp, Restoring,
	Stopping, Starting, FirstLaunch, FirstSetUp, FirstRestore, SmallJobs, FreeCore, Spares, Queue, Person,
}

// unscaled are the causes that are mostly fixed delays, and so weigh far more in a campaign than at its site.
var unscaled = []Cause{Noticing, Relaunching, Starting, FirstLaunch}

// phases are the causes of a launch's parts.
type phases struct{ waiting, launching, settingUp, restoring Cause }

var (
	arriving = phases{Starting, FirstLaunch, FirstSetUp, FirstRestore}
	resuming = phases{Noticing, Relaunching, SettingUp, Restoring}
	leaving  = phases{Stopping, Stopping, Stopping, Stopping}
)

// ledger gives every moment of a campaign to the work that was kept, or to one cause. It runs from the job's first restore
// to its last, so it covers whole allocations, each with one start and one stop. The unbroken run has a first start too.
type ledger struct {
	site     Site
	stepTime time.Duration // with no library

	lost           map[Cause]time.Duration
	kept           []keptStep
	held           time.Duration // the time with an allocation
	nodeTime       time.Duration // the same, for each of its nodes
	shrunk         time.Duration // the part of held in which most nodes had been given back
	shrunkNodeTime time.Duration // the part of nodeTime that was spent then
	smallJobs      time.Duration // and the part that those had
	recoveries     []time.Duration
	stages         []Recovery // of each
	allocations    int
	saves          int
	savesLost      int // the times that a restore did not get the last checkpoint call

	now       time.Duration // all before it is booked
	nodes     int64
	phases    phases
	open      Cause // has the time that passes, unless the job computes
	computing bool
	saving    bool
	lastCall  int64 // the step of the last checkpoint call or restore
	slow      bool
	struckAt  time.Duration // the first fault since the last step, or 0
	standing  time.Duration // since a fault stopped the job
	broken    bool
	recovery  Recovery // under way
}

// Recovery is where the time from a fault to the next step went, in seconds.
type Recovery struct {
	Fault  string            `json:"fault"` // the first
	Causes map[Cause]float64 `json:"causes_s"`
}

// keptStep is a step that no restore has undone yet.
type keptStep struct {
	extra time.Duration // beyond stepTime and a pause
	cause Cause
}

// book reads a campaign's events.
func book(events []event, site Site, stepTime time.Duration) (*ledger, error) {
	l := &ledger{site: site, stepTime: stepTime, lost: map[Cause]time.Duration{}}
	restores := ofKind(events, restored)
	if len(restores) < 2 {
		return nil, fmt.Errorf("the job has started %d times, so there is no allocation to measure", len(restores))
	}
	first, last := restores[0].At, restores[len(restores)-1].At
	for _, e := range events {
		switch {
		case e.At < first && e.Kind == granted:
			l.nodes = e.N
		case e.At == first:
			l.now, l.computing = e.At, true
		case e.At > first && e.At <= last:
			if err := l.take(e); err != nil {
				return nil, err
			}
		}
	}
	l.endRecovery()
	l.bookKeepers(events, first, last)
	for _, step := range l.kept {
		l.lost[step.cause] += step.extra
	}
	return l, nil
}

func (l *ledger) work() time.Duration { return time.Duration(len(l.kept)) * l.stepTime }

// pass returns the time up to a moment, which the caller must book.
func (l *ledger) pass(until time.Duration) time.Duration {
	passed := until - l.now
	l.now, l.held, l.nodeTime = until, l.held+passed, l.nodeTime+time.Duration(l.nodes)*passed
	return passed
}

func (l *ledger) charge(cause Cause, d time.Duration) {
	l.lost[cause] += d
	if l.standing += d; l.broken {
		l.recovery.Causes[cause] += d.Seconds()
	}
}

// enter books the time up to an event, and gives what follows to a cause.
func (l *ledger) enter(at time.Duration, cause Cause) {
	l.charge(l.open, l.pass(at))
	l.open = cause
}

// breakOff ends a launch that was computing, as it turns out to have made its last step.
func (l *ledger) breakOff() {
	if !l.computing {
		return
	}
	if cut := l.pass(max(l.now, l.struckAt)); l.saving {
		l.lost[Pauses] += cut
	} else {
		l.lost[Redone] += cut
	}
	l.computing, l.saving, l.open = false, false, Noticing
	l.breakDown()
}

// breakDown begins a recovery, unless one is under way.
func (l *ledger) breakDown() {
	if l.phases = resuming; !l.broken {
		l.broken, l.standing, l.recovery.Causes = true, 0, map[Cause]float64{}
	}
}

func (l *ledger) take(e event) error {
	switch e.Kind {
	case stepped:
		return l.step(e)
	case saving:
		l.saving, l.lastCall = true, e.N
		l.saves++
	case stopping:
		l.computing, l.phases, l.open = false, leaving, Stopping
	case struck:
		l.recovery.Fault = cmp.Or(l.recovery.Fault, e.Text)
		l.strike(e.At)
	case slowed:
		l.slow = true
	case launched:
		l.breakOff()
		l.enter(e.At, l.phases.launching)
	case started:
		l.enter(e.At, l.phases.settingUp)
	case setUpDone:
		l.enter(e.At, l.phases.restoring)
	case restored:
		return l.restore(e)
	case released:
		if l.breakOff(); l.open != Noticing { // a launch that is under way may have been ended long ago, for the last drain
			l.open = Stopping
		}
		l.enter(e.At, Starting)
	case granted: // the rig takes time to make nodes, which a site does not
		l.now, l.nodes, l.phases, l.slow = e.At, e.N, arriving, false
		l.allocations++
		l.charge(Queue, l.site.Queue)
	case fetched:
		l.charge(Person, time.Duration(e.N)*l.site.Person)
	}
	return nil
}

func (l *ledger) strike(at time.Duration) {
	switch {
	case l.computing && l.struckAt <= l.now:
		l.struckAt = at
	case !l.computing && l.phases != leaving:
		l.enter(at, Noticing)
		l.breakDown()
	}
}

func (l *ledger) step(e event) error {
	if !l.computing { // the ranks of a launch that was given up
		return nil
	}
	if e.N != int64(len(l.kept))+1 {
		return fmt.Errorf("step %d has come after step %d", e.N, len(l.kept))
	}
	l.endRecovery()
	step := keptStep{extra: l.pass(e.At) - l.stepTime - e.Paused, cause: Slowdown}
	if l.slow {
		step.cause = SlowNode
	}
	l.kept, l.saving = append(l.kept, step), false
	l.lost[Pauses] += e.Paused
	return nil
}

// endRecovery is for a step. A restore ends none, since the launch may crash before its first step.
func (l *ledger) endRecovery() {
	if l.broken {
		l.recoveries, l.stages, l.broken = append(l.recoveries, l.standing), append(l.stages, l.recovery), false
	}
	if l.struckAt <= l.now { // a step may yet end after a fault
		l.recovery = Recovery{}
	}
}

func (l *ledger) restore(e event) error {
	if e.N > int64(len(l.kept)) {
		return fmt.Errorf("the job has restored step %d, and had only reached %d", e.N, len(l.kept))
	}
	for _, step := range l.kept[e.N:] {
		l.lost[Redone] += l.stepTime + step.extra
	}
	if e.N < l.lastCall {
		l.savesLost++
	}
	l.kept, l.lastCall = l.kept[:e.N], e.N
	l.enter(e.At, l.phases.waiting)
	l.computing = l.phases != leaving
	return nil
}
