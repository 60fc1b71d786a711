package supervisor

import (
	"cmp"
	"fmt"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/control/placement"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/ending"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/waits"
)

// Keeping describes a small job of keepers. It takes a job over with no model, drains it, and hands it on to any allocation that comes.
type Keeping struct {
	Eager   bool          // the job is to stop for it, and not only when its own time is up
	StartUp time.Duration // of the job's model, as in its History
}

func (k *Keeping) standsBy() bool { return k != nil && !k.Eager }

// keeper is what such a job remembers.
type keeper struct {
	urged   time.Time // when a drain was last asked for
	short   time.Time // since when too few nodes have been left to serve
	rallied time.Time // when the survivors were last told to go on
	drained time.Time // since when the store has had everything
	stays   bool      // it has said that it waits for the next allocation
	refused time.Time // when a hand-over last failed
}

// standBy is a Lobby's decision for keepers. They wait for as long as the job runs, and never take it unasked: they would have nothing to keep.
func (l *Lobby) standBy(g Glimpse) (e Entry) {
	needless := func(why string) Entry {
		return Entry{Result: &Result{Outcome: Finished, Reason: why + ", so these keepers are not needed"}}
	}
	switch st := g.Status; {
	case st == nil && (g.Fate > Alive || g.Word != NoWord):
		return needless(l.from + " has ended")
	case st == nil && g.Fate == Unscheduled && g.Now.Sub(l.hopeful) > waits.StillLimit:
		return needless(fmt.Sprintf("%s has not answered for %v", l.from, waits.StillLimit))
	case st == nil:
		return e
	case st.Allocation != l.from && st.Allocation != "":
		return needless("the job has gone on in " + st.Allocation)
	case facts.WithKeepers(st):
		return needless("the job is with the keepers of " + st.Allocation)
	}
	if e = l.ask(g); e.Ask != nil {
		e.Ask.Wait = l.config.Keeping.standsBy()
		if end := earlier(l.config.Deadline, g.AllocationEnd); !end.IsZero() {
			e.Ask.LeftMs = max(1, end.Sub(g.Now).Milliseconds())
		}
	}
	own := facts.SuccessorNamed(g.Status, l.shape.Allocation)
	switch {
	case own.GetReady():
		if !l.stoodBy && own.StandsBy {
			e.Events = append(e.Events, Event{Kind: "hand-over", Text: fmt.Sprintf("standing by for the stop of %s, with %s", l.from, health.Count(len(own.Nodes), "node"))})
		}
		l.stoodBy, l.hopeful, l.refused = true, g.Now, time.Time{}
	case own.GetRefusal() != "":
		// Keepers that have been accepted may only be finding a new leader, one by one.
		whole := len(own.Nodes) >= len(l.shape.Names)
		if l.refused = cmp.Or(l.refused, g.Now); !l.stoodBy || whole || g.Now.Sub(l.refused) > waits.JoinWait {
			return Entry{Err: errcode.New(errcode.Invalid, "%s keeps the job, since these keepers will not do: %s", l.from, own.Refusal)}
		}
	}
	return e
}

// earlier ignores a time that is zero.
func earlier(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

// keep takes the place of a launch. Whatever its result, the store is then given a last chance to take what it lacks.
// An heir that comes meanwhile has it called again.
func keep(s *supervisor) {
	k, st := &s.keeper, s.Status
	leave := func(outcome Outcome, why string) {
		s.out.Result = &Result{Outcome: outcome, Cause: s.stop.cause, Reason: why}
	}
	if s.custody.failed {
		s.custody.failed, k.refused = false, s.Now
	}
	urgeDrain(s)
	rally(s)
	drained := facts.Tells(st) && !facts.Undrained(st)
	if drained {
		k.drained = cmp.Or(k.drained, s.Now)
	}
	storeFails := facts.StoreIsDown(st) || st.GetStoreError() != ""
	switch heir := s.heir(); {
	case heir != "" && s.stop.cause != ending.Halt && (s.stop.reason == "" || !drained):
		if s.Now.Sub(k.refused) > waits.RetryEvery {
			s.offerTo(heir)
		}
	case s.stop.reason != "":
		leave(Stopped, s.stop.reason)
	case s.LeaseStill > max(s.NodeWait, waits.StillLimit):
		leave(Stopped, fmt.Sprintf("waited %v for the cluster to answer", s.LeaseStill.Round(time.Second)))
	case !facts.Tells(st) || st.Handover != nil:
	case !drained && !storeFails && s.headway.Still(s.Now, s.since) > s.NodeWait:
		leave(Stopped, fmt.Sprintf("the drain has stood still for %v", s.NodeWait))
	case drained && !worthStaying(s):
		leave(Finished, "the store has all that the keepers had")
	}
}

// rally has the survivors go on once most keepers are lost. They run no model, so that cannot fork the job. Donors would take it back instead.
func rally(s *supervisor) {
	k, st := &s.keeper, s.Status
	if !st.GetTooFewNodes() || st.Gathering || st.Handover != nil {
		k.short = time.Time{}
		return
	}
	patience := time.Duration(st.Settings.GetRestoreWaitMs()) * time.Millisecond
	if k.short = cmp.Or(k.short, s.Now); s.Now.Sub(k.short) > patience && s.Now.Sub(k.rallied) > waits.AskTimeout {
		if k.rallied.Before(k.short) {
			s.say("agents", "most keepers are gone, so going on with the copies of %s", facts.List(facts.NamesUp(st)))
		}
		k.rallied, s.out.Commands = s.Now, append(s.out.Commands, &pb.Command{Verb: pb.Command_RECOVER})
	}
}

// worthStaying reports whether the next allocation is here already, or is expected before the keepers have cost what they would save it.
// That time counts from the end of the drain, so an estimate that keeps slipping cannot hold them for longer.
func worthStaying(s *supervisor) bool {
	k := &s.keeper
	for _, next := range s.Status.Successors {
		if !next.Keepers && s.Now.Sub(k.drained) < s.NodeWait {
			return true
		}
	}
	ending := placement.Ending{Nodes: int(facts.Newest(s.Status).GetBundles()), Drain: s.stop.drainTakes}
	until := k.drained.Add(ending.WorthWaiting(len(facts.NamesUp(s.Status)), s.Keeping.StartUp))
	if !s.stop.deadline.IsZero() {
		until = earlier(until, s.stop.deadline.Add(-s.stop.margin()))
	}
	if s.NextStart.IsZero() || s.NextStart.After(until) || s.Now.After(until) {
		return false
	} else if !k.stays {
		k.stays = true
		s.say("wait", "the next allocation is expected at %s, so the keepers stay for it, until %s at most", s.NextStart.Format(time.TimeOnly), until.Format(time.TimeOnly))
	}
	return true
}
