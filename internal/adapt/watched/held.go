package watched

import (
	"context"
	"slices"
)

// A death closes files too, so a set that a rank still filled when it began the next looks finished once the rank has died.
// A dead rank begins no further set. So unless --done vouches for a set, it is committed only once two later ones are begun.
// No check can stand in for that, since cells that were never filled may hold any value.
// A set is copied as soon as it is finished, since a program that keeps two sets deletes it at just that moment.

// heldSet has been copied, and waits for its commit.
type heldSet struct {
	set
	shape shape
}

// isSure reports whether a finished set cannot have been closed by a death.
// Where several ranks may share a part, only the number of its files shows that all of them live.
func (s *Session) isSure(c set) bool {
	if s.ended || s.Done != "" || s.naming == byRename {
		return true
	}
	for p, count := range c.files {
		if mayLag := p.Rank == "" && s.world.Several; !mayLag {
			count = 1
		}
		if s.ledger.begunAfter(c.key, p, count) < 2 {
			return false
		}
	}
	return true
}

// holdBack takes a set that has been copied. The log explains only the launch's first.
func (s *Session) holdBack(c set, own shape) {
	s.held = &heldSet{c, own}
	if s.ledger.excuse(c.key); !s.toldHeld {
		s.Say("the set " + c.label + " is copied, and will be saved once one more is begun; --done would save each set at once")
		s.toldHeld = true
	}
}

// settleHeld commits the held set once it is sure. It gives the copy up if the set has changed, or if a later one is sure first.
func (s *Session) settleHeld(ctx context.Context, finished []set) error {
	h := s.held
	if h == nil {
		return nil
	} else if !s.isSure(h.set) {
		if slices.ContainsFunc(finished, func(c set) bool { return c.key > h.key && s.isSure(c) }) {
			return s.dropHeld(ctx)
		}
		return nil
	}
	reports, err := s.ask(ctx, func(int) order { return order{Verb: confirm, Key: h.key} })
	if err != nil {
		return err
	} else if s.objections(reports).why != "" || s.ledger.entries[h.key].outnumbers(h.set) {
		return s.dropHeld(ctx)
	}
	if err := s.admit(); err != nil {
		return err
	}
	against, err := s.commitHeld(ctx)
	if against.why != "" {
		s.ledger.object(h.key, against)
	}
	return err
}

// commitHeld takes a held set that is sure. One that may lack values stays held until a later set can tell.
func (s *Session) commitHeld(ctx context.Context) (objection, error) {
	h := s.held
	against, isKnown, err := (values{s}).judgeByNext(ctx, h.key, h.shape)
	if err != nil || !isKnown {
		return objection{}, err
	} else if against.why != "" {
		s.ledger.entries[h.key].isTorn = true
		return against, s.dropHeld(ctx)
	}
	s.held = nil
	return s.commit(ctx, h.set, h.shape)
}

// confirm objects if the program has gone back to the set that is staged. It may have deleted or packed any of its files by now.
func (w *watcher) confirm(key string) report {
	if open := w.openIn(key); open != "" {
		return report{Against: open + " is open again"}
	}
	for _, s := range w.staged.slices {
		refresh(s.Path)
	}
	if err := (savedSet{slices.Clone(w.staged.slices), w.staged.sums}).check(false); err != nil {
		return report{Against: err.Error()}
	}
	return report{}
}

// dropHeld leaves the set to be judged anew.
func (s *Session) dropHeld(ctx context.Context) error {
	s.ledger.entries[s.held.key].against, s.held = objection{}, nil
	_, err := s.askAll(ctx, discard)
	return err
}
