package watched

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/errcode"
)

// Follow saves the sets that the program finishes. Close finished once it has exited with success.
// Follow then saves the last one and returns.
func (s *Session) Follow(ctx context.Context, finished <-chan struct{}) error {
	var soon, retry <-chan time.Time
	for stirred := time.Now(); ; {
		if s.stirred && soon == nil {
			soon, stirred = time.After(settleFor), time.Now()
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-finished:
			return s.finish(ctx)
		case <-s.strays.due:
			s.sayStrays()
			continue
		case a := <-s.arrived:
			if err := s.hear(a); err != nil {
				return err
			}
			continue
		case <-s.readersDue:
			if err := s.askForReaders(ctx); err != nil {
				return err
			}
		case <-soon:
		case <-retry:
		}
		soon, retry, s.stirred = nil, nil, false
		if err := s.saveNewest(ctx, false); err != nil {
			return err
		} else if why := s.ledger.hopeless(); why != "" {
			return errcode.New(errcode.Unsafe, "the job would run unprotected, since %s", why)
		} else if pending, _ := s.ledger.count(waiting, outage); pending > 0 || s.fixed.isSuspect() {
			retry = time.After(min(max(time.Since(stirred)/4, listSoonest), retryLatest))
		}
	}
}

func (s *Session) finish(ctx context.Context) error {
	s.ended = true
	if err := s.saveNewest(ctx, true); err != nil {
		return err
	} else if err := s.lookElsewhere(ctx); err != nil {
		return err
	} else if unsaved, why := s.ledger.count(waiting, short, gone, partial, outage); unsaved > 0 {
		return errcode.New(errcode.Unsafe, "the program exited with 0, but %s", why)
	}
	if s.sayStrays(); s.step < 0 {
		s.Say("the job wrote no set of " + strings.Join(s.Restart, ", ") + ", so it has no checkpoint")
	}
	if s.behind != "" {
		return errcode.New(errcode.Unsafe, "the program exited with 0, but %s", backwards(s.behind))
	}
	return nil
}

// saveNewest saves the newest set that is finished and whole, after any that the rule names. With ended, the program has exited with 0.
func (s *Session) saveNewest(ctx context.Context, ended bool) error {
	if s.naming == byRename {
		return s.saveVersion(ctx, ended)
	}
	sets, err := s.look(ctx)
	if err != nil {
		return err
	}
	present := map[string]bool{}
	for _, c := range sets {
		present[c.key] = s.lacks(c) == ""
		s.ledger.meet(c, present[c.key])
	}
	finished := s.finished(sets, ended)
	for _, c := range finished {
		s.ledger.entries[c.key].isFinished = true
	}
	if err := s.measure(ctx, finished); err != nil {
		return err
	} else if err := s.chooser.checkSmaller(ctx, finished); err != nil {
		return err
	} else if err := s.settleHeld(ctx, finished); err != nil {
		return err
	}
	// The sets that are sure are saved at once, and a later one is then copied.
	unsure := finished
	if newest := slices.IndexFunc(finished, s.isSure); newest >= 0 {
		unsure = finished[:newest]
	}
	last, err := s.chooser.saveSome(ctx, slices.DeleteFunc(slices.Clone(finished), func(c set) bool { return !s.isSure(c) }))
	if err == nil && last.kind != outage {
		_, err = s.chooser.saveSome(ctx, unsure)
	}
	if err != nil {
		return err
	}
	s.ledger.noteRemoved(present)
	s.notePartial(sets, ended)
	s.chooser.noteOverdue()
	return nil
}

// measure notes the shapes of finished sets, until the job has a whole one. A check of their format does not notice a missing file.
func (s *Session) measure(ctx context.Context, finished []set) error {
	for _, c := range slices.Backward(finished) {
		if e := s.ledger.entries[c.key]; e.shape == nil && s.whole == nil && c.copied && s.readsFiles() {
			files, against, err := s.inspect(ctx, c.key)
			if err != nil {
				return err
			} else if against.why == "" {
				e.shape = s.shapeOf(c.key, files)
			}
		}
	}
	return nil
}

// notePartial objects to the labels that have never had every pattern and rank, but for those that may still be written. The log names only the first.
func (s *Session) notePartial(sets []set, ended bool) {
	hasSets := s.step >= 0 || len(s.ledger.sets()) > 0
	for i, c := range sets {
		if e := s.ledger.entries[c.key]; e != nil && !e.isSet && (ended || i+2 < len(sets)) {
			against := objection{s.lacks(c), partial, s.toldPartial}
			if s.isBetweenSets(c) && (hasSets || !ended) {
				against.kind = harmless
			}
			s.ledger.object(c.key, against)
			s.toldPartial = true
		}
	}
}

