package turns

import (
	"slices"
	"time"
)

// Fate is what has become of an allocation, by the scheduler's word or the job's own.
type Fate int

// The fates.
const (
	Alive     Fate = iota // it may still have processes
	Lost                  // it has failed, run out of time or been requeued
	Cancelled             // by a person
	Done                  // its job has finished or given up
	Forgotten             // nobody knows how it has ended
)

// Verb is what an allocation is to do.
type Verb int

// The verbs.
const (
	Resume Verb = iota
	TakeOver
	GoBack // to the queue
	Leave
)

// Newcomer is an allocation that has started.
type Newcomer struct {
	Member
	Submitted time.Time         // at the latest
	ByUser    bool              // and not by the chain, or a requeue
	Eager     bool              // the user has told it to take over now
	Spurned   bool              // it has tried to take over already
	Shares    func(Member) bool // it has one of that one's nodes
	Repeats   func(Member) bool // it has that one's command
}

// Verdict is a Verb with its reason.
type Verdict struct {
	Verb    Verb
	Why     string
	Ended   bool // this allocation is the first to find that the chain has
	InDoubt bool // and nobody knows whether a person meant that
}

// Decide changes s to what follows from its verdict. It asks fate only of s's holder and heir. That also gives the time of an end, if that is known.
func Decide(s *State, n Newcomer, fate func(allocation string) (Fate, time.Time)) Verdict {
	if s.Phase == "" || s.Holder.Allocation == n.Allocation { // as for a script's second `kedge run`
		s.Take(n.Member)
		return Verdict{Verb: Resume}
	}
	if s.Heir == n.Allocation {
		s.Heir = ""
	}
	held, heirLives, inDoubt := Lost, false, false
	var ended time.Time
	if s.Phase != Free && s.Phase != Over && s.Holder.Job != n.Job { // Slurm starts a job again only once its last allocation has gone
		held, ended = fate(s.Holder.Allocation)
	}
	if s.Heir != "" && s.Phase != Over {
		heirs, _ := fate(s.Heir)
		heirLives = heirs == Alive
	}
	wasOver := s.Phase == Over
	switch {
	case heirLives:
	case held == Cancelled:
		s.End(s.Holder.Allocation+" was cancelled", ended)
	case held == Done:
		s.End("the job has ended in "+s.Holder.Allocation, ended)
	case held == Forgotten && s.Phase != Stopping:
		inDoubt = true
		s.End(s.Holder.Allocation+" has ended with no word, and Slurm no longer knows whether it was cancelled", ended)
	}
	if s.Ending.dismisses(n) {
		return Verdict{Verb: Leave, Why: s.Ending.Why, Ended: s.Phase == Over && !wasOver, InDoubt: inDoubt}
	}
	back := func(why string) Verdict {
		s.join(n)
		return Verdict{Verb: GoBack, Why: why}
	}
	switch outlasts := n.End.IsZero() || !s.Holder.End.IsZero() && n.End.After(s.Holder.End); {
	case heirLives:
		return back(s.Heir + " is taking the job over")
	case held != Alive: // one that is still draining after the chain's end has the store's lease
		s.Take(n.Member)
		return Verdict{Verb: Resume}
	case n.Spurned:
		return back(s.Holder.Allocation + " has not handed the job over")
	case n.Shares(s.Holder):
		return back(s.Holder.Allocation + " has the job on some of these nodes")
	case s.Phase == Running && !n.Eager:
		return back(s.Holder.Allocation + " has the job, and is not near its stop")
	case s.Phase == Calling && !n.Eager && !outlasts:
		return back(s.Holder.Allocation + " has the job, and lasts as long as this allocation")
	}
	s.Heir = n.Allocation
	s.join(n) // until it has the job
	return Verdict{Verb: TakeOver, Why: s.Holder.Allocation}
}

// dismisses tells a job that was waiting for the chain from one with which the user begins another.
// If the time of the end is not known, only those are dismissed that the store knows of.
func (e *Ending) dismisses(n Newcomer) bool {
	if e == nil {
		return false
	}
	older := !n.Submitted.After(e.At) && n.Repeats(e.Of)
	return older || slices.Contains(e.Dismissed, n.Job)
}
