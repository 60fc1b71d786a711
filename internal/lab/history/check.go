package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// Options are what the checker must be told about a run.
type Options struct {
	Skew        time.Duration // the most by which two machines' clocks differ
	Keep        int           // saved checkpoints that must survive collection
	KeepDurable int           // durable ones
	MaxPause    time.Duration // beyond a rank's own copy; with that, p99 must be under the longer of this and a second
	Progress    time.Duration // a running job must save this often while there is no fault
}

// Defaults suit a local cluster with default settings. A pause gets max_stall, and a tenth more for a timer that rings late.
var Defaults = Options{Keep: 2, KeepDurable: 2, MaxPause: 550 * time.Millisecond, Progress: time.Minute}

// Liveness takes the place of a promise's number when the service crashed, or did not get going again.
const Liveness = 0

// Violation is one broken promise.
type Violation struct {
	Promise int // as numbered in docs/promises.md, or Liveness
	At      Time
	Text    string
}

func (v Violation) String() string {
	if v.Promise == Liveness {
		return fmt.Sprintf("%v progress: %s", v.At, v.Text)
	}
	return fmt.Sprintf("%v promise %d: %s", v.At, v.Promise, v.Text)
}

// Verdict is the violations, and how much evidence there was to judge.
type Verdict struct {
	Violations         []Violation
	Runs               int
	Saved, Durable     int // checkpoints
	Skipped            int // attempts
	Restores           int // shards that came back
	Excused            int // probes that rightly missed the newest saved checkpoint
	NodeFailures       int // kills and wipes
	Faults             int
	Finals             int // digests compared with a reference
	PauseP99, PauseMax time.Duration
}

func (v Verdict) String() string {
	return fmt.Sprintf("%d violations; %d runs, %d saved, %d durable, %d skipped, %d shards restored, %d fallbacks, "+
		"%d faults (%d node failures), %d final digests; pause p99 %v, max %v",
		len(v.Violations), v.Runs, v.Saved, v.Durable, v.Skipped, v.Restores, v.Excused,
		v.Faults, v.NodeFailures, v.Finals, v.PauseP99.Round(time.Millisecond/10), v.PauseMax.Round(time.Millisecond/10))
}

// run is one launch of the job's ranks.
type run struct {
	name     string
	size     int
	nodes    map[int]string // by rank
	exits    map[int]*Event
	attempts map[int64]*attempt // by step
	began    Time               // the first probe or checkpoint call
	fenced   Time               // the first answer to a probe, by when earlier runs are fenced
	last     map[int]Time       // each rank's last sign of life
	first    *commit            // see firstCommit
}

// attempt is the checkpoint calls of one run at one step.
type attempt struct {
	run         *run
	step        int64
	calls       map[int]*Event // by rank
	first, last Time           // of the calls
	refusal     *Event         // a rank was told that it would not be saved
	pinned      bool
}

// commit is all that the history says about one ID.
type commit struct {
	id, step int64
	attempt  *attempt // nil if only operators heard of it
	saved    Time     // the earliest report, of any kind
	durable  Time     // or forever
	born     Time     // no copy is older
	rollback *Event   // that made it
}

type checker struct {
	Options
	Verdict
	events   map[Op][]*Event
	runs     map[string]*run
	commits  map[int64]*commit
	byID     []*commit
	domains  map[string]string // by node
	diskless map[string]bool
}

// Check judges events, which must be ordered by Call.
func Check(events []Event, options Options) Verdict {
	c := &checker{Options: options, events: map[Op][]*Event{}, runs: map[string]*run{},
		commits: map[int64]*commit{}, domains: map[string]string{}, diskless: map[string]bool{}}
	for i := range events {
		e := &events[i]
		c.events[e.Op] = append(c.events[e.Op], e)
		if e.Domain != "" {
			c.domains[e.Node] = e.Domain
			c.diskless[e.Node] = c.diskless[e.Node] || e.Diskless
		}
		if e.Run != "" {
			c.follow(e)
		}
	}
	c.gatherCommits()
	c.checkOneDomain()
	c.checkBytes() // first, since it learns which attempt an unreported ID was
	c.checkCommits()
	c.checkOrder()
	c.checkRounds()
	c.checkChoices()
	c.checkLists()
	c.checkRules()
	c.checkCopies()
	c.checkHandOvers()
	c.checkSets()
	c.checkSetsLeftBehind()
	c.checkOutputs()
	c.checkContinuity()
	c.checkPinsStored()
	c.checkExitStatus()
	c.checkPauses()
	c.checkUsage()
	c.checkObservations()
	c.checkProgress()
	c.checkGrey()
	c.checkStatus()
	c.count()
	slices.SortStableFunc(c.Violations, func(a, b Violation) int { return cmp.Compare(a.At, b.At) })
	return c.Verdict
}

