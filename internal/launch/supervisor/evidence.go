package supervisor

import (
	"slices"
	"strings"

	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
)

// evidence is the nodes' word on the last launch. That may have many runs, and the leader shows only the last.
type evidence struct {
	before, last, now *pb.Status // now is nil if no leader has answered
	launch, ownRun    string     // the ID that it was given, and the last that the leader has shown
	resumed           bool       // the leader has shown a restore
	layout            *layout
}

func (s *supervisor) evidence() evidence {
	return evidence{s.before, s.last, s.Status, s.runID(), s.ownRun, s.narrator.resumed != 0, &s.layout}
}

// ofThisLaunch is false for a run whose ID shows that it is another launch's. A program that goes back adds +N.
func (e evidence) ofThisLaunch(run string) bool {
	return run != e.before.GetRun().GetId() && (!strings.HasPrefix(run, runPrefix) || strings.HasPrefix(run+"+", e.launch+"+"))
}

// endings returns whether the last launch has restored or taken a checkpoint, and the failure of any of its runs.
func (e evidence) endings() (ran bool, failure *pb.Endings_Failure) {
	before, now := facts.ByName(e.before), facts.ByName(e.last)
	for _, name := range e.layout.slots {
		if failure == nil && !e.layout.watched {
			failure = e.failureOn(before[name], now[name])
		}
	}
	return e.layout.watched || e.resumed || e.lastCall() != nil, failure
}

// failureOn returns the first failure of the last launch on a node, given how that was before the launch and is now.
func (e evidence) failureOn(before, now *pb.NodeStatus) *pb.Endings_Failure {
	opened := before.GetEndings().GetOpened()
	if before.GetHello().GetIncarnation() != now.GetHello().GetIncarnation() {
		opened = 0
	}
	failures := now.GetEndings().GetFailures()
	i := slices.IndexFunc(failures, func(f *pb.Endings_Failure) bool { return f.Serial > opened && e.ofThisLaunch(f.Run) })
	if i < 0 || !now.Up { // a node that is down may have heard more since
		return nil
	}
	return failures[i]
}

// mismatch returns why the last launch could not restore, if its program and the checkpoint do not fit each other.
func (e evidence) mismatch() string {
	if ran, _ := e.endings(); ran {
		return ""
	}
	before, now := facts.ByName(e.before), facts.ByName(e.last)
	for _, name := range e.layout.slots {
		if why := e.failureOn(before[name], now[name]).GetMismatch(); why != "" {
			return why
		}
	}
	return ""
}

// witnessed reports whether some agent has seen the whole of the last launch, and is heard now.
func (e evidence) witnessed() bool {
	nodes := facts.ByName(e.now)
	return slices.ContainsFunc(e.layout.slots, func(name string) bool {
		return nodes[name].GetUp() && nodes[name].Hello.Incarnation == e.layout.incarnations[name]
	})
}

// lastCall returns the last launch's last checkpoint call, or nil if it made none. It goes by
// the nodes, since a new cluster knows nothing of a run that it did not take over.
func (e evidence) lastCall() (last *pb.LastCall) {
	before := facts.ByName(e.before)
	var calls []*pb.LastCall
	for _, n := range e.now.GetNodes() {
		switch c := n.LastCall; {
		case c == nil || !n.Up: // a node that is down may have heard more since
		case !e.ofThisLaunch(c.Run) || c.Run == before[n.Hello.Name].GetLastCall().GetRun():
		default:
			calls = append(calls, c)
		}
	}
	// A script's earlier runs may have used other nodes.
	if own := slices.DeleteFunc(slices.Clone(calls), func(c *pb.LastCall) bool { return c.Run != e.ownRun }); len(own) > 0 {
		calls = own
	}
	for _, c := range calls {
		if last == nil || c.Seq > last.Seq || c.Seq == last.Seq && (last.Outcome == nil || c.Outcome.GetId() != 0) {
			last = c
		}
	}
	// A run that is replaced before it hears of an outcome takes the call for skipped.
	if saved := e.now.GetNewestCall(); last.GetOutcome().GetSkip() != nil && saved.GetRun() == last.Run && saved.GetSeq() == last.Seq {
		c := e.now.Checkpoints[len(e.now.Checkpoints)-1]
		return &pb.LastCall{Run: last.Run, Seq: last.Seq, Outcome: &pb.Outcome{Seq: last.Seq, Step: c.Step, Id: c.Id}}
	}
	return last
}

// saverHasEnded reports whether the run that took the launch's last checkpoint came to its end, before another program's began.
func (e evidence) saverHasEnded(latest *pb.RunStatus, failure *pb.Endings_Failure) bool {
	call := e.lastCall()
	return call != nil && latest != nil && !latest.Stop && rankenv.FirstRun(latest.Id) != rankenv.FirstRun(call.Run) && failure.GetRun() != call.Run
}

// turnedAway returns why a node has refused such a run since the last launch, if one has.
func (e evidence) turnedAway(match func(run string) bool) string {
	before := facts.ByName(e.before)
	for name, n := range facts.ByName(e.now) {
		if n.Misfit != nil && match(n.Misfit.Run) && n.Misfit.Run != before[name].GetMisfit().GetRun() {
			return n.Misfit.Reason
		}
	}
	return ""
}
