package supervisor

import (
	"cmp"
	"slices"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/ending"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/waits"
)

// custody follows a job that this allocation has offered to another, or has lost to it.
type custody struct {
	to       string    // the other allocation; empty while the job is here
	epoch    uint64    // the last in which this one is known to have had the job
	heard    time.Time // the last status
	sure     time.Time // the last time that no other allocation could have been taking the job back
	missed   time.Time // when it first saw that the hand-over had ended without its nodes
	recalled time.Time // when it last asked for the job back
	begun    time.Time // when it first saw that a launch here had restored or saved
	refusal  string    // the leader's, of the last offer
	offered  bool      // it gave the job away, and did not lose it
	moved    bool      // the other has been seen to have it
	resumed  bool      // a launch here has restored or saved
	inMemory bool      // when the job was last here, only the agents' memory had a saved checkpoint
	failed   bool      // an earlier hand-over did
	summoned bool      // the chain's next allocation has been asked for
	retries  int       // of offers to keepers
	parting  *Result   // how the job has ended here, if it was offered to keepers
}

// shaky reports whether the allocation that the job came from may be taking it back unseen, as it does when the lease stands still.
func shaky(now, last *pb.Status) bool {
	return last.GetHandover() != nil && (now == nil || facts.StoreIsDown(now))
}

// lapsed reports whether that has lasted for nearly as long as the other waits.
func (c *custody) lapsed(at time.Time, now, last *pb.Status) bool {
	if !shaky(now, last) {
		c.sure = at
	}
	return at.Sub(c.sure).Milliseconds() > last.GetSettings().GetRestoreWaitMs()
}

// settling reports whether the last hand-over is likely to end by itself. One that waits for absent nodes does not, and its donors go along to the next.
func (c *custody) settling(at time.Time, st *pb.Status) bool {
	return len(st.Handover.GetDonors()) > 0 && (c.begun.IsZero() || at.Sub(c.begun).Milliseconds() <= st.GetSettings().GetRestoreWaitMs())
}

// canGo reports whether the job could go to another allocation now.
func (s *supervisor) canGo() bool {
	st := s.Status
	begun := s.launches > 0 || s.Keeping != nil
	return begun && facts.HeldBy(st, s.layout.Allocation) && facts.CanCede(st) && !s.custody.settling(s.Now, st)
}

// heir returns the allocation that is ready to run the job, if the job can go to it.
func (s *supervisor) heir() string {
	if !s.canGo() {
		return ""
	}
	return facts.ReadySuccessor(s.Status)
}

// stopFor is heir, or keepers that do not stand by. A job gets on between two tries, since each costs it a relaunch.
func (s *supervisor) stopFor() string {
	if s.Keeping != nil || s.custody.failed && (s.phase != running || !facts.Progressed(s.before, s.Status)) {
		return ""
	} else if s.heir() == "" && s.canGo() && s.stop.keepers.eager {
		return s.stop.keepers.allocation
	}
	return s.heir()
}

// summon asks for the chain's next allocation. Until half of this one is over, the job must first
// have got further, or a chain of short allocations would do nothing but hand over.
func (s *supervisor) summon() {
	if !s.Chain || s.custody.summoned || s.phase != running || s.stop.reason != "" || s.stop.deadline.IsZero() {
		return
	}
	length, ahead := s.stop.deadline.Sub(s.stop.started), s.ChainAhead
	if ahead == 0 {
		ahead = length / 10
	}
	worthwhile := facts.Progressed(s.first, s.Status) || s.Now.Sub(s.stop.started) > length/2
	s.out.Summon = worthwhile && s.stop.due(s.Now.Add(ahead), s.pulse.longest)
	s.custody.summoned = s.out.Summon
}

