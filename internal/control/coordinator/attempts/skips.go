package attempts

import (
	"fmt"
	"slices"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// overdue returns a skip if a is past its deadline, and waits for a node whose bytes do not move.
func (at *Attempts) overdue(a *Attempt, t *timeline, ready int, room Room) *pb.Skip {
	limit := at.term.AttemptDeadline()
	if min(at.term.Since(t.called), at.term.Since(t.drained)) <= limit {
		return nil
	}
	waited := at.WaitingFor(a)
	late := slices.DeleteFunc(slices.Clone(waited), func(n *fleet.Node) bool {
		return n.Live() && at.term.Since(t.moved[n]) <= max(limit/4, 2*at.fleet.Pace().Report())
	})
	if len(waited) > 0 && len(late) == 0 {
		return nil
	}
	if at.needsStore(a) && at.Held(a) {
		return &pb.Skip{Cause: "store", Detail: fmt.Sprintf(
			"%s, a checkpoint is saved once it is in the store, which has not taken the one before in %v; `kedge status` says why", at.whyViaStore(a), limit)}
	}
	// A node that has no room is not late, and a spare would have no more.
	for _, p := range a.pieces {
		if n := room.FullFor(p, t.called); n != nil && len(at.runs.MissingNodes()) == 0 {
			return &pb.Skip{Cause: "partner", Node: n.Name(), Detail: fmt.Sprintf(
				"checkpoint call %d was not saved within %v, since node %s had no room for it; raise the agents' --disk or --memory, or unpin checkpoints", a.seq, limit, n.Name())}
		}
	}
	skip := &pb.Skip{Cause: "deadline", Detail: fmt.Sprintf(
		"checkpoint call %d was not saved within %v: %d of %d ranks were ready, and it waited for %s; check or replace those nodes, or raise --attempt-deadline",
		a.seq, limit, ready, at.cat.Run.Size, fleet.Names(late))}
	for _, n := range late {
		skip.Node = late[0].Name()
		n.CountLate()
	}
	return skip
}

// WaitingFor returns the nodes that hold a up.
func (at *Attempts) WaitingFor(a *Attempt) []*fleet.Node {
	// The others may only be waiting for them, as their partners.
	nodes := at.runs.MissingNodes()
	if len(nodes) > 0 {
		return nodes
	}
	for _, p := range at.runs.Parts() {
		if _, ready := a.times.ready[p.Node]; !ready {
			nodes = append(nodes, p.Node)
		}
	}
	return nodes
}

// blame puts a skip down to the run's dead nodes, if it has any. No call can be saved
// without them, so the healthy nodes run out of room, and would be named for that.
func (at *Attempts) blame(a *Attempt, skip *pb.Skip) *pb.Skip {
	missing := at.runs.MissingNodes()
	if len(missing) == 0 || !skip.ForWantOfRoom() {
		return skip
	}
	return &pb.Skip{Cause: "node", Node: missing[0].Name(), Detail: fmt.Sprintf(
		"checkpoint call %d cannot be saved while the agent on %s is down; restart it, or launch the job on other nodes", a.seq, fleet.Names(missing))}
}

// announceSkip logs the events of a skip.
func (at *Attempts) announceSkip(o *pb.Outcome, pin bool) {
	event := &pb.Event{Kind: "skipped", Step: o.Step, Node: o.Skip.Node, Cause: o.Skip.Cause, Detail: o.Skip.Detail}
	if t := at.timelines[o.Seq]; t != nil {
		event.PauseUs, event.SlowdownUs = t.pauseUs, t.slowdownUs
	}
	at.term.Event(event)
	if pin {
		at.missPin(o)
	}
}

// missPin records a skipped pin for the rest of the job. Every later commit carries it until the store log does.
func (at *Attempts) missPin(o *pb.Outcome) {
	if at.missed[o.Seq] {
		return
	}
	at.missed[o.Seq] = true
	o = &pb.Outcome{Seq: o.Seq, Step: o.Step, Skip: o.Skip.Of(true)}
	entry, news := at.cat.Miss(o)
	if entry != nil {
		at.term.Log(entry)
	}
	if news {
		at.term.Event(&pb.Event{Kind: "pin-missed", Step: o.Step, Node: o.Skip.Node, Cause: o.Skip.Cause, Detail: o.Skip.Detail})
	}
}
