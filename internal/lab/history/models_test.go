package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// global has two ranks save step 1 of global arrays, and one rank restore it with a digest.
func global(restored string) *story {
	s := newStory().fresh("r").both(Event{Op: Checkpoint, Step: 1, Digest: "all", Global: true}).saved(1)
	return s.add(Event{Op: Open, Run: "s", Size: 1, Node: "c"}).add(Event{Op: Restore, Run: "s", ID: 1, Step: 1, Digest: restored, Global: true})
}

// thinned makes steps 1 to 9 durable, ten seconds apart, and lists some.
func thinned(rule Event, listed ...int64) *story {
	s := newStory().add(rule).fresh("r")
	for step := range int64(9) {
		s.wait(10 * time.Second).save(step + 1).drain(step + 1)
	}
	var entries []Entry
	for _, id := range listed {
		entries = append(entries, entry(id, "durable"))
	}
	return s.list(entries...)
}

// watched has run r write sets 1 and 2, and run s write the sets 2 and 3 and begin set 4.
func watched() *story {
	s := newStory()
	for _, w := range []struct {
		run  string
		step int64
	}{{"r", 1}, {"r", 2}, {"s", 2}, {"s", 3}, {"s", 4}} {
		s.as(w.run).both(Event{Op: Wrote, Step: w.step, Digest: digest(w.run, w.step)})
	}
	return s.as("t")
}

func (s *story) given(run string, step int64) *story {
	return s.both(Event{Op: Resumed, Step: step, Digest: digest(run, step)})
}

func TestArraysRulesAndSets(t *testing.T) {
	bySteps, byTime := Event{Op: Rule, Step: 3, Size: 3}, Event{Op: Rule, Every: 25 * time.Second, Size: 4}
	for name, test := range map[string]struct {
		s      *story
		broken []int
	}{
		"another layout":               {global("all"), nil},
		"a wrong cell":                 {global("all but one"), []int{3}},
		"a wrong cell in the store":    {global("all").add(Event{Op: Arrays, ID: 1, Step: 1, Digest: "all but one", Global: true}), []int{2}},
		"thinned by steps":             {thinned(bySteps, 3, 6, 8, 9), nil},
		"a period of steps is gone":    {thinned(bySteps, 6, 8, 9), []int{8}},
		"not the period's first":       {thinned(bySteps, 4, 6, 8, 9), []int{8}},
		"thinned by time":              {thinned(byTime, 1, 4, 6, 8, 9), nil},
		"a period of time is gone":     {thinned(byTime, 1, 6, 8, 9), []int{8}},
		"a whole set":                  {watched().list(entry(2, "saved")).given("s", 2), nil},
		"a set that is in hand":        {watched().list(entry(4, "saved")), []int{14}},
		"a set with only one after it": {watched().list(entry(3, "saved")), []int{14}},
		"a set that was in hand":       {watched().list(entry(3, "saved")).both(Event{Op: Wrote, Step: 5}), []int{14}},
		"a set that is marked":         {watched().both(Event{Op: Marked, Step: 3}).list(entry(3, "saved")), nil},
		"a set that is marked late":    {watched().list(entry(3, "saved")).both(Event{Op: Marked, Step: 3}), []int{14}},
		"a torn set":                   {watched().given("torn", 2), []int{3}},
		"a mixed set":                  {watched().given("r", 2).edit(func(e *Event) { e.Digest = digest("s", 2) }), []int{3}},
		"output that was not cut":      {watched().given("r", 2).edit(func(e *Event) { e.Error = "the track was too long" }), []int{3}},
		"a saved set is missed":        {watched().list(entry(2, "saved")).given("r", 1), []int{1}},
		"a durable set is missed":      {watched().list(entry(2, "durable")).harm(Wipe, "a", "b").given("r", 1), []int{4}},
	} {
		require.Equal(t, test.broken, test.s.broken(Defaults), name)
	}
}

func TestTheMemoryCapHasNoSlack(t *testing.T) {
	sampled := func(snapshots int64) []int {
		return three().add(Event{Op: Sample, Node: "a", Usage: &Usage{Buffers: 2000, Snapshots: snapshots, MemoryCap: 1000}}).broken(Defaults)
	}
	require.Empty(t, sampled(1000))
	require.Equal(t, []int{7}, sampled(1001))
}
