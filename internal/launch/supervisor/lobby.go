package supervisor

import (
	"cmp"
	"os"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/ending"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/waits"
)

// Fate is what a scheduler says of the allocation that had the job.
type Fate int

const (
	Unscheduled Fate = iota // no scheduler knows of it
	Alive                   // it may still have processes
	Died                    // it has failed, or run out of time
	Retired                 // it has completed, or was cancelled or requeued
)

// Word is how the `kedge run` that had the job said that it ended.
type Word int

const (
	NoWord Word = iota
	SaidFinished
	SaidStopped // or that it gave up
)

// Glimpse is all that a Lobby learns at one moment.
type Glimpse struct {
	Now           time.Time
	Status        *pb.Status // nil if no leader answered
	Signals       []os.Signal
	AllocationEnd time.Time
	// These two are needed only while Doubts, and are newer than Status.
	Fate Fate
	Word Word
}

// Entry is a Lobby's decision. The wait is over if any field but the first two is set.
type Entry struct {
	Events []Event
	Ask    *pb.Command // sent with no regard to the answer
	Err    error
	Result *Result
	Enter  bool // this allocation has the job, and no other runs the model
	Afresh bool // the other has gone in silence, so start again with agents that do not wait for it
}

// Lobby decides for an allocation that waits to take a job over. It reads no clock and does no I/O.
type Lobby struct {
	config  Config
	shape   Shape
	chained bool       // the allocation that has the job has submitted this one
	from    string     // that allocation, once it is known
	halt    facts.Halt // given to that allocation

	mostUp                  int
	fromKeepers             bool      // the job was last seen with some
	stoodBy                 bool      // these are keepers, and have been accepted
	refused                 time.Time // or since when they have been refused
	joined, asked, orphaned time.Time
	headway                 facts.Headway // of the allocation that has the job
	hopeful                 time.Time     // the last sign that the job is on its way
}

// NewLobby takes the allocation that has the job, if that is known, and whether it has submitted this one.
func NewLobby(c Config, site Shape, from string, chained bool, now time.Time) *Lobby {
	return &Lobby{config: c, shape: site, chained: chained, from: from, joined: now, hopeful: now}
}

// FollowKeepers takes in that keepers had the job before the first glimpse.
func (l *Lobby) FollowKeepers() { l.fromKeepers = true }

// From returns the allocation that has the job, if that is known.
func (l *Lobby) From() string { return l.from }

// ExpectsAgentsToEnd reports whether keepers may have given the job away and taken it back. They then let this allocation's agents go, and
// wait for it to ask again with new ones.
func (l *Lobby) ExpectsAgentsToEnd() bool { return l.fromKeepers && !l.asked.IsZero() }

// Doubts returns the allocation that had the job, if it has neither answered with this status nor handed the job over.
func (l *Lobby) Doubts(status *pb.Status) string {
	if status == nil || facts.HeldBy(status, l.shape.Allocation) && (!facts.Donates(status, l.from) || status.Handover.Unasked) {
		return l.from
	}
	return ""
}

// Decide takes in one moment, and says what to do.
func (l *Lobby) Decide(g Glimpse) (e Entry) {
	over := func(end time.Time) bool { return !end.IsZero() && g.Now.After(end) }
	ours := facts.HeldBy(g.Status, l.shape.Allocation)
	if !ours && l.config.Keeping == nil && facts.WithKeepers(g.Status) && l.from != g.Status.Allocation { // they have it for whoever comes
		l.from, l.halt, l.chained, l.hopeful = g.Status.Allocation, facts.Halt{}, false, g.Now
	}
	l.fromKeepers = l.fromKeepers || !ours && facts.WithKeepers(g.Status)
	switch {
	case ours && l.fromKeepers && g.Status.Handover == nil: // they have drained and gone, and ran no model
		return Entry{Enter: true}
	case ours && (l.Doubts(g.Status) == "" || l.config.Keeping != nil): // keepers launch nothing, so no doubt holds them back
		return Entry{Enter: true} // even after a signal, since there may be checkpoints to drain
	case len(g.Signals) > 0:
		return l.stop(g.Status, ending.CauseOf(g.Signals[0]), "got a signal (%v) before the job was handed over", g.Signals[0])
	case over(l.config.Deadline) || over(g.AllocationEnd):
		return l.stop(g.Status, ending.Time, "the deadline passed before the job was handed over")
	case l.config.Keeping != nil:
		e = l.standBy(g)
	case l.Doubts(g.Status) != "":
		e = l.mourn(g, ours)
	case g.Status != nil:
		e = l.ask(g)
	}
	if limit := max(l.config.NodeWait, 2*waits.JoinWait); !e.Enter && !e.Afresh && e.Result == nil && e.Err == nil && g.Now.Sub(l.hopeful) > limit {
		return l.giveUp(g.Status, limit)
	}
	return e
}

