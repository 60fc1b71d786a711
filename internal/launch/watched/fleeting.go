package watched

import (
	"context"
	"fmt"
	"slices"
)

// Some programs remove a set as soon as the next is written, which is also when it is proven.

const removedUnread = "the program removed it before it could be read; later sets are read sooner"

// dropRemoved gives up those of the sets, newest first, that have lost a file. It takes one question
// for them all, since trying each in turn can take longer than the program does to write another.
func (s *Session) dropRemoved(ctx context.Context, candidates []*set) error {
	paths, versions := make([][]string, len(s.Nodes)), make([]int, len(candidates))
	for i, c := range candidates {
		versions[i] = c.version
		for at, f := range c.files {
			paths[at.node] = append(paths[at.node], f.path)
		}
	}
	reports, err := s.ask(ctx, func(i int) order { return order{Verb: seek, Paths: sorted(paths[i])} })
	if err != nil {
		return err
	}
	var dropped []*set
	for i, c := range candidates {
		if c.version == versions[i] && c.settled != c.version && c != s.inHand() && c.lostFile(reports) {
			c.settled, s.fleeting, dropped = c.version, true, append(dropped, c)
		}
	}
	if len(dropped) == 1 {
		s.Say(notSaved(dropped[0], removedUnread))
	} else if len(dropped) > 1 {
		s.Say(fmt.Sprintf("%s (%d sets are gone, from %s on)", notSaved(dropped[0], removedUnread), len(dropped), dropped[len(dropped)-1].label))
	}
	return nil
}

func (c *set) lostFile(sought []report) bool {
	for at, f := range c.files {
		if _, absent := slices.BinarySearch(sought[at.node].Absent, f.path); absent {
			return true
		}
	}
	return false
}

// inHand returns the set that the watchers have a good copy of, if it is still to be saved.
func (s *Session) inHand() *set {
	if k := s.copied; k != nil && k.is(k.set) && k.set.settled != k.version && s.objections(k.reports).why == "" {
		return k.set
	}
	return nil
}

// copyAhead stages a set before its proof, once the program has been seen to remove one.
// It is not done for others, as the copy takes memory for a whole interval.
func (s *Session) copyAhead(ctx context.Context) error {
	s.sets.prove() // the program may have gone on during a save
	if c := s.sets.awaitingProof(); s.fleeting && c != nil && s.inHand() == nil && !s.copied.is(c) {
		return s.stage(ctx, c)
	}
	return nil
}