func (s *Session) admit() error {
	if s.Admit == nil {
		return nil
	}
	return s.Admit(len(s.shared) < len(s.dirs()))
}

// save copies a finished set between two inspections. If it is whole and nothing has touched it meanwhile, it is committed or held.
func (s *Session) save(ctx context.Context, c set) (objection, error) {
	if err := s.admit(); err != nil {
		return objection{}, err
	}
	if err := s.askForReaders(ctx); err != nil {
		return objection{}, err
	}
	before, against, err := s.inspect(ctx, c.key)
	if err == nil && against.why == "" {
		against, err = s.judge(ctx, c, before)
	}
	if err != nil || against.why != "" {
		return against, err
	} else if c.step == 0 && len(s.output) > 0 && !c.isLast {
		return objection{why: "a script takes step 0 for the start, and would append that step's output again", kind: harmless}, nil
	}
	lengths, against, err := s.lengths(ctx, c, writtenNs(before))
	if err != nil || against.why != "" {
		return against, err
	}
	shares := divide(before, s.isShared)
	staged, err := s.ask(ctx, func(i int) order { return order{Verb: stage, Slices: shares[i]} })
	if err != nil {
		return against, err
	}
	after, against, err := s.reinspect(ctx, c, lengths)
	if err != nil {
		return against, err
	} else if against.why == "" && !slices.EqualFunc(before, after, alike) {
		against = changedMeanwhile
	}
	if against = cmp.Or(against, s.objections(staged)); against.why != "" {
		_, err := s.askAll(ctx, discard)
		return against, err
	}
	own := s.shapeOf(c.key, before)
	if s.isSure(c) {
		s.held = &heldSet{c, own}
		return s.commitHeld(ctx)
	}
	s.holdBack(c, own)
	return objection{}, nil
}

func writtenNs(files [][]slice) (newest int64) {
	for _, f := range slices.Concat(files...) {
		newest = max(newest, f.ModifiedNs)
	}
	return newest
}

func (s *Session) commit(ctx context.Context, c set, own shape) (objection, error) {
	if err := s.lookElsewhere(ctx); err != nil {
		return objection{}, err
	}
	o := order{Verb: commit, Step: c.step, Label: c.label, Read: s.resumed == readSet, Began: s.began, Foreign: !c.own, Paths: s.packed, Later: s.later}
	hold := holdFor(s, c, own)
	if o.Hold, o.Ended = hold.note, s.ended && s.ledger.setsAfter(c.key) == 0; s.Prune {
		o.Superseded = s.chooser.superseded(c.key)
	}
	if e := s.ledger.entries[c.key]; s.Saving != nil && e != nil && e.isSet {
		if err := s.Saving(c.step, e.written); err != nil {
			return objection{}, err
		}
	}
	committed, err := s.ask(ctx, func(int) order { return o })
	if against := s.objections(committed); err != nil || against.why != "" {
		return against, err
	}
	if hold.loud != "" {
		s.Say(hold.loud + "; it is saved, and the checkpoint before it is pinned")
	}
	if worths(hold.note) != nil {
		_ = thinHolds(ctx, s.Store, hold.note, s.step) // the next such pin tries again
	}
	if s.resumed == unreadSet {
		s.resumed = settled
	}
	if s.step, s.whole, s.prunable = c.step, own, nil; c.own {
		s.prunable = []string{c.label}
	}
	s.chooser.sayPassedOver(c)
	s.ledger.saved(c.key)
	_, err = s.ask(ctx, func(int) order { return order{Verb: release, Key: c.key, Superseded: o.Superseded} })
	return objection{}, err
}

func (s *Session) lookElsewhere(ctx context.Context) error {
	if s.Elsewhere == nil {
		return nil
	}
	return s.Elsewhere(ctx, s.shared)
}

// inspect returns the files of a set that are in each node's care.
func (s *Session) inspect(ctx context.Context, key string) (files [][]slice, against objection, err error) {
	reports, err := s.ask(ctx, func(int) order { return order{Verb: inspect, Key: key} })
	return filesIn(reports), s.objections(reports), err
}

func filesIn(reports []report) (files [][]slice) {
	for _, r := range reports {
		files = append(files, r.Files)
	}
	return files
}

func (s *Session) objections(reports []report) objection {
	for i, r := range reports {
		if r.Against != "" {
			return objection{why: "on " + s.Nodes[i].Name + ", " + r.Against, kind: r.Kind}
		}
	}
	return objection{}
}