// giveUp says which side the wait was for.
func (l *Lobby) giveUp(status *pb.Status, waited time.Duration) Entry {
	if up, all := len(facts.Waiting(status, l.shape.Allocation)), len(l.shape.Names); facts.HeldBy(status, l.from) && up < l.leastNodes() {
		return l.stop(status, ending.Nodes, "after %v, only %d of these %d nodes' agents have reached %s, so the job stays there", waited, up, all, l.from)
	}
	if l.fromKeepers && status == nil {
		return l.stop(status, ending.Outage, "waited %v for the keepers of %s, which do not answer, and may have checkpoints that the store lacks; to go on without those, end that job, and run again", waited, l.from)
	}
	return l.stop(status, ending.Outage, "waited %v for %s to hand the job over. Its model may still run; once you know that it has ended, run again without --take-over",
		waited, cmp.Or(l.from, "another allocation"))
}

// stop ends the wait. The job goes on with its holder only if that has just answered, and runs the model.
func (l *Lobby) stop(status *pb.Status, cause ending.Cause, format string, args ...any) Entry {
	result := stoppedBy(cause, format, args...)
	if status != nil && !facts.HeldBy(status, l.shape.Allocation) && !facts.WithKeepers(status) {
		result.Place = ending.WithHolder
	}
	return Entry{Result: &result}
}

// leastNodes is how many must wait before the job is asked for. A holder that runs the model is not to give it up for a smaller size.
// Keepers run none, so this allocation then does as it would with no keepers: it takes the size that fits, or waits for its nodes.
func (l *Lobby) leastNodes() int {
	if l.config.Keeping != nil { // the leader says whether they are enough
		return 1
	} else if all := len(l.shape.Names); l.fromKeepers && len(l.config.Sizes) > 0 {
		return min(all-l.config.Spares, all/2+1) // fewer could not serve
	}
	return len(l.shape.Names) - l.config.Spares
}

// ask claims the job from the allocation that has it, once enough nodes wait to run it.
func (l *Lobby) ask(g Glimpse) (e Entry) {
	st, theirs := g.Status, facts.ByName(g.Status)
	switch shared := slices.DeleteFunc(slices.Clone(l.shape.Names), func(name string) bool { return !theirs[name].GetUp() }); {
	case st.Allocation == "":
		return Entry{Err: errcode.New(errcode.Denied, "the store's agents were not started by `kedge run`, so nobody can hand their job over; stop them first")}
	case l.from != "" && l.from != st.Allocation:
		return Entry{Result: &Result{Place: ending.WithHolder}, Err: errcode.New(errcode.Denied, "%s has taken the job over from %s first", st.Allocation, l.from)}
	case len(shared) > 0:
		return Entry{Err: errcode.New(errcode.Invalid, "--take-over needs other nodes than the job has, and it has %s still; leave those out, or stop it first with `kedge halt`", facts.List(shared))}
	}
	l.from = st.Allocation
	if l.halt.Hear(st, false); l.halt.Heard() && l.config.Keeping == nil { // keepers may still be needed
		return l.stop(st, ending.Halt, HaltReason)
	}
	// It waits for its job's last checkpoint, or is in its last drain.
	l.headway.Update(g.Now, st)
	if connected := st.Run.GetConnected() > 0; connected && st.Run.Stop || !connected && l.headway.Still(g.Now, time.Time{}) < waits.StillLimit {
		l.hopeful = g.Now
	}
	up := len(facts.Waiting(st, l.shape.Allocation))
	if up > l.mostUp {
		l.mostUp, l.joined, l.hopeful = up, g.Now, g.Now
	}
	all, least := len(l.shape.Names), l.leastNodes()
	if enough := up >= all || up >= least && (l.stoodBy || g.Now.Sub(l.joined) > waits.JoinWait); !enough || g.Now.Sub(l.asked) < waits.LookEvery {
		return e
	}
	if l.asked.IsZero() && !l.config.Keeping.standsBy() {
		e.Events = []Event{{Kind: "hand-over", Text: "asking " + l.from + " to hand the job over"}}
	}
	l.asked, e.Ask = g.Now, &pb.Command{Verb: pb.Command_TAKE_OVER, From: l.from, To: l.shape.Allocation}
	return e
}

// mourn decides whether the job may go on here, although the other allocation has not handed it over. Silence proves
// nothing. This one's agents claim the store only once the other's have ended, as they do with their `kedge run`.
func (l *Lobby) mourn(g Glimpse, ours bool) Entry {
	if ours && l.orphaned.IsZero() {
		l.orphaned, l.hopeful = g.Now, g.Now
	}
	ousted := ours && g.Now.Sub(l.orphaned) > waits.OustWait
	ended := g.Fate > Alive || ours && g.Word != NoWord || ousted && g.Fate == Unscheduled
	switch {
	case g.Word == SaidFinished:
		return l.stop(nil, ending.Dismissal, "the job finished in %s, so there was nothing to take over", l.from)
	case ousted && g.Status.Handover.GetNodes() > 0: // its `kedge run` has started them again, and has seen that the job is here
		return Entry{Enter: true}
	case !ended:
		return Entry{}
	case l.chained && (g.Fate != Died || g.Word != NoWord):
		return l.stop(nil, ending.Dismissal, "%s has ended without handing the job over, and its chain does not go on here", l.from)
	}
	return Entry{Enter: ours, Afresh: !ours, Events: []Event{{Kind: "hand-over", Text: l.from + " has ended without handing the job over"}}}
}