// passOn reports whether a job that has ended is to go on, in another allocation or in this one.
func (s *supervisor) passOn() bool {
	if s.custody.couldGiveBack(s.result, s.Status) && !s.Status.Handover.GivenBack && s.Now.Sub(s.since) < s.NodeWait {
		s.out.Commands = append(s.out.Commands, &pb.Command{Verb: pb.Command_GIVE_BACK, From: s.layout.Allocation})
		return true
	}
	if s.result.forHeir { // the stop may have gained another reason since
		s.result = s.stop.result()
	}
	goesOn := s.result.wantsAnother() && (!s.custody.failed || s.stop.forHeir)
	if wantsKeepers(s) && (!goesOn || s.heir() == "") {
		return awaitKeepers(s)
	} else if !goesOn {
		return false
	} else if s.heir() == "" && expectsKeepers(s) {
		urgeDrain(s)
		return true
	}
	switch heir := s.heir(); {
	case heir != "" && s.unclosed(s.run()) && s.Now.Sub(s.since) < s.NodeWait && !s.stop.late(s.Observation):
		// The two allocations share a directory, so no rank may be left.
	case heir != "" && !s.unclosed(s.run()):
		s.offerTo(heir)
	case s.stop.forHeir:
		s.takeBack("the other allocation is no longer ready for the job")
	default:
		return false
	}
	return true
}

func (s *supervisor) offerTo(heir string) {
	s.custody.to, s.custody.moved, s.custody.offered, s.custody.refusal = heir, false, true, ""
	s.say("hand-over", "handing the job over to %s", heir)
	s.out.HandOver = &pb.Command{Verb: pb.Command_HAND_OVER, From: s.layout.Allocation, To: heir, Id: s.Status.Epoch}
	s.enter(away)
}

// withKeepers reports whether the job was offered to keepers, and is not known to have gone on from there.
func (c *custody) withKeepers() bool { return c.parting != nil && c.parting.Keepers == c.to }

// couldGiveBack reports whether the job could not begin here, and the allocation that it came from still waits.
func (c *custody) couldGiveBack(r Result, st *pb.Status) bool {
	return r.Outcome == GaveUp && st.GetHandover().GetNodes() > 0 && !c.resumed
}

// giveBack needs the word of the leader, which lets only one side of a hand-over leave without a drain.
func (s *supervisor) giveBack() {
	if h := s.Status.GetHandover(); s.custody.couldGiveBack(s.result, s.Status) && h.GivenBack {
		s.result.Place = ending.WithHolder
		s.result.Reason += ". The job goes back to " + facts.List(h.Donors)
	}
}

// followCustody reports whether the job is in other hands. Nothing else may then heed the status, which is of other nodes.
func (s *supervisor) followCustody() bool {
	c, own := &s.custody, s.layout.Allocation
	s.stop.halt.Hear(s.Status, facts.HeldBy(s.Status, own))
	if s.Status != nil || s.Asleep > 0 {
		c.heard = s.Now
	}
	if s.phase != away && facts.Donates(s.Status, own) {
		s.out.Kill, s.strays, c.moved, c.offered, c.refusal = true, true, false, false, ""
		s.enter(away)
	}
	if s.phase == away {
		s.lend()
	}
	if s.phase != away && facts.HeldBy(s.Status, own) {
		c.epoch, c.resumed = s.Status.Epoch, c.resumed || s.Keeping != nil || s.run().GetRestoredId()+s.run().GetLastId() > 0
		if c.inMemory = facts.OnlyInMemory(s.Status); c.resumed {
			c.begun = cmp.Or(c.begun, s.Now)
		}
	}
	return s.phase == away
}

