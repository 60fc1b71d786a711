package attempts

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/runs"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/ranks"
)

// Step moves the current run's attempts on, and lets the next run begin once they are not worth waiting for.
func (at *Attempts) Step(room Room) {
	newcomers := at.runs.Survey()
	at.stepAttempts(room)
	if next := at.runs.Successor(newcomers); next != nil && (at.handedOver(next) || !at.Finishing(next.Active())) {
		at.runs.Begin(next)
		at.stepAttempts(room)
	}
}

// handedOver reports whether a new run has waited long enough for the current one's last checkpoint. It waits
// while that moves. But if the run broke off, the checkpoint is not worth a longer wait than the work that it would save.
func (at *Attempts) handedOver(s *runs.Sighting) bool {
	last, since := at.term.LastSave(), at.runs.WaitingSince(s)
	took := time.Duration(last.GetTookMs()) * time.Millisecond
	if !at.runs.Failed() || last == nil || slices.ContainsFunc(at.attempts, func(a *Attempt) bool { return a.pin || a.required }) {
		return at.term.Still(at.saves, since) > timing.Handover+2*took
	}
	atStake := s.Active().Sub(time.UnixMilli(max(last.UnixMs-last.TookMs, at.cat.Run.GetStartedUnixMs())))
	// A save that waits for sick nodes may never end, and each that they were late for would lengthen the wait for the next.
	if len(at.attempts) > 0 && slices.ContainsFunc(at.WaitingFor(at.attempts[0]), at.fleet.Sick) {
		took, atStake = 0, atStake/10
	}
	return at.term.Since(since) > min(max(atStake, 4*at.fleet.Pace().Lag), timing.Handover)+2*took
}

// Finishing reports whether the current run is about to save a checkpoint that
// it took before the given time.
func (at *Attempts) Finishing(before time.Time) bool {
	if at.cat.Running() == nil {
		return false
	}
	unheard := !at.fleet.Gathered() && !at.runs.Failed() // a new leader's nodes may have whatever is missing
	for _, k := range at.cat.Checkpoints {
		if (!k.Saved() || catalog.AwaitsLedger(k)) && (unheard || at.copies.Whole(k)) && !at.timelines[k.Record.Seq].after(before) {
			return true
		}
	}
	// Ranks that have closed leave their agents to hash what is left.
	closed := 0
	for _, p := range at.runs.Parts() {
		if p.Connected == 0 && p.Died == 0 {
			closed += ranks.Count(p.Ranks)
		}
	}
	for _, a := range at.attempts {
		// A node's report may be late, so a last call or a pin counts for as long as no rank is known to have died.
		expected := unheard || !at.runs.Failed() && (closed > 0 || a.pin)
		if a.skip == nil && (expected || max(a.captured, closed) == int(at.cat.Run.Size)) && !a.times.after(before) {
			return true
		}
	}
	return false
}
