package watched

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/format/retention"
)

// A program may finish sets faster than they can be saved, so the newest comes first. But the store's rule
// may name an earlier one, as for a restart of each month. That is saved before it, and never pruned unsaved.

// chooser decides which of a Session's finished sets are saved, and accounts for the others.
type chooser struct {
	s    *Session
	rule atomic.Pointer[retention.Rule] // nil until it is known
}

// followRule keeps the rule up to date. No save waits for it, since the store may be away.
func (ch *chooser) followRule(ctx context.Context) {
	s := ch.s
	for ctx.Err() == nil {
		wait := ruleSoonest
		if text, err := s.ReadRule(ctx); err == nil && text != "" {
			rule := retention.Stored(text)
			ch.rule.Store(&rule)
			wait = ruleLatest
		}
		select {
		case <-ctx.Done():
		case <-time.After(wait):
		}
	}
}

// isNamed reports whether the rule would keep a set, were it the next to be saved. Until the rule is known, it may keep any.
func (ch *chooser) isNamed(key string, after int64) bool {
	s := ch.s
	rule := ch.rule.Load()
	if rule == nil || s.ended && s.ledger.setsAfter(key) < rule.Last {
		return true
	}
	return slices.ContainsFunc(rule.Terms, func(t retention.Term) bool {
		return t.Steps > 0 && t.Period(0, ch.stepOf(key)) > t.Period(0, after)
	})
}

// superseded returns the labels that --prune may delete once a set is saved.
func (ch *chooser) superseded(key string) []string {
	s := ch.s
	labels, before := slices.Clone(s.prunable), s.step
	for _, earlier := range s.ledger.setsBefore(key) {
		if e := s.ledger.entries[earlier]; e.own && !ch.isNamed(earlier, before) {
			labels = append(labels, e.label)
		}
		before = ch.stepOf(earlier)
	}
	return labels
}

// sayPassedOver follows the save of a set. The log has had the reason for any earlier one that it leaves out.
func (ch *chooser) sayPassedOver(c set) {
	s := ch.s
	untold := where(s.ledger.setsBefore(c.key), func(key string) bool { return !s.ledger.entries[key].told })
	if len(untold) == 0 {
		return
	}
	which := "the set " + s.ledger.entries[untold[0]].label
	if len(untold) > 1 {
		which = fmt.Sprintf("%d sets, from %s to %s,", len(untold), s.ledger.entries[untold[0]].label, s.ledger.entries[untold[len(untold)-1]].label)
	}
	s.Say("passed over " + which + " for the later set " + c.label)
}

// saveSome takes finished sets, newest first. It saves those that the rule names, and then the newest that it can.
// It stops at one that is held, and returns the last objection.
func (ch *chooser) saveSome(ctx context.Context, finished []set) (against objection, err error) {
	s := ch.s
	tried := map[string]bool{}
	try := func(c set) {
		e := s.ledger.entries[c.key]
		if isOver := err != nil || against.kind == outage || s.held != nil; isOver || e == nil || e.isTorn || tried[c.key] {
			return
		}
		c.step, tried[c.key] = ch.stepOf(c.key), true
		if against, err = s.save(ctx, c); err == nil && against.why != "" {
			s.ledger.object(c.key, against)
		}
	}
	for _, c := range slices.Backward(finished) {
		if s.ledger.entries[c.key] != nil && ch.isNamed(c.key, s.step) {
			try(c)
		}
	}
	for _, c := range finished {
		try(c)
	}
	return against, err
}

// stepOf returns the step that a set is saved under. Without {step}, that counts the sets.
func (ch *chooser) stepOf(key string) int64 {
	s := ch.s
	if s.naming != byStep {
		return max(s.step, 0) + int64(len(s.ledger.setsBefore(key))) + 1
	}
	step, _ := strconv.ParseInt(s.ledger.entries[key].label, 10, 64) // 18 digits always fit
	return step
}

// noteOverdue objects to the sets that still wait for a sign, though the program has gone on for long enough to give one.
func (ch *chooser) noteOverdue() {
	s := ch.s
	keys := s.ledger.sets()
	for _, key := range keys[:max(len(keys)-hopeless, 0)] {
		if e := s.ledger.entries[key]; e.against.why == "" && (!e.isFinished || s.held != nil && key > s.held.key) {
			s.ledger.object(key, objection{why: "too few later sets have as many files, so some rank may still be writing; " +
				"if each rank has its own, put {rank} in the pattern, and if whole sets differ so, give a command as --check"})
		}
	}
}

// checkSmaller has a command judge the sets that have fewer files than an earlier one. It answers for that number, so a set that it passes lacks no rank.
func (ch *chooser) checkSmaller(ctx context.Context, finished []set) error {
	s := ch.s
	if !s.hasCommand() || !s.world.Several || s.ended {
		return nil
	}
	for _, c := range finished {
		e := s.ledger.entries[c.key]
		isSmaller := slices.ContainsFunc(s.ledger.setsBefore(c.key), func(key string) bool { return s.ledger.entries[key].outnumbers(c) })
		if !isSmaller || e.hasAllFiles {
			continue
		}
		_, against, err := s.inspect(ctx, c.key)
		if err == nil && against.why == "" {
			var reports []report
			reports, err = s.askAll(ctx, check)
			e.hasAllFiles = s.objections(reports).why == ""
		}
		if err != nil {
			return err
		}
	}
	return nil
}
