package watched

import (
	"fmt"
	"slices"
)

// A closed file need not be a finished one: programs reopen a file for each field,
// write their parts at different times, and have their files closed for them when
// they die. So a set is saved only when it is proven: the program has gone on to a
// later set, or has exited with success.
//
// A set is usual if it was written just as the proven ones were: the same files,
// closed as often on each node, and of the same size unless sizes have been seen to
// vary. That is no proof, for more may follow. It counts only with Config.Regular.

// place is a part of a set, as one node writes it.
type place struct {
	node int
	part string
}

type written struct {
	name
	path   string
	closes int
	bytes  int64
}

// set is the restart files of one step.
type set struct {
	step      int64
	label     string
	files     map[place]*written
	processes map[int]int // of the program on each node, when the set began there
	version   int         // rises with every write
	proven    bool
	lacks     string // why a proven set is not complete
	settled   int    // the version that was saved, or given up
}

// sets follows what a launch writes. It does no I/O.
type sets struct {
	matcher
	ranks   int
	regular bool  // see Config.Regular
	saved   int64 // the step of the newest checkpoint, or -1
	open    []*set
	writes  int // heard of so far

	turns    map[place]turn // if rolling
	restored int64          // the step that the launch began at
	rewound  string         // a file of an earlier step, which shows that the program did not

	model     *set            // the last that was proven
	varying   map[string]bool // parts whose size has changed between proven sets
	irregular bool            // their files have, so no set is usual
}

// turn counts the sets of rolling names, which have no step of their own.
type turn struct {
	label  string
	number int64
}

func newSets(m matcher, ranks int, regular bool, saved int64) *sets {
	return &sets{matcher: m, ranks: ranks, regular: regular, saved: saved, restored: max(saved, 0), turns: map[place]turn{}, varying: map[string]bool{}}
}

func (s *sets) note(node int, w write) {
	n, ok := s.restartFile(w.Path)
	if !ok {
		return
	}
	at := place{node, n.part}
	if s.rolling {
		if t := s.turns[at]; t.label != n.label {
			s.turns[at] = turn{n.label, t.number + 1}
		}
		n.step = s.restored + s.turns[at].number
	}
	i, found := slices.BinarySearchFunc(s.open, n.step, func(c *set, step int64) int { return int(c.step - step) })
	if !found {
		if n.step < s.restored && s.writes == 0 {
			s.rewound = w.Path
		}
		if n.step <= s.saved {
			return // as when a program writes again the set that it started from
		}
		s.open = slices.Insert(s.open, i, &set{step: n.step, label: n.label, files: map[place]*written{}, processes: map[int]int{}})
	}
	c := s.open[i]
	if from, ok := s.restartFile(w.From); ok && from.label == n.label {
		delete(c.files, place{node, from.part})
	}
	if c.files[at] == nil {
		c.files[at] = &written{name: n, path: w.Path}
	}
	c.files[at].closes += w.Closes
	c.files[at].bytes = w.Bytes
	c.processes[node] = max(c.processes[node], w.Processes)
	c.version, s.writes = c.version+1, s.writes+1
}

// prove marks the sets that the program has left behind, and learns from them.
func (s *sets) prove() {
	for i, c := range s.open {
		later := s.open[i+1:]
		if c.proven || len(later) == 0 || !c.followedBy(later[0]) && len(later) < 2 {
			continue
		}
		// One rank may be whole sets behind the others, and then its part is still to come.
		if s.missing(c) == "" {
			s.learn(c)
		}
	}
}

func (c *set) followedBy(next *set) bool {
	for at := range c.files {
		if next.files[at] == nil {
			return false
		}
	}
	return true
}

func (s *sets) learn(c *set) {
	if c.proven = true; s.model != nil {
		before, now := s.model.sizes(), c.sizes()
		for part, bytes := range before {
			if other, ok := now[part]; !ok {
				c.lacks = "it has no " + part
			} else if other != bytes {
				s.varying[part] = true
			}
		}
		s.irregular = s.irregular || c.lacks != "" || len(now) != len(before)
	}
	s.model = c
}

// sizes has each part's. Of several nodes that write one, the last to close it saw the most.
func (c *set) sizes() map[string]int64 {
	sizes := map[string]int64{}
	for at, f := range c.files {
		sizes[at.part] = max(sizes[at.part], f.bytes)
	}
	return sizes
}

// missing says what the patterns call for and the set does not have.
func (s *sets) missing(c *set) string {
	ranks := make([]map[string]bool, len(s.restart))
	for _, f := range c.files {
		if s.rolling && f.label != c.label {
			return fmt.Sprintf("its files are in the slots %s and %s", c.label, f.label)
		}
		if ranks[f.pattern] == nil {
			ranks[f.pattern] = map[string]bool{}
		}
		ranks[f.pattern][f.rank] = true
	}
	for i, p := range s.restart {
		if len(ranks[i]) == 0 {
			return "it has no " + p.text
		} else if p.perRank && len(ranks[i]) < s.ranks {
			return fmt.Sprintf("it has %s from %d of %d ranks", p.text, len(ranks[i]), s.ranks)
		}
	}
	return ""
}

// unlike says how a set falls short of the model.
func (s *sets) unlike(c *set, counting bool) string {
	before, now := s.model.sizes(), c.sizes()
	for at, usual := range s.model.files {
		switch f := c.files[at]; {
		case f == nil:
			return "it has no " + at.part
		case counting && f.closes < usual.closes:
			return fmt.Sprintf("%s was closed %d times, and usually %d", f.path, f.closes, usual.closes)
		case !s.varying[at.part] && now[at.part] != before[at.part]:
			return fmt.Sprintf("%s has %d bytes, and usually %d", f.path, now[at.part], before[at.part])
		}
	}
	return ""
}

func (s *sets) usual(c *set) bool {
	if s.model == nil || s.irregular || c.step < s.model.step || len(c.files) != len(s.model.files) || s.missing(c) != "" || s.unlike(c, true) != "" {
		return false
	}
	// Only its size tells that a file which is reopened is finished.
	for at, f := range c.files {
		if f.closes > 1 && s.varying[at.part] {
			return false
		}
	}
	return true
}

// finish proves the last sets of a program that has exited with success.
func (s *sets) finish() {
	for _, c := range s.open {
		if c.proven {
			continue
		}
		// A script may have hidden the program's failure. The size of a file that is overwritten would not show that.
		if c.proven, c.lacks = true, s.missing(c); c.lacks == "" && s.model != nil && !s.irregular {
			c.lacks = s.unlike(c, s.rolling)
		}
	}
}

// ready returns the sets that are complete and still to be saved, newest first.
func (s *sets) ready() (ready []*set) {
	s.prove()
	s.open = slices.DeleteFunc(s.open, func(c *set) bool { return c.step < s.saved && s.model != nil && c.step <= s.model.step })
	for _, c := range slices.Backward(s.open) {
		if c.step >= s.saved && c.settled != c.version && (c.proven || s.regular && s.usual(c)) {
			ready = append(ready, c)
		}
	}
	return ready
}

// awaitingProof returns the oldest set that has every pattern's files and is not proven, or nil.
func (s *sets) awaitingProof() *set {
	for _, c := range s.open {
		if !c.proven && c.step > s.saved && s.missing(c) == "" {
			return c
		}
	}
	return nil
}

// overwritten reports whether a later set has taken any of the names of c.
func (s *sets) overwritten(c *set) bool {
	return s.rolling && slices.ContainsFunc(s.open, func(later *set) bool { return later.step > c.step && later.label == c.label })
}
