//go:build faketime

package hours

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/internal/run"
)

// allocation is one job of the scheduler's, and its `kedge run`.
type allocation struct {
	name         string
	features     []feature
	hosts        []*host
	began, limit time.Time
	life         context.Context // ends with its `kedge run`
	done         chan struct{}
	eagerKeepers bool // the job stops for them at once

	// These need the campaign's lock until it is done.
	launches, failures int
	computed           time.Duration
	lastStep, ended    time.Time
	result             run.Result
	err                error
}

func (a *allocation) has(f feature) bool { return slices.Contains(a.features, f) }

var errTimeLimit = errors.New("the scheduler has ended it at its limit")

// allocate starts the job on new nodes. The last one drains by itself, so that the store can be judged at the end.
func (c *campaign) allocate(n int, before *allocation, isLast bool) *allocation {
	features := slices.DeleteFunc(c.draw(c.dice(n), passing), func(f feature) bool { return isLast && (f == successor || f == keepers) })
	config := run.Config{Command: []string{"true"}, Ranks: working * smallRanks, Spares: spares, TakeOver: before != nil && before.has(successor)}
	if slices.Contains(features, shrink) {
		config.Shrink = "2"
	}
	a := c.submit("job", working+spares, c.allocationTime, features, config)
	a.eagerKeepers = oneOf(c.dice(n, "eager"), false, true)
	c.background.Go(func() { c.failNodes(c.dice(n, "nodes"), a) })
	for _, f := range a.features {
		if do := map[feature]func(dice, *allocation){pins: c.pinSome, verify: c.verifyAll, outages: c.failStore, keepers: c.sendKeepers}[f]; do != nil {
			c.background.Go(func() { do(c.dice(n, f), a) })
		}
	}
	return a
}

// nearEnd is a time into an allocation, before or after its stop for the last drain.
func (c *campaign) nearEnd(d dice) time.Duration {
	return c.allocationTime - d.between(30*time.Minute, min(3*time.Hour, c.allocationTime/2))
}

// running returns the allocations that have not ended, oldest first.
func (c *campaign) running() []*allocation {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(c.allocations), func(a *allocation) bool { return !a.ended.IsZero() })
}

// sendKeepers has them stand by, or take the job at once. A successor would rightly refuse them, since it outlasts them.
func (c *campaign) sendKeepers(d dice, a *allocation) {
	if rpc.Sleep(a.life, c.nearEnd(d)) && !slices.ContainsFunc(c.running(), func(b *allocation) bool { return b.began.After(a.began) }) {
		c.submit("keepers", 2, time.Until(a.limit)+4*time.Hour, []feature{keepers}, run.Config{AsKeepers: true, TakeOver: a.eagerKeepers})
	}
}

// awaitNext returns when the next allocation is to start, with the time at which this one ceased to count.
func (c *campaign) awaitNext(d dice, a *allocation) time.Time {
	if a.has(successor) && rpc.Sleep(a.life, c.nearEnd(d)) {
		return time.Now()
	}
	<-a.done
	time.Sleep(oneOf(d, time.Second, d.between(time.Minute, time.Hour), d.between(time.Hour, 33*time.Hour)))
	return a.ended
}

func (c *campaign) submit(kind string, nodes int, length time.Duration, features []feature, config run.Config) *allocation {
	c.mu.Lock()
	a := &allocation{name: fmt.Sprint(kind, len(c.allocations)), features: features, began: time.Now(), limit: time.Now().Add(length), done: make(chan struct{})}
	c.allocations = append(c.allocations, a)
	c.mu.Unlock()
	life, end := context.WithDeadlineCause(c.Context(), a.limit, errTimeLimit)
	a.life = life
	for i := range nodes {
		h := c.newHost(a, i, config.AsKeepers)
		a.hosts, config.Hosts = append(a.hosts, h), append(config.Hosts, h.name)
	}
	c.say("%s begins, with %v", a.name, features)
	config.Store, config.Kedge, config.Shell, config.Deadline = c.store, "/bin/true", []string{"true"}, a.limit
	config.Simulate = func(ctx context.Context, id string, nodes []*pb.Hello) error { return c.launch(ctx, a, id, nodes) }
	config.OnEvent = func(e run.Event) {
		if strings.HasPrefix(e.Text, "no rank has called") {
			c.wrong("%s: the model never hangs, but %s", a.name, e.Text)
		} else if !strings.HasPrefix(e.Text, "drained") {
			c.say("%s: %s", a.name, e.Text)
		}
	}
	c.background.Go(func() {
		defer close(a.done)
		result, err := run.Run(life, config)
		end()
		c.say("%s ends after %v: %v (%v)", a.name, time.Since(a.began).Round(time.Second), result, err)
		c.mu.Lock()
		a.result, a.err, a.ended = result, err, time.Now()
		c.mu.Unlock()
		var wiping sync.WaitGroup
		for _, h := range a.hosts {
			wiping.Go(func() { c.release(h) })
		}
		wiping.Wait()
		c.judgeEnd(a, config.AsKeepers)
	})
	return a
}

// failNodes kills a node now and then. It returns some minutes later, with its disk or without.
func (c *campaign) failNodes(d dice, a *allocation) {
	for rpc.Sleep(a.life, d.about(failureEvery)) {
		h, harm := oneOf(d, a.hosts...), oneOf(d, history.Kill, history.Wipe)
		fault := history.Event{Op: history.Fault, Node: h.name, Harm: harm, Call: now()}
		c.say("%s: %s", harm, h.name)
		c.mu.Lock()
		a.failures, c.nodesDown, c.failed = a.failures+1, c.nodesDown+1, append(c.failed, time.Now())
		c.mu.Unlock()
		c.powerOff(h, harm == history.Wipe)
		rpc.Sleep(a.life, d.between(time.Minute, 20*time.Minute))
		c.powerOn(h)
		rpc.Sleep(a.life, 2*time.Minute) // until its agent is started again
		c.record(fault)
		c.mu.Lock()
		c.nodesDown--
		c.mu.Unlock()
		// Nodes that fail in quick succession are rarer among thousands, where few are partners.
		rpc.Sleep(a.life, 10*time.Minute)
	}
}

// failStore has the store fail or hang, for a moment or for hours.
func (c *campaign) failStore(d dice, a *allocation) {
	for rpc.Sleep(a.life, d.about(6*time.Hour)) {
		length := oneOf(d, d.between(time.Second, time.Minute), d.between(time.Minute, 9*time.Minute), d.between(10*time.Minute, 2*time.Hour))
		fault := history.Event{Op: history.Fault, Harm: oneOf(d, history.Cut, history.Freeze), Call: now(), Return: now().Add(length)}
		if end := c.outage.begin(fault.Harm == history.Freeze); end != nil {
			c.say("%s: the store, for %v", fault.Harm, length.Round(time.Second))
			c.record(fault)
			time.Sleep(length)
			end()
		}
	}
}
