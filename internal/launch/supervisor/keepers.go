package supervisor

import (
	"cmp"
	"os"
	"slices"
	"syscall"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/waits"
)

// This is the side of a job that may leave its last checkpoint to a small job of keepers. See journal/small-job-of-keepers.md.

// keeperRetries is how often a hand-over to keepers is tried again.
const keeperRetries = 3

// standby is that small job, for as long as the leader finds it fit.
type standby struct {
	allocation string        // empty if there is none
	eager      bool          // it does not wait for the job's own stop
	end        time.Time     // zero if it has no limit
	gather     time.Duration // until it would have every checkpoint
	seen       time.Time
	leader     telling   // that last showed it
	refusal    string    // the last that was reported
	awaited    time.Time // one that has been asked for, until then
}

// counted reports whether they stand by, or have been asked for and are yet to come.
func (k *standby) counted() bool {
	return k.allocation != "" || !k.awaited.IsZero() && k.seen.IsZero() && k.refusal == ""
}

// follow gives the keepers time to find a new leader. One that has shown them is believed at once when it no longer does.
func (k *standby) follow(now time.Time, status *pb.Status, out *Decision) {
	leader := telling{leader: status.GetLeader(), epoch: status.GetEpoch()}
	if ready := facts.ReadyKeepers(status); ready != nil {
		if k.allocation != ready.Allocation && ready.StandsBy {
			out.say("hand-over", "the keepers of %s stand by, so the job need not stop for a drain", ready.Allocation)
		}
		k.allocation, k.eager, k.end, k.seen, k.leader = ready.Allocation, !ready.StandsBy, time.Time{}, now, leader
		if k.gather = time.Duration(ready.GatherMs) * time.Millisecond; ready.LeftMs != 0 {
			k.end = now.Add(time.Duration(ready.LeftMs) * time.Millisecond)
		}
		return
	}
	for _, next := range status.GetSuccessors() {
		if next.Refusal != "" && next.Allocation != k.refusal {
			k.refusal = next.Allocation
			out.say("hand-over", "the keepers of %s will not do: %s", next.Allocation, next.Refusal)
		}
	}
	if k.allocation != "" && (leader == k.leader || now.Sub(k.seen) > waits.KeepersGrace) {
		out.say("hand-over", "the keepers of %s no longer stand by", k.allocation)
		k.allocation, k.eager = "", false
	}
}

// drainLead is how long before the deadline the last checkpoint has to be on its way: to the store, or else to keepers
// that then still have the time to drain it.
func (s *stopper) drainLead() time.Duration {
	store := s.storeLead()
	if s.keeping {
		return 0
	} else if s.keepers.allocation == "" || s.keepers.gather == 0 {
		return store
	}
	lead := s.keepers.gather*3/2 + s.margin()/2
	if !s.keepers.end.IsZero() {
		lead = max(lead, s.deadline.Sub(s.keepers.end)+store+lead)
	}
	return min(lead, store)
}

// lastDrain is the time that keepers must have for the drain, even if the job has no deadline.
func (s stopper) lastDrain() time.Duration {
	if s.sameNodes, s.onDisks = false, false; s.deadline.IsZero() {
		s.deadline = s.started
	}
	return s.storeLead()
}

// overtime reports whether the job counts on its keepers, since the store could no longer take a last checkpoint in time.
func (s *stopper) overtime(now time.Time) bool {
	return s.keepers.allocation != "" && !s.deadline.IsZero() && now.After(s.deadline.Add(-s.storeLead()))
}

// prepareForKeepers calls for them in time. From then on, the job may be left to them at any moment, so its drain does not rest,
// and their loss would undo little.
func prepareForKeepers(s *supervisor) {
	stop := &s.stop
	if s.Keeping != nil {
		return
	}
	if stop.keepers.counted() && s.phase == running {
		urgeDrain(s)
	}
	if !s.CallsKeepers || stop.deadline.IsZero() || !stop.keepers.awaited.IsZero() || s.phase != running || stop.keepers.allocation != "" {
		return
	}
	// A stop can come with no notice, as by a signal, or if a drain turns out to take longer.
	ahead := cmp.Or(s.KeepersAhead, waits.KeepersAhead(stop.margin()))
	near, here := stop.reason == "" && stop.due(s.Now.Add(ahead), s.pulse.longest), stop.reason != "" && stop.result().wantsAnother() && !stop.isProvisional()
	if near || here { // a drain may be found to take longer still by the time that they start
		stop.keepers.awaited, s.out.CallKeepers = s.Now.Add(ahead), stop.deadline.Sub(s.Now)+2*stop.lastDrain()+stop.margin()
	}
}

