package watched

import (
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"
)

// pairing checks which of several fixed names belong together. Nothing in the names says so. They are paired
// by counting each one's renames, which goes wrong if one is renamed once more than the others. The pauses
// must therefore agree: the one after a set must be longer than any within it.
type pairing struct {
	previous *set // the newest to have had a rename
	disputes int  // sets in a row whose pauses disagree
	plain    int  // those of them in which no jitter explains it
}

var unpaired = objection{why: "it is not yet clear that its files belong together", passing: true}

// pause returns the longest between two of a set's renames, and when the last was.
func (c *set) pause() (longest time.Duration, last time.Time) {
	slices.SortFunc(c.renames, time.Time.Compare)
	for i, at := range c.renames {
		if last = at; i > 0 {
			longest = max(longest, at.Sub(c.renames[i-1]))
		}
	}
	return longest, last
}

func (p *pairing) renamed(c *set, at time.Time) {
	if c.renames = append(c.renames, at); len(c.renames) > 1 {
		return
	}
	if p.previous != nil {
		if within, last := p.previous.pause(); within <= at.Sub(last) || within < settleFor {
			p.disputes, p.plain = 0, 0
		} else if p.disputes++; within > rewriteGap {
			p.plain++
		}
	}
	p.previous, c.disputed = c, p.disputes > 0
}

// paired objects to a set until the pause after it is the longer, and to one that follows a set whose pause was not.
func (s *sets) paired(c *set, finished bool, now time.Time) objection {
	within, last := c.pause()
	switch {
	case s.naming != byRename || within < settleFor || finished:
	case s.overwritten(c):
		return objection{why: "the program wrote over it before it was clear that its files belong together", lasting: true}
	case now.Sub(last) < within:
		return unpaired
	case c.disputed:
		return objection{why: "it is not clear that its files belong together", lasting: true}
	}
	return objection{}
}

// mispaired says why the job must end, if the count and the pauses keep disagreeing.
func (s *sets) mispaired() string {
	if s.plain < hopeless {
		return ""
	}
	var names []string
	for _, p := range s.restart {
		names = append(names, p.text)
	}
	return fmt.Sprintf("it is not known which versions of %s belong together, since the program pauses longer between them than after them; "+
		"have it rename each one as often as the others and at about the same time, or put {step} or {time} in their names", english.WordSeries(names, "and"))
}
