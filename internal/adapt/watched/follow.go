package watched

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/errcode"
)

// Follow saves the sets that the program finishes. Once it has exited with success, finished
// gives the limits on the size of files that its processes ended with. Follow then saves the last one and returns.
func (s *Session) Follow(ctx context.Context, finished <-chan []uint64) error {
	var soon, retry <-chan time.Time
	for stirred := time.Now(); ; {
		if s.stirred && soon == nil {
			soon, stirred = time.After(settleFor), time.Now()
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case limits := <-finished:
			s.stumps.limits.add(limits...)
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

// saveNewest saves the newest set that is finished and whole. With ended, the program has exited with 0.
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
	if h := s.held; h != nil {
		for _, c := range sets {
			for p := range c.files {
				if c.key > h.key && h.later[p] != nil {
					h.later[p][c.key] = true
				}
			}
		}
		for _, later := range h.later {
			if len(later) < 2 && !ended {
				return nil
			}
		}
		s.held = nil
		if _, err := s.commit(ctx, h.set, h.own); err != nil {
			return err
		}
		return s.saveNewest(ctx, ended)
	}
	finished := s.finished(sets, ended)
	if err := s.measure(ctx, finished); err != nil {
		return err
	}
	for _, c := range finished {
		if c.step = max(s.step, 0) + int64(len(s.ledger.setsBefore(c.key))) + 1; s.naming == byStep {
			c.step, _ = strconv.ParseInt(c.label, 10, 64) // 18 digits always fit
		}
		against, err := s.save(ctx, c)
		if err != nil {
			return err
		} else if against.why == "" {
			break
		} else if s.ledger.object(c.key, against); against.kind == outage {
			break
		}
	}
	s.ledger.noteRemoved(present)
	s.notePartial(sets, ended)
	return nil
}

// measure notes the shapes of finished sets, while nothing else says what a whole one is like.
func (s *Session) measure(ctx context.Context, finished []set) error {
	for _, c := range slices.Backward(finished) {
		if e := s.ledger.entries[c.key]; e.shape == nil && s.whole == nil && (c.copied || s.Checker == "") {
			files, against, err := s.inspect(ctx, c.key, nil)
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

// save copies a finished set between two inspections, and commits it if it is whole and nothing has touched it meanwhile.
func (s *Session) save(ctx context.Context, c set) (objection, error) {
	if s.Admit != nil {
		if err := s.Admit(len(s.shared) < len(s.dirs())); err != nil {
			return objection{}, err
		}
	}
	if err := s.askForReaders(ctx); err != nil {
		return objection{}, err
	}
	before, against, err := s.inspect(ctx, c.key, nil)
	if err == nil && against.why == "" {
		against, err = s.judge(ctx, c, before)
	}
	if err != nil || against.why != "" {
		return against, err
	} else if c.step == 0 && len(s.output) > 0 && c.proof != exited {
		return objection{why: "a script takes step 0 for the start, and would append that step's output again", kind: harmless}, nil
	}
	own := s.shapeOf(c.key, before)
	if err := s.input.checkRemade(ctx, s, own); err != nil {
		return against, err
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
	after, against, err := s.inspect(ctx, c.key, lengths)
	if err != nil {
		return against, err
	} else if against.why == "" && !slices.EqualFunc(before, after, alike) {
		against = changedMeanwhile
	}
	if against = cmp.Or(against, s.objections(staged)); against.why != "" {
		_, err := s.askAll(ctx, discard)
		return against, err
	}
	if s.Done != "" || s.Checker != "" || s.naming == byRename || s.ended {
		return s.commit(ctx, c, own)
	}
	s.held, s.stirred = &heldSet{c, own, map[part]map[string]bool{}}, true
	for p := range c.files {
		s.held.later[p] = map[string]bool{}
	}
	return objection{}, nil
}

// heldSet has been copied. A death closes files too, so it is committed only once each part has begun two later sets.
type heldSet struct {
	set
	own   shape
	later map[part]map[string]bool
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
	o := order{Verb: commit, Step: c.step, Label: c.label, Read: s.resumed == readSet, Began: s.began, Foreign: !c.own}
	var loud bool
	if o.Hold, loud = s.hold(); s.Prune {
		o.Superseded = slices.Clone(s.prunable)
		for _, key := range s.ledger.setsBefore(c.key) {
			if e := s.ledger.entries[key]; e.own {
				o.Superseded = append(o.Superseded, e.label)
			}
		}
	}
	if e := s.ledger.entries[c.key]; s.Saving != nil && e != nil && e.isSet {
		s.Saving(c.step, e.written)
	}
	committed, err := s.ask(ctx, func(int) order { return o })
	if against := s.objections(committed); err != nil || against.why != "" {
		return against, err
	}
	if loud {
		s.Say(o.Hold + "; it is saved, and the checkpoint before it is pinned")
	} else if o.Hold != "" {
		_ = thinHolds(ctx, s.Store, s.began) // the next launch tries again
	}
	if s.resumed == unreadSet {
		s.resumed = settled
	}
	if s.step, s.whole, s.prunable = c.step, own, nil; c.own {
		s.prunable = []string{c.label}
	}
	if in := s.input; in != nil && in.Read != "" {
		in.doubtedSet = doubtedSet{}
		_ = recordInput(ctx, s.Files, in) // or a start after a reset may be refused
	}
	s.input = nil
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

// inspect returns the files of a set that are in each node's care. With lengths, it also has the outputs marked.
func (s *Session) inspect(ctx context.Context, key string, lengths []map[string]int64) (files [][]slice, against objection, err error) {
	reports, err := s.ask(ctx, func(i int) order {
		if lengths == nil {
			return order{Verb: inspect, Key: key, Ended: s.ended}
		}
		return order{Verb: reinspect, Key: key, Ended: s.ended, Lengths: lengths[i]}
	})
	return filesIn(reports), cmp.Or(s.objections(reports), s.stumps.judge(s.matcher, key, reports)), err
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
