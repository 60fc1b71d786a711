package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheStatusIsHeldAgainstTheRanks(t *testing.T) {
	wait := func(s *story) *story { s.now = s.now.Add(2 * noticeWithin); return s }
	freeze := func(s *story, node string) *story {
		return s.add(Event{Op: Fault, Harm: Freeze, Node: node}).edit(func(e *Event) { e.Return = e.Call.Add(time.Minute) })
	}
	ok, critical := Event{Op: Status, Note: "ok"}, Event{Op: Status, Note: "critical"}
	for name, c := range map[string]struct {
		tell func(*story)
		want string
	}{
		"a long step":            {func(s *story) { wait(s.save(1)).add(ok) }, ""},
		"a rank has just died":   {func(s *story) { s.save(1).add(Event{Op: Exit, Run: "r"}).add(ok) }, ""},
		"an idle node is frozen": {func(s *story) { wait(freeze(s.save(1), "c")).add(ok) }, ""},
		"a short fault":          {func(s *story) { s.save(1).add(Event{Op: Fault, Harm: Freeze, Node: "a"}).add(critical).save(2) }, ""},
		"a backlog is saved": {func(s *story) {
			wait(s.call(1).call(2).add(Event{Op: Skip, Run: "r", Step: 2, Error: "full"})).add(ok)
			s.add(Event{Op: List, Entries: []Entry{{ID: 1, Step: 1, State: "saved"}}})
		}, ""},
		"a dead rank":       {func(s *story) { wait(s.save(1).add(Event{Op: Exit, Run: "r"})).add(ok).add(ok) }, "had lost a rank"},
		"a frozen node":     {func(s *story) { wait(freeze(s.save(1), "b")).add(ok) }, "had lost b"},
		"skips":             {func(s *story) { wait(s.save(1).call(2).add(Event{Op: Skip, Run: "r", Step: 2, Error: "full"})).add(ok) }, "was skipping"},
		"between two saves": {func(s *story) { freeze(s, "c").save(1).add(critical).save(2) }, "was saving"},
		"at the first":      {func(s *story) { s.call(1).add(critical).saved(1).save(2) }, "was saving"},
	} {
		s := newStory().fresh("r")
		c.tell(s)
		violations := Check(s.events, Defaults).Violations
		if c.want == "" {
			require.Empty(t, violations, name)
		} else {
			require.Len(t, violations, 1, name)
			require.Contains(t, violations[0].Text, c.want, name)
		}
	}
}