// expectsKeepers reports whether a job that has stopped should drain where they can still take over. An allocation that
// could shrink instead gives them only the time that they were to have.
func expectsKeepers(s *supervisor) bool {
	k := s.stop.keepers
	onTheirWay := !k.awaited.IsZero() && k.seen.IsZero() && k.refusal == "" && (s.Now.Before(k.awaited) || !s.MayShrink)
	undisturbed := !slices.ContainsFunc(s.Signals, func(signal os.Signal) bool { return signal != syscall.SIGUSR1 }) && s.Now.Before(s.stop.deadline)
	drains := facts.Undrained(s.last) && s.headway.Still(s.Now, s.since) < min(s.NodeWait, waits.StillLimit)
	return onTheirWay && undisturbed && drains && goesToKeepers(s)
}

// urgeDrain wakes a drain that rests. Once the job has ended, it also has the newest checkpoint go first.
func urgeDrain(s *supervisor) {
	newest, draining := facts.Newest(s.Status), s.Status.GetDrain().GetId()
	behind := draining == 0 || s.phase != running && draining != newest.GetId()
	if facts.Tells(s.Status) && newest.GetState() == pb.StateSaved && behind && s.Now.Sub(s.keeper.urged) > waits.LookEvery {
		s.keeper.urged, s.out.Commands = s.Now, append(s.out.Commands, &pb.Command{Verb: pb.Command_DRAIN, Wait: s.phase != running})
	}
}

// goesToKeepers reports whether a job that has ended is to go on in another allocation, for which keepers are meant.
func goesToKeepers(s *supervisor) bool { return s.result.wantsAnother() }

// wantsKeepers reports whether a job that has ended has a use for them. Any job has, whose last drain would not fit.
func wantsKeepers(s *supervisor) bool {
	k := s.stop.keepers
	if k.allocation == "" || s.launches == 0 || len(s.Signals) > 1 || s.result.forHeir && !k.eager {
		return false
	}
	undrained := facts.Undrained(s.last) || s.last.GetRun().GetOpenAttempts() > 0
	return goesToKeepers(s) || s.stop.overtime(s.Now) && undrained
}

// awaitKeepers reports whether it is too early to give them the job, or to do without them. One that has ended for good
// drains here for as long as it can, since only that can end in success.
func awaitKeepers(s *supervisor) bool {
	if !goesToKeepers(s) && !s.stop.due(s.Now, 0) || drainsBacklog(s) {
		urgeDrain(s)
		return true
	}
	inTime := s.Now.Sub(s.since) < s.NodeWait && (s.stop.deadline.IsZero() || s.Now.Before(s.stop.deadline))
	if keepersCanHaveIt(s) {
		return false
	} else if s.result.forHeir && !inTime {
		s.takeBack("the job cannot go to the keepers now")
		return true
	}
	return inTime && (s.stop.overtime(s.Now) || !s.stop.late(s.Observation))
}

func keepersCanHaveIt(s *supervisor) bool {
	return s.canGo() && facts.ReadyKeepers(s.Status) != nil && !s.unclosed(s.run())
}

// leaveToKeepers offers them a job whose result is known, and reports whether it has.
// The next run of one that has finished finds that nothing is left to do.
func leaveToKeepers(s *supervisor) bool {
	if !wantsKeepers(s) || !keepersCanHaveIt(s) {
		return false
	}
	parting := s.result
	if parting.Outcome == Finished || parting.Undecided {
		parting.LeaveUndrained(", with no time left to drain its last checkpoint")
	}
	parting.Keepers = s.stop.keepers.allocation
	s.custody.parting = &parting
	s.offerTo(parting.Keepers)
	return true
}
