//go:build faketime

package hours

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/internal/node/snapshot"
	"halyard.example/kedge/internal/run"
)

// The history checker judges the promises. These bounds judge progress, and an outage of the store excuses each for a while.
const (
	// The newest checkpoint takes turns with those that are owed, so it can be three drains old, and checks take half of the store.
	mostUndurable = 6*drainTime + 10*time.Minute
	// A failure ends the streams in hand. Among so few nodes those are a whole drain.
	undoneByFailure = 2 * drainTime
	// An allocation spends so much at most on its restore, its relaunches and its last drains.
	mostOverhead = 10 * drainTime
	// A check of one checkpoint gets at least an eighth of the store.
	longestVerify = 10 * drainTime
	// The store has caught up by so long after an outage.
	aftermath = 6 * drainTime
)

// progress is how far a campaign has come.
type progress struct {
	savedStep    int64
	stalest      time.Duration  // the most work that the store lacked, with no outage to excuse it
	monthsStored map[int64]bool // by their number
	failed       []time.Time    // nodes have
	stranded     []int64        // the last saved step of each allocation that an outage has kept from draining
	nodesDown    int
}

// hadOutage reports whether the store has been down since the given time, or shortly before it.
func (c *campaign) hadOutage(since history.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.events, func(e history.Event) bool {
		return e.Op == history.Fault && e.Node == "" && e.Return.Add(min(aftermath, drainTime+10*e.Return.Sub(e.Call))) > since
	})
}

func (c *campaign) noteStep(a *allocation) {
	c.mu.Lock()
	defer c.mu.Unlock()
	a.computed, a.lastStep = a.computed+modelStep, time.Now()
}

// judgeResume requires that no change of allocation loses saved work.
func (c *campaign) judgeResume(step int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if step < c.savedStep && !slices.Contains(c.stranded, c.savedStep) {
		c.wrong("step %d had been saved", c.savedStep)
	}
	c.savedStep = step
}

func (c *campaign) noteSave(step int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.savedStep = step
}

// noteSkip requires that only a fault costs a required call.
func (c *campaign) noteSkip(call snapshot.Request, called history.Time, why error) {
	c.mu.Lock()
	nodeIsDown := c.nodesDown > 0
	c.mu.Unlock()
	if c.say("step %d was skipped: %v", call.Step, why); call.Required && !nodeIsDown && !c.hadOutage(called.Add(-requiredTimeout)) {
		c.wrong("that call was required")
	}
}

func (c *campaign) judgeList(list []*pb.CheckpointInfo) {
	excused := c.hadOutage(now().Add(-mostUndurable))
	c.mu.Lock()
	defer c.mu.Unlock()
	limit := mostUndurable
	for _, failed := range slices.Backward(c.failed) {
		if time.Since(failed) < limit+undoneByFailure {
			limit += undoneByFailure
		}
	}
	var durable int64
	for _, k := range list {
		if k.State == pb.StateLost && len(c.stranded) == 0 {
			c.wrong("checkpoint %d (step %d) is lost", k.Id, k.Step)
		} else if k.State == pb.StateDurable {
			durable = max(durable, k.Step)
			c.monthsStored[k.Step/monthSteps] = true
		}
	}
	if lacks := time.Duration(c.savedStep-durable) * modelStep; len(list) > 0 && !excused && !slices.Contains(c.stranded, c.savedStep) {
		if c.stalest = max(c.stalest, lacks); lacks > limit {
			c.wrong("the store lacks %v of work", lacks)
		}
	}
}

// judgeStatus requires that no wait of a sound job raises an alarm. One whose disks are tight may indeed skip its calls for long.
func (c *campaign) judgeStatus(status *pb.Status) {
	if *trace {
		var list []string
		for _, k := range status.Checkpoints {
			list = append(list, fmt.Sprint(k.Step, " ", k.State, k.KeptFor))
		}
		c.say("trace: %v; %s", status.Drain, strings.Join(list, ", "))
	}
	c.mu.Lock()
	shaken := c.nodesDown > 0 || len(c.failed) > 0 && time.Since(c.failed[len(c.failed)-1]) < 2*(launchTime+setUpTime)
	c.mu.Unlock()
	if summary := health.Summarize(status); summary.Level == health.Critical && !shaken && !slices.Contains(c.lasting, tight) && !c.hadOutage(now()) {
		c.wrong("the status is critical: %s", summary.Problems[0])
	}
}

