package watched

import (
	"context"
	"fmt"
	"slices"
	"time"

	"halyard.example/kedge/internal/format/retention"
)

// A program may finish sets faster than they can be saved, so the newest comes first. But the store's rule
// may name an earlier one, as for a restart of each month. That is saved before it, and never pruned unsaved.

// followRule keeps the rule up to date. No save waits for it, since the store may be away.
func (s *Session) followRule(ctx context.Context) {
	for ctx.Err() == nil {
		wait := ruleSoonest
		if text, err := s.ReadRule(ctx); err == nil && text != "" {
			rule := retention.Stored(text)
			s.rule.Store(&rule)
			wait = ruleLatest
		}
		select {
		case <-ctx.Done():
		case <-time.After(wait):
		}
	}
}

// isNamed reports whether the rule would keep a set, were it the next to be saved. Until the rule is known, it may keep any.
func (s *Session) isNamed(key string, after int64) bool {
	rule := s.rule.Load()
	if rule == nil || s.ended && s.ledger.setsAfter(key) < rule.Last {
		return true
	}
	return slices.ContainsFunc(rule.Terms, func(t retention.Term) bool {
		return t.Steps > 0 && t.Period(0, s.stepOf(key)) > t.Period(0, after)
	})
}

// superseded returns the labels that --prune may delete once a set is saved.
func (s *Session) superseded(key string) []string {
	labels, before := slices.Clone(s.prunable), s.step
	for _, earlier := range s.ledger.setsBefore(key) {
		if e := s.ledger.entries[earlier]; e.own && !s.isNamed(earlier, before) {
			labels = append(labels, e.label)
		}
		before = s.stepOf(earlier)
	}
	return labels
}

// sayPassedOver follows the save of a set. The log has had the reason for any earlier one that it leaves out.
func (s *Session) sayPassedOver(c set) {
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
