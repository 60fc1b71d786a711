package turns

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/store"
)

func at(hour int) time.Time { return time.Unix(1e9, 0).Add(time.Duration(hour) * time.Hour) }

func newcomer(job string) Newcomer {
	return Newcomer{Member: Member{Allocation: job + ".0", Job: job, End: at(20)}, Submitted: at(1),
		Shares: func(Member) bool { return false }, Repeats: func(Member) bool { return true }}
}

func TestWhatAnAllocationDoesAsItStarts(t *testing.T) {
	over := func(s *State, _ *Newcomer) { s.End("halted", at(5)) }
	for name, c := range map[string]struct {
		phase  Phase
		fate   Fate
		change func(*State, *Newcomer)
		want   Verb
	}{
		"too early":                {Running, Alive, nil, GoBack},
		"early, but told to":       {Running, Alive, func(_ *State, n *Newcomer) { n.Eager = true }, TakeOver},
		"called":                   {Calling, Alive, nil, TakeOver},
		"called, but shorter":      {Calling, Alive, func(_ *State, n *Newcomer) { n.End = at(12) }, GoBack},
		"called, but second":       {Calling, Alive, func(s *State, _ *Newcomer) { s.Heir = "c.0" }, GoBack},
		"called, on its nodes":     {Calling, Alive, func(_ *State, n *Newcomer) { n.Shares = n.Repeats }, GoBack},
		"in the last drain":        {Stopping, Alive, func(_ *State, n *Newcomer) { n.End = at(12) }, TakeOver},
		"killed in the last drain": {Stopping, Forgotten, nil, Resume},
		"stopped":                  {Free, Cancelled, nil, Resume},
		"died":                     {Running, Lost, nil, Resume},
		"its own requeue":          {Running, Alive, func(_ *State, n *Newcomer) { n.Allocation, n.Job = "a.1", "a" }, Resume},
		"cancelled":                {Running, Cancelled, nil, Leave},
		"finished unrecorded":      {Calling, Done, nil, Leave},
		"nobody knows":             {Running, Forgotten, nil, Leave},
		"halted":                   {Running, Alive, over, Leave},
		"requeued as it ended":     {Running, Alive, func(s *State, n *Newcomer) { over(s, n); n.Submitted = at(6) }, Leave},
		"queued by hand":           {Running, Alive, func(s *State, n *Newcomer) { s.Queued = nil; over(s, n) }, Leave},
		"submitted after the end":  {Running, Alive, func(s *State, n *Newcomer) { s.Queued = nil; over(s, n); n.Submitted = at(6) }, Resume},
		"queued with other work":   {Running, Alive, func(s *State, n *Newcomer) { s.Queued = nil; over(s, n); n.Repeats = n.Shares }, Resume},
		"submitted as it stopped": {Running, Alive, func(s *State, n *Newcomer) {
			s.Queued, n.Submitted, n.ByUser = nil, at(6), true
			s.join(*n)
			over(s, n)
		}, Resume},
		"of an earlier chain": {Running, Lost, func(s *State, n *Newcomer) { over(s, n); s.Take(newcomer("c").Member) }, Leave},
	} {
		s, n := &State{Phase: c.phase, Holder: Member{Allocation: "a.0", Job: "a", End: at(12)}, Queued: []string{"b"}}, newcomer("b")
		if c.change != nil {
			c.change(s, &n)
		}
		v := Decide(s, n, func(string) (Fate, time.Time) { return c.fate, at(5) })
		require.Equal(t, c.want, v.Verb, name)
		require.Equal(t, c.want == Resume, s.Holder.Allocation == n.Allocation, name)
	}
}

func TestOfThoseThatStartTogetherOneGetsTheTurn(t *testing.T) {
	st, err := store.Open(t.TempDir())
	require.NoError(t, err)
	defer st.Close()
	race := func(round int) map[Verb]int {
		verbs := make([]Verb, 8)
		var all sync.WaitGroup
		for i := range verbs {
			all.Go(func() {
				n := newcomer(fmt.Sprint(round, "-", i))
				n.End = at(20 + round)
				_, err := Amend(t.Context(), st, "here", func(s *State) error {
					verbs[i] = Decide(s, n, func(string) (Fate, time.Time) { return Alive, time.Time{} }).Verb
					return nil
				})
				require.NoError(t, err)
			})
		}
		all.Wait()
		counts := map[Verb]int{}
		for _, v := range verbs {
			counts[v]++
		}
		return counts
	}
	require.Equal(t, map[Verb]int{Resume: 1, GoBack: 7}, race(0))
	_, err = Amend(t.Context(), st, "here", func(s *State) error { s.Phase = Calling; return nil })
	require.NoError(t, err)
	require.NoError(t, st.Put(t.Context(), key(10), bytes.NewReader([]byte("damaged"))))
	require.Equal(t, map[Verb]int{TakeOver: 1, GoBack: 7}, race(1))

	other, err := Amend(t.Context(), st, "another cluster", func(*State) error { return nil })
	require.NoError(t, err)
	require.Empty(t, other.Phase)
}