func (c *campaign) judgeVerify(id uint64, began history.Time, answer *pb.Answer) {
	if took := now().Sub(began); id != 0 && took > longestVerify && !c.hadOutage(began) {
		c.wrong("the verify of one checkpoint has taken %v", took)
	}
	c.mu.Lock()
	shaken := c.nodesDown > 0 || len(c.failed) > 0 && c.failed[len(c.failed)-1].UnixMicro() > int64(began)
	c.mu.Unlock()
	if found := answer.GetFindings(); len(found) > 0 && !shaken && !c.hadOutage(began) {
		c.wrong("no file is damaged, but the verify has found: %v", found)
	}
}

// judgeEnd requires that an allocation has been of use, and has ended by itself, with the job in safe hands.
func (c *campaign) judgeEnd(a *allocation, ofKeepers bool) {
	began, ended, unused := history.Time(a.began.UnixMicro()), now(), a.limit.Sub(a.ended)
	stranded := a.err != nil && c.hadOutage(began) || a.result.Durable == nil && c.hadOutage(ended.Add(-drainTime))
	if stranded || a.result.Durable != nil { // the older of the last saved checkpoints go with the nodes, unless those have handed them over
		for _, h := range a.hosts {
			c.record(history.Event{Op: history.Fault, Node: h.name, Harm: history.Wipe, Call: ended})
		}
	}
	c.mu.Lock()
	if stranded && !a.result.Place.IsElsewhere() {
		c.stranded = append(c.stranded, c.savedStep)
	}
	c.mu.Unlock()
	switch {
	case a.result.Outcome == run.GaveUp:
		c.wrong("%s gave up", a.name)
	case c.hadOutage(began):
	case errors.Is(a.err, errTimeLimit):
		c.wrong("%s has overrun its deadline", a.name)
	case a.err != nil || a.result.Undrained != nil:
		c.wrong("%s has failed", a.name)
	case ofKeepers:
	case a.launches > 1+a.failures:
		c.wrong("%s had %d launches for %d failures", a.name, a.launches, a.failures)
	case a.result.Heir != "" || a.result.Keepers != "" && a.eagerKeepers:
	case a.computed < c.allocationTime-mostOverhead:
		c.wrong("%s has computed for only %v", a.name, a.computed)
	case unused > mostUnused(a):
		c.wrong("%s has stopped too early, and left %v unused", a.name, unused.Round(time.Second))
	}
}

// mostUnused is the time that an allocation may leave. Its stop allows half as much again as its last drains take, and one of those may be nearly done.
func mostUnused(a *allocation) time.Duration {
	drains := a.ended.Sub(a.lastStep) + drainTime
	if a.has(verify) { // it may have had half of the store in every drain that was timed
		return 3*drains - a.ended.Sub(a.lastStep)
	}
	return drains*3/2 - a.ended.Sub(a.lastStep)
}

func (c *campaign) judge() {
	slices.SortStableFunc(c.events, func(a, b history.Event) int { return cmp.Compare(a.Call, b.Call) })
	options := history.Defaults
	options.Progress = launchTime + setUpTime + 3*drainTime // a cold restore, and then a wait for room
	verdict := history.Check(c.events, options)
	for _, v := range verdict.Violations {
		c.wrong("at %v, promise %d: %s", time.UnixMicro(int64(v.At)).Sub(c.began).Round(time.Second), v.Promise, v.Text)
	}
	var held, computed time.Duration
	for _, a := range c.allocations {
		if a.launches > 0 {
			held, computed = held+a.ended.Sub(a.began), computed+a.computed
		}
	}
	for month := int64(1); slices.Contains(c.lasting, months) && month < c.savedStep/monthSteps-3; month++ {
		if !c.monthsStored[month] {
			c.wrong("month %d has never been in the store", month)
		}
	}
	c.say("%d allocations were held for %v, computed for %v, and kept %v of that; the store lacked %v at most; %v",
		len(c.allocations), held.Round(time.Minute), computed, time.Duration(c.savedStep)*modelStep, c.stalest, verdict)
}
