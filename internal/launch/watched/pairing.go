package watched

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"halyard.example/kedge/internal/base/errcode"
)

// pairing checks which of several fixed names belong together. Nothing in the names says so. They are paired
// by counting each one's renames, which goes wrong if one is renamed once more than the others. The pauses
// must therefore agree: the one after a set must be longer than any within it. Where they never do, the
// program may only be slow between its files, and its user must say which it is.
type pairing struct {
	previous *set // the newest to have had a rename
	disputes int  // sets in a row whose pauses disagree
}

const (
	// habitualDisputes in a row are the program's way, so the sets that follow are saved in doubt.
	habitualDisputes = 2
	// pairedNote is that of a pin by which the user ends that doubt for good.
	pairedNote = "paired"
)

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
			p.disputes = 0
		} else {
			p.disputes++
		}
	}
	p.previous, c.disputes = c, p.disputes
}

// paired objects to a set until the pause after it is the longer, and to one that follows a set whose pause was not.
func (s *sets) paired(c *set, finished bool, now time.Time) objection {
	within, last := c.pause()
	switch {
	case s.naming != byRename || within < settleFor || finished || s.model.Paired || s.isCounted(c):
	case s.overwritten(c):
		return objection{why: "the program wrote over it before it was clear that its files belong together", lasting: true}
	case now.Sub(last) < within:
		return unpaired
	case c.disputes > 0:
		return objection{why: "it is not clear that its files belong together", lasting: true}
	}
	return objection{}
}

// isCounted reports whether nothing but the count says that a set's files belong together. What a program leaves at its exit does.
func (s *sets) isCounted(c *set) bool {
	within, _ := c.pause()
	return c.disputes >= habitualDisputes && within >= settleFor && !c.last && !s.model.Paired
}

func (s *sets) mayBeMispaired() string {
	var names []string
	for _, p := range s.restart {
		names = append(names, p.text)
	}
	return fmt.Sprintf("the program pauses longer between renaming %s than afterwards, so their versions belong together only if it has renamed each as often as the others",
		english.WordSeries(names, "and"))
}

// settlePairing fails if a launch would start from files that were paired by counting alone, and the user has not vouched for that.
func (s *Session) settlePairing(ctx context.Context) error {
	m := &s.sets.model
	if !m.Counted {
		return nil
	}
	checkpoints, err := s.checkpoints(ctx)
	if err != nil {
		return err
	}
	var restored uint64
	for _, k := range checkpoints {
		if k.Pinned && k.PinNote == pairedNote {
			m.Counted, m.Paired = false, true
			return nil
		} else if k.Step == s.sets.saved {
			restored = k.Id
		}
	}
	return errcode.New(errcode.Unsafe, "%s. If it has, run `kedge pin %d --note %s`. If not, roll back to a pin, or run `kedge reset` to start from the files as they are, "+
		"and put {step} or {time} in their names", s.sets.mayBeMispaired(), restored, pairedNote)
}
