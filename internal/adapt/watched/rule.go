package watched

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
)

// The program's contract: each set has new names, with a rising label, and is finished before the next is begun, for each part.

// set is the files with one label, as the watchers have listed them.
type set struct {
	key, label  string
	files       map[part]int
	proof       proof
	step        int64
	own, copied bool // the launch has written some file of it, and has done more than link some
	isLast      bool // the program has exited with 0 after it, which stands in for its --done file. It cannot be written again
	outnumbered bool // some part has finished more files under a later label, so a purge may have begun on this set
}

// proof is what shows that a set is finished. Each says more than the one before.
type proof int

const (
	unfinished proof = iota
	passed           // a later set is finished, but has fewer files, so some rank may lag
	marked           // its --done file exists, or it was renamed into place
	followed         // the program has gone on to a later set
	exited           // the program has exited with 0
)

// look returns what has a later label than the last checkpoint, oldest first.
func (s *Session) look(ctx context.Context) (sets []set, err error) {
	reports, err := s.ask(ctx, func(int) order { return order{Verb: list, Ended: s.ended} })
	byKey, ranks := map[string]set{}, 0
	s.behind = ""
	for _, r := range reports {
		s.behind, ranks = cmp.Or(s.behind, r.Behind), max(ranks, r.World.Size)
		s.world.Several = s.world.Several || r.World.Several
		for key, found := range r.Sets {
			c := byKey[key]
			if c.files == nil {
				c = set{key: key, label: found.Label, files: map[part]int{}}
			}
			for p, count := range found.Files {
				c.files[p] += count
			}
			c.own, c.copied = c.own || !found.Older, c.copied || !found.Linked
			byKey[key] = c
		}
	}
	s.world.Size = cmp.Or(ranks, s.world.Size)
	sets = slices.SortedFunc(maps.Values(byKey), func(a, b set) int { return cmp.Compare(a.key, b.key) })
	return sets, cmp.Or(err, checkTiles(sets))
}

// partsOf counts a pattern's parts in a set.
func (c set) partsOf(pattern int) (count int) {
	for p := range c.files {
		if p.Pattern == pattern {
			count++
		}
	}
	return count
}

// isBetweenSets reports whether a label lacks a pattern that picks files out of another's, as {time}/phi does of {time}.
// Such a pattern adds no file to a set, and only says which labels are sets.
func (s *Session) isBetweenSets(c set) bool {
	for i, p := range s.restart[:s.watches] {
		if c.partsOf(i) == 0 && slices.ContainsFunc(s.names(p.example()), func(n name) bool { return n.whole && !n.marker && n.pattern != i }) {
			return true
		}
	}
	return false
}

// lacks says why a label's files are not those of every pattern and rank.
func (s *Session) lacks(c set) string {
	for i, p := range s.restart[:s.watches] {
		if ranks := c.partsOf(i); ranks == 0 {
			return "it has no " + p.text
		} else if p.hasRank() && ranks < s.Ranks {
			return fmt.Sprintf("it has %s from %d of %d ranks", p.text, ranks, s.Ranks)
		}
	}
	return ""
}

// isMarked reports whether a set has its --done file: each rank's, or else each node's unless they share it.
func (s *Session) isMarked(c set) bool {
	if s.Done == "" {
		return false
	}
	needed := 1
	if done := s.restart[s.watches]; done.hasRank() {
		// A script may start more ranks than `kedge run` knows of.
		needed = max(s.Ranks, 1)
		for i, p := range s.restart {
			if p.hasRank() {
				needed = max(needed, c.partsOf(i))
			}
		}
	} else if !slices.Contains(s.shared, done.dir) {
		needed = len(s.Nodes)
	}
	return c.partsOf(s.watches) >= needed
}

// finished returns those of the sets that the program has finished, newest first. One that is still open is found out later.
func (s *Session) finished(sets []set, ended bool) (all []set) {
	later, least := map[part]int{}, unfinished // the most files that each part has under one later label
	closed := map[part]int{}                   // the same, without a newest label that has no marker and so may have temporary files
	if ended {
		least = exited
	}
	for _, c := range slices.Backward(sets) {
		c.proof, c.isLast = followed, ended && len(all) == 0
		hasMarker, mayLag := c.partsOf(s.watches) > 0, false
		for p, count := range c.files {
			if c.outnumbered = c.outnumbered || count < closed[p]; later[p] > 0 || hasMarker {
				closed[p] = max(closed[p], count)
			}
			if s.hasCommand() { // it answers for the number of files
				count = 1
			}
			if p.Pattern < s.watches && later[p] < count {
				c.proof, later[p] = unfinished, count
				mayLag = mayLag || p.Rank == "" && s.world.Several && s.Done == ""
			}
		}
		if c.proof = max(c.proof, least); c.proof == followed && mayLag {
			c.proof = passed
		}
		if s.isMarked(c) {
			c.proof = max(c.proof, marked)
		}
		if c.proof != unfinished && s.lacks(c) == "" {
			all, least = append(all, c), max(least, followed)
		}
	}
	return all
}