// lend keeps the nodes for as long as the other allocation needs their copies, or may fail to start. That wait stands for
// the last drain, so only a third signal gives it up.
func (s *supervisor) lend() {
	c, own := &s.custody, s.layout.Allocation
	leave := func(r Result) {
		if r.Outcome = Stopped; r.Heir == "" {
			r.Place = ending.Offered
		} else if r.Place = ending.WithHeir; c.withKeepers() {
			r = c.parting.halted(s.stop.halt.Heard())
			r.Place = ending.WithKeepers
		}
		r.Launches = s.launches
		s.out.Result = &r
	}
	theirs := s.Status != nil && !facts.HeldBy(s.Status, own)
	if theirs && (!c.moved || c.to != s.Status.Allocation) {
		c.to, c.moved, c.begun = s.Status.Allocation, true, time.Time{}
		until := "it has resumed"
		if c.withKeepers() {
			until = "every kept checkpoint is durable or in two of its domains"
		}
		s.say("hand-over", "%s has the job; these nodes stay until %s", c.to, until)
	}
	if s.HandedOver != nil {
		c.refusal = s.HandedOver.Failure
	}
	s.stop.follow(s.Observation)
	signalled := len(s.Signals) > 0 && !c.withKeepers() // they need no resume, so only a lack of time is a reason to forgo their launcher's word
	pressed := signalled || !s.stop.deadline.IsZero() && s.Now.After(s.stop.deadline.Add(-s.stop.margin()/2))
	missed := theirs && slices.Contains(s.Status.MissedDonors, own)
	if missed {
		c.missed = cmp.Or(c.missed, s.Now)
	}
	switch {
	case missed && !pressed && s.Now.Sub(c.missed) < waits.JoinWait: // its agents are about to be donors again
	case theirs && s.stop.halt.Heard() && !facts.Donates(s.Status, own):
		leave(Result{Heir: c.to, Reason: "the job has ended or was halted in " + c.to})
	case theirs && (!facts.Donates(s.Status, own) || pressed && s.Status.Handover.Secured && s.Status.Handover.Nodes == 0):
		leave(Result{Heir: c.to, Reason: "the job goes on in " + c.to})
	case s.Status == nil && s.Now.Sub(c.heard) > s.NodeWait && !c.inMemory:
		leave(stoppedBy(ending.Outage, "no leader has answered for %v since the job was offered to %s", s.NodeWait, c.to))
	case s.Status == nil || theirs:
		s.since = s.Now
		if s.recall(); theirs && pressed {
			s.out.Commands = append(s.out.Commands, &pb.Command{Verb: pb.Command_FORGO, From: s.layout.Allocation})
		}
	case s.Status.Epoch > c.epoch && c.withKeepers(): // they have launched nothing
		s.takeBack("the keepers of " + c.to + " have been lost")
	case s.Status.Epoch > c.epoch && s.HeirsFate == HeirUnasked:
	case s.Status.Epoch > c.epoch && s.HeirsFate == HeirFinished:
		leave(Result{Heir: c.to, Reason: "the job has finished in " + c.to})
	case s.Status.Epoch > c.epoch:
		s.strays, s.out.Dismiss = true, true                                                                          // the other may have launched
		if s.HeirsFate == HeirGone || s.Now.Sub(s.since) > s.NodeWait || len(s.Signals) > 0 || s.stop.due(s.Now, 0) { // the last two launch nothing
			s.takeBack(c.to + " has not resumed the job")
		}
	case c.refusal != "" && c.withKeepers() && c.retries < keeperRetries && facts.ReadyKeepers(s.Status).GetAllocation() == c.to:
		if s.Now.Sub(s.since) > waits.RetryEvery { // the job may have no time left to do without them
			c.retries++
			s.offerTo(c.to)
		}
	case c.refusal != "":
		s.takeBack(c.refusal)
	}
}

// recall asks for the job back, if the heir's agents live and its `kedge run` has been silent for as long as they might be.
// An allocation from which the job was taken does not ask, since the other may be waiting for it to end.
func (s *supervisor) recall() {
	c := &s.custody
	unattended := time.Duration(s.Status.GetHandover().GetUnattendedMs()-s.Status.GetSettings().GetRestoreWaitMs()) * time.Millisecond
	if c.offered && unattended > waits.CalmEvery+waits.AskTimeout && s.Now.Sub(c.recalled) > waits.AskTimeout {
		c.recalled = s.Now
		s.out.Commands = append(s.out.Commands, &pb.Command{Verb: pb.Command_HAND_OVER, From: s.Status.Allocation, To: s.layout.Allocation, Id: s.Status.Epoch})
	}
}

// takeBack relaunches the job, unless it has another reason to stop.
func (s *supervisor) takeBack(why string) {
	s.say("hand-over", "the hand-over has failed, so the job stays here: %s", why)
	s.strays = s.strays || s.LeavesStrays()
	parting, ended := s.custody.parting, s.custody.withKeepers() && !s.stop.forHeir
	s.custody.failed, s.custody.to, s.custody.parting = true, "", nil
	if ended {
		result := parting.halted(s.stop.halt.Heard())
		result.Keepers, result.Forsaken, s.out.Result = "", parting.Keepers, &result
		return
	}
	s.stop.callOff()
	if s.stop.halt.Heard() {
		s.stop.reason, s.stop.cause = HaltReason, ending.Halt
	}
	s.before, s.clean = s.last, false // so that the last run, which was told to stop, no longer counts
	s.enter(placing)
}
