package history

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// Status is the Op of an operator's look at the status. Note is its level, and Error its worst problem.
const Status Op = "status"

const (
	// noticeWithin is how long the status may take to tell of a job that cannot save: a silent leader is replaced within 3.3 s.
	noticeWithin = 5 * time.Second
	// steadyWithin is the longest time between two saves for which a job counts as saving all along.
	steadyWithin = 3 * time.Second
)

// checkStatus holds each look against what the ranks saw. The level is never ok while the job
// cannot save, and never critical while it does. A stretch of wrong looks is one violation.
func (c *checker) checkStatus() {
	runs := slices.SortedFunc(maps.Values(c.runs), func(a, b *run) int { return cmp.Compare(a.began, b.began) })
	saves := map[*run][]*commit{}
	for _, k := range c.byID {
		known := *k
		// Ranks hear only of the newest save, so one of a backlog may show in a list alone.
		for _, r := range runs {
			if a := r.attempts[k.step]; k.attempt == nil && k.rollback == nil && a != nil && a.refusal == nil && a.first < k.saved {
				known.attempt = a
			}
		}
		if known.attempt != nil {
			saves[known.attempt.run] = append(saves[known.attempt.run], &known)
		}
	}
	wasWrong := false
	for _, look := range c.events[Status] {
		var r *run
		for _, newer := range runs {
			if newer.began < look.Return {
				r = newer
			}
		}
		wrong := ""
		switch {
		case r == nil:
		case look.Note == "ok":
			wrong = c.cannotSave(r, saves[r], look)
		case look.Note == "critical" && c.savesThrough(r, saves[r], look):
			wrong = "was saving; it said: " + look.Error
		}
		if wrong != "" && !wasWrong {
			c.fail(Liveness, look.Call, "the status was %s while run %s %s", look.Note, r.name, wrong)
		}
		wasWrong = wrong != ""
	}
}

// cannotSave says why a run that still has ranks had been unable to save for noticeWithin, if it had.
func (c *checker) cannotSave(r *run, saves []*commit, look *Event) string {
	from := look.Call.Add(-noticeWithin - c.Skew)
	exited := func(by Time) (count int) {
		for _, exit := range r.exits {
			if exit.Return < by {
				count++
			}
		}
		return count
	}
	if r.fenced > from || exited(look.Return.Add(time.Second)) == r.size ||
		slices.ContainsFunc(saves, func(k *commit) bool { return k.saved > from && k.attempt.first < look.Return }) ||
		slices.ContainsFunc(c.events[Final], func(e *Event) bool { return e.Run == r.name }) {
		return ""
	}
	if exited(from) > 0 {
		return "had lost a rank"
	}
	nodes := slices.Collect(maps.Values(r.nodes))
	for _, f := range c.events[Fault] {
		if slices.Contains([]Harm{Kill, Wipe, Freeze}, f.Harm) && slices.Contains(nodes, f.Node) && f.Call < from && f.end() > look.Return {
			return "had lost " + f.Node
		}
	}
	for _, a := range r.attempts {
		if a.refusal != nil && a.refusal.end() < from && !slices.ContainsFunc(saves, func(k *commit) bool { return k.step > a.step && k.attempt.first < look.Return }) {
			return "was skipping its checkpoints"
		}
	}
	return ""
}

// savesThrough reports whether a run saved or began just before a look, and saved a call from
// just after it, with no fault beginning or ending meanwhile.
func (c *checker) savesThrough(r *run, saves []*commit, look *Event) bool {
	from, until := r.fenced, forever
	for _, k := range saves {
		if c.before(k.saved, look.Call) {
			from = k.attempt.first
		} else if c.before(look.Return, k.attempt.first) {
			until = min(until, k.saved)
		}
	}
	return c.before(from, look.Call) && until != forever && until.Sub(from) < steadyWithin && !slices.ContainsFunc(c.events[Fault], func(f *Event) bool {
		return from < f.Call && f.Call < until || from < f.end() && f.end() < until
	})
}
