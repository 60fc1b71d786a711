package history

import (
	"slices"
	"strings"
)

// asksOperator reports whether e is a refusal to choose between the store's history and the nodes'.
func (e *Event) asksOperator() bool {
	return strings.Contains(e.Error, "the store is older than the nodes")
}

// judgeQuestion allows that only between a backup that was put back and the operator's answer (promise 4).
// A backup excuses no other choice, so a restore that takes the store's side unasked is judged like any that loses work.
func (c *checker) judgeQuestion(e *Event) {
	unanswered := func(f *Event) bool {
		return f.Harm == Backup && !c.before(e.Return, f.Call) && !slices.ContainsFunc(slices.Concat(c.events[Rollback], c.events[Reset]), func(r *Event) bool {
			return r.succeeded() && c.before(f.Call, r.Call) && c.before(r.Return, e.Call)
		})
	}
	if !slices.ContainsFunc(c.events[Fault], unanswered) {
		c.fail(4, e.Return, "run %s was told that the operator must choose, though no backup calls for that: %s", e.Run, e.Error)
	}
}
