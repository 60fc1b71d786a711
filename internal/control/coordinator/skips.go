package coordinator

import (
	"fmt"
	"slices"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

// An attempt may take deadlineFactor times as long as a save does.
const deadlineFactor = 3

// attemptDeadline is the longest wait for something that shows no progress.
func (c *Coordinator) attemptDeadline() time.Duration {
	return max(c.configuredDeadline(), deadlineFactor*c.saveTime())
}

// configuredDeadline is for a wait that counts towards the time of a save, and would otherwise grow with each.
func (c *Coordinator) configuredDeadline() time.Duration {
	return time.Duration(c.settings().AttemptDeadlineMs) * time.Millisecond
}

// overdue returns a skip if a is past its deadline, and waits for a node whose bytes do not move.
func (c *Coordinator) overdue(a *attempt, t *timeline, ready int) *pb.Skip {
	limit := c.attemptDeadline()
	if c.since(t.called) <= limit {
		return nil
	}
	waited := c.waitingFor(a)
	late := slices.DeleteFunc(slices.Clone(waited), func(n *node) bool {
		return n.live() && c.since(t.moved[n]) <= max(limit/4, 2*c.Pace().Report())
	})
	if len(waited) > 0 && len(late) == 0 {
		return nil
	}
	if c.needsStore(a) && c.held(a) {
		return &pb.Skip{Cause: "store", Detail: fmt.Sprintf(
			"%s, a checkpoint is saved once it is in the store, which has not taken the one before in %v; `kedge status` says why", c.whyViaStore(a), limit)}
	}
	// A node that has no room is not late, and a spare would have no more.
	for _, p := range a.pieces {
		if n := c.fullFor(p, t.called); n != nil && len(c.missingNodes()) == 0 {
			return &pb.Skip{Cause: "partner", Node: n.name(), Detail: fmt.Sprintf(
				"checkpoint call %d was not saved within %v, since node %s had no room for it; raise the agents' --disk or --memory, or unpin checkpoints", a.seq, limit, n.name())}
		}
	}
	skip := &pb.Skip{Cause: "deadline", Detail: fmt.Sprintf(
		"checkpoint call %d was not saved within %v: %d of %d ranks were ready, and it waited for %s; check or replace those nodes, or raise --attempt-deadline",
		a.seq, limit, ready, c.cat.Run.Size, names(late))}
	for _, n := range late {
		skip.Node = late[0].name()
		n.late++
	}
	return skip
}

// missingNodes returns the nodes that are down with ranks of the run. A leader that
// never met them knows only that ranks are missing, and which nodes are down.
func (c *Coordinator) missingNodes() (nodes []*node) {
	present := 0
	for _, p := range c.parts {
		present += ranks.Count(p.Ranks)
	}
	if present >= int(c.cat.Run.Size) {
		return nil
	}
	for _, p := range c.absent {
		nodes = append(nodes, p.node)
	}
	if len(nodes) > 0 {
		return nodes
	}
	return slices.DeleteFunc(slices.Concat(c.absentNodes(), c.departed), func(n *node) bool {
		return n.up != nil || n.downSince.UnixMilli() < c.cat.Run.StartedUnixMs
	})
}

// waitingFor returns the nodes that hold a up.
func (c *Coordinator) waitingFor(a *attempt) []*node {
	// The others may only be waiting for them, as their partners.
	nodes := c.missingNodes()
	if len(nodes) > 0 {
		return nodes
	}
	for _, p := range c.parts {
		if _, ready := c.timelines[a.seq].ready[p.node]; !ready {
			nodes = append(nodes, p.node)
		}
	}
	return nodes
}

// blame puts a skip down to the run's dead nodes, if it has any. No call can be saved
// without them, so the healthy nodes run out of room, and would be named for that.
func (c *Coordinator) blame(a *attempt, skip *pb.Skip) *pb.Skip {
	missing := c.missingNodes()
	if len(missing) == 0 || !skip.ForWantOfRoom() {
		return skip
	}
	return &pb.Skip{Cause: "node", Node: missing[0].name(), Detail: fmt.Sprintf(
		"checkpoint call %d cannot be saved while the agent on %s is down; restart it, or launch the job on other nodes", a.seq, names(missing))}
}

// announceSkip logs the events of a skip.
func (c *Coordinator) announceSkip(o *pb.Outcome, pin bool) {
	event := &pb.Event{Kind: "skipped", Step: o.Step, Node: o.Skip.Node, Cause: o.Skip.Cause, Detail: o.Skip.Detail}
	if t := c.timelines[o.Seq]; t != nil {
		event.PauseUs, event.SlowdownUs = t.pauseUs, t.slowdownUs
	}
	c.event(event)
	if pin {
		c.missPin(o)
	}
}

// missPin records a skipped pin for the rest of the job. Every later commit carries it until the store log does.
func (c *Coordinator) missPin(o *pb.Outcome) {
	if c.missed[o.Seq] {
		return
	}
	c.missed[o.Seq] = true
	o = &pb.Outcome{Seq: o.Seq, Step: o.Step, Skip: o.Skip.Of(true)}
	entry, news := c.cat.Miss(o)
	if entry != nil {
		c.log(entry)
	}
	if news {
		c.event(&pb.Event{Kind: "pin-missed", Step: o.Step, Node: o.Skip.Node, Cause: o.Skip.Cause, Detail: o.Skip.Detail})
	}
}