func (c *checker) fail(promise int, at Time, format string, args ...any) {
	c.Violations = append(c.Violations, Violation{promise, at, fmt.Sprintf(format, args...)})
}

// before reports whether a certainly came before b, whichever clocks they are from.
func (c *checker) before(a, b Time) bool { return a.Add(c.Skew) < b }

// follow adds a rank's event to its run.
func (c *checker) follow(e *Event) {
	r := c.runs[e.Run]
	if r == nil {
		r = &run{name: e.Run, nodes: map[int]string{}, exits: map[int]*Event{}, attempts: map[int64]*attempt{},
			last: map[int]Time{}, began: forever, fenced: forever}
		c.runs[e.Run] = r
	}
	r.last[e.Rank] = max(r.last[e.Rank], e.Call, e.Return)
	switch e.Op {
	case Open:
		r.size, r.nodes[e.Rank] = e.Size, e.Node
	case Exit:
		r.exits[e.Rank] = cmp.Or(r.exits[e.Rank], e)
	case Probe:
		r.began = min(r.began, e.Call)
		if e.Return != 0 && e.Code >= OK {
			r.fenced = min(r.fenced, e.Return)
		}
	case Checkpoint:
		r.began = min(r.began, e.Call)
		a := r.attempts[e.Step]
		if a == nil {
			a = &attempt{run: r, step: e.Step, calls: map[int]*Event{}, first: e.Call}
			r.attempts[e.Step] = a
		}
		a.calls[e.Rank], a.last, a.pinned = e, e.Call, a.pinned || e.Pinned
		if e.Code == Skipped {
			a.refusal = e
		}
	case Skip:
		if a := r.attempts[e.Step]; a != nil {
			a.refusal = e
		}
	}
}

// gatherCommits collects every mention of an ID, and checks that they agree.
func (c *checker) gatherCommits() {
	for _, op := range []Op{Saved, Durable, Probe, Restore, Rollback} {
		for _, e := range c.events[op] {
			if !e.succeeded() {
				continue
			}
			k := c.mention(e.ID, e.Step, e.Return, op == Durable)
			switch op {
			case Rollback:
				k.rollback = e
			case Saved, Durable:
				if a := c.runs[e.Run].attempts[e.Step]; a == nil {
					c.fail(1, e.Return, "%d was reported %s to run %s, which never called for step %d", e.ID, op, e.Run, e.Step)
				} else {
					c.bind(k, a, e)
				}
			}
		}
	}
	for _, e := range c.events[List] {
		for _, entry := range e.Entries {
			if k := c.commits[entry.ID]; k != nil && entry.State == "lost" && entry.Step == 0 {
				entry.Step = k.step // the step was lost with the manifest
			}
			c.mention(entry.ID, entry.Step, e.Return, entry.State == "durable")
		}
	}
	c.byID = slices.SortedFunc(maps.Values(c.commits), func(a, b *commit) int { return cmp.Compare(a.id, b.id) })
}

func (c *checker) mention(id, step int64, at Time, durable bool) *commit {
	k := c.commits[id]
	if k == nil {
		k = &commit{id: id, step: step, saved: at, durable: forever}
		c.commits[id] = k
	}
	if k.step != step {
		c.fail(5, at, "ID %d names both step %d and step %d", id, k.step, step)
	}
	k.saved = min(k.saved, at)
	if durable {
		k.durable = min(k.durable, at)
	}
	return k
}

// bind records that, by the evidence of e, k committed a.
func (c *checker) bind(k *commit, a *attempt, e *Event) {
	if k.attempt == nil {
		k.attempt, k.born = a, a.first
	} else if k.attempt != a {
		promise := 5
		if e.Op == Restore {
			promise = 3
		}
		c.fail(promise, e.Return, "ID %d is step %d of run %s, but by the %s of rank %d of run %s it is step %d of run %s",
			k.id, k.attempt.step, k.attempt.run.name, e.Op, e.Rank, e.Run, a.step, a.run.name)
	}
}

func (c *checker) count() {
	c.Runs, c.Saved, c.Faults = len(c.runs), len(c.commits), len(c.events[Fault])
	for _, k := range c.commits {
		if k.durable != forever {
			c.Durable++
		}
	}
	for _, r := range c.runs {
		for _, a := range r.attempts {
			if a.refusal != nil {
				c.Skipped++
			}
		}
	}
	for _, f := range c.events[Fault] {
		if f.Node != "" && (f.Harm == Kill || f.Harm == Wipe) {
			c.NodeFailures++
		}
	}
}
