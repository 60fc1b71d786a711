package watched

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/errcode"
)

// objection is why a set was not saved.
type objection struct {
	why     string
	passing bool // it may pass with no further write to the set
	lasting bool // later sets may fare no better
	routine bool // the program writes such sets all the time, so the log names only the first
	outage  bool // it is Kedge's own trouble
}

const (
	// keptSets is how many proven sets wait to be saved.
	keptSets = 8
	// hopeless is how many sets in a row, with a lasting objection each, end a job that has used up its patience.
	hopeless = 3
)

// Follow saves each set that the program completes. Once finished is closed, which
// says that it exited with success, Follow saves the last one and returns.
func (s *Session) Follow(ctx context.Context, finished <-chan struct{}) error {
	var look <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-finished:
			return s.finish(ctx)
		case <-s.strays.due:
			s.sayStrays()
		case a := <-s.arrived:
			if err := s.hear(a); err != nil {
				return err
			} else if look == nil {
				look = time.After(settleFor)
			}
		case <-look:
			heard := s.sets.writes
			if err := s.saveNewest(ctx, false); err != nil {
				return err
			} else if err := s.checkHope(); err != nil {
				return err
			}
			look = nil
			if s.sets.writes != heard {
				look = time.After(settleFor)
			} else if slices.ContainsFunc(s.sets.open, func(c *set) bool { return c.against.passing }) {
				look = time.After(max(retryEvery, time.Since(s.sets.newest().seen)/4))
			}
		}
	}
}

func (s *Session) finish(ctx context.Context) error {
	if _, err := s.ask(ctx, func(int) order { return order{Verb: flush, Finished: true} }); err != nil {
		return err
	} else if err := s.saveNewest(ctx, true); err != nil {
		return err
	} else if c := s.sets.unsaved(); c != nil {
		return errcode.New(errcode.Unsafe, "the program exited with 0, but %s", notSaved(c))
	} else if behind := s.sets.behind; len(behind) > 0 {
		return errcode.New(errcode.Unsafe, "the program exited with 0, but %s", behind[len(behind)-1])
	} else if err := s.settleDoubt(ctx, "the program exited with 0, but its last set may be unfinished"); err != nil {
		return err
	}
	if s.sayStrays(); s.sets.saved < 0 {
		s.Say("the job wrote no set of " + strings.Join(s.Restart, ", ") + ", so it has no checkpoint")
	}
	return nil
}

// saveNewest saves the newest set that it can.
func (s *Session) saveNewest(ctx context.Context, finished bool) error {
	if path := s.sets.inPlace(); path != "" {
		// The writer's node may be about to tell of a rename.
		if _, err := s.askAll(ctx, flush); err != nil {
			return err
		} else if s.sets.renames[path] < 0 {
			return errcode.New(errcode.Invalid, "%s is written in place, so a crash could leave no whole version of it; have the program write "+
				"another file and rename that, or put a step, a time or a slot in the name", path)
		}
	}
	if err := s.judgeTrial(ctx, finished); err != nil {
		return err
	}
	floor := s.sets.floor
	err := s.sets.saveNewest(finished, func(c *set) (objection, error) {
		before := c.against
		against, err := s.save(ctx, c, finished)
		if against.why == "" || against.outage {
			s.hopeful = time.Time{}
		}
		if c.against = against; err == nil && against.why != "" && against.why != before.why && against != changedMeanwhile && against != unpaired {
			if !against.routine || !slices.Contains(s.routine, against.why) {
				s.Say(notSaved(c))
			}
			if against.routine && !slices.Contains(s.routine, against.why) {
				s.routine = append(s.routine, against.why)
			}
		}
		return against, err
	})
	if err != nil {
		return err
	}
	if s.sets.floor == floor {
		return nil
	}
	_, err = s.ask(ctx, func(int) order { return order{Verb: release, Key: s.sets.floor} })
	return err
}

// checkHope ends a job whose sets can never be saved, while little work is at stake.
func (s *Session) checkHope() error {
	if path := s.sets.loneSlot(); path != "" {
		c, why := s.sets.open[0], path+" is written again and again, and no other slot takes a turn; if a file is renamed to it, give --watch that exact name"
		if c.against.why != why {
			c.against.why = why
			s.Say(notSaved(c))
		} else if time.Since(c.seen) > patience {
			return unprotected(c)
		}
	}
	if why := s.sets.mispaired(); why != "" {
		return errcode.New(errcode.Unsafe, "%s", why)
	}
	unsaved := 0
	for i, b := range s.sets.behind {
		if !b.said && (b.isUnsaved() || i == 0) {
			s.sets.behind[i].said = true
			s.Say(b.note())
		}
		if !b.isUnsaved() {
			continue
		} else if unsaved++; unsaved >= hopeless && b.heard.Sub(s.sets.behind[0].heard) > patience {
			return errcode.New(errcode.Unsafe, "the job would run unprotected, since %s", b)
		}
	}
	lost := s.sets.lost(s.Say)
	if len(lost) > 0 && s.hopeful.IsZero() {
		s.hopeful = time.Now().Add(patience)
	}
	if len(lost) >= hopeless && time.Now().After(s.hopeful) {
		return unprotected(lost[len(lost)-1])
	}
	return nil
}

func unprotected(c *set) error {
	return errcode.New(errcode.Unsafe, "the job would run unprotected, since %s", notSaved(c))
}

func notSaved(c *set) string {
	return fmt.Sprintf("the set %s is not saved: %s", c.title(), c.against.why)
}

var changedMeanwhile = objection{why: "it changed while it was read", passing: true, lasting: true}

// save copies a set between two inspections, and commits it if nothing has touched it meanwhile.
func (s *Session) save(ctx context.Context, c *set, finished bool) (objection, error) {
	if against := s.sets.unfit(c, finished, time.Now()); against.why != "" {
		return against, nil
	}
	if err := s.askForReaders(ctx); err != nil {
		return objection{}, err
	}
	version := c.version
	before, against, err := s.inspect(ctx, c, version, make([]map[string]int64, len(s.Nodes)))
	if err != nil || against.why != "" {
		return against, err
	}
	lengths, against := s.lengths(before)
	if against.why != "" {
		return against, nil
	} else if s.isAssumed(before) && !s.sets.mayAssume(c) {
		return lateAssumed, nil
	}
	files := make([][]slice, len(before))
	for i, r := range before {
		files[i] = slices.Clone(r.Files)
	}
	c.ended = map[place]bool{}
	s.eachPart(c.key, files, func(at place, f slice) { c.ended[at] = f.Ended })
	v := s.sets.judge(c, s.sizes(c.key, files), s.Run)
	if v.against != "" {
		return objection{why: v.against}, nil
	}
	for at, versions := range s.sets.pointers {
		if pointer := s.sets.versionFor(versions, c); pointer != nil {
			others := slices.DeleteFunc(files[at.node], func(f slice) bool { return f.Path == pointer.Path }) // it may also have looked unchanged
			files[at.node] = append(others, *pointer)
		}
	}
	shares := divide(files, s.isShared)
	staged, err := s.ask(ctx, func(i int) order { return order{Verb: stage, Slices: shares[i]} })
	if err != nil {
		return against, err
	}
	after, against, err := s.inspect(ctx, c, version, lengths)
	if err != nil {
		return against, err
	}
	if against.why == "" && !slices.EqualFunc(before, after, func(a, b report) bool { return slices.Equal(a.Files, b.Files) }) {
		against = changedMeanwhile
	}
	if against = cmp.Or(against, s.objections(staged)); against.why != "" {
		_, err := s.askAll(ctx, discard)
		return against, err
	}
	if v.hold == "" && s.resumed == unreadSet && s.matcher.naming != byStep {
		v.hold = "the job was not seen to read the set that it was given, so its next set may not continue that"
	}
	models := v.model.shares(len(s.Nodes))
	models[0].Read = s.resumed == readSet
	s.sets.keepRivals(c, models)
	committed, err := s.ask(ctx, func(i int) order {
		return order{Verb: commit, Step: c.step, Label: c.label, Model: models[i], Hold: v.hold, Pin: v.pin}
	})
	if against = s.objections(committed); err != nil || against.why != "" {
		return against, err
	}
	s.Trials.forget()
	if s.sets.model, s.trial = v.model, nil; s.resumed == unreadSet {
		s.resumed = settled
	}
	s.eachPart(c.key, files, func(_ place, f slice) { s.sets.wentOn(f.ModifiedNs) })
	if c.last && !slices.ContainsFunc(s.sets.behind, behind.isUnsaved) {
		s.sets.behind = nil
	}
	if v.hold != "" {
		s.Say(v.hold + "; it is saved, and the checkpoint before it is pinned")
	} else if v.pin {
		s.Say(v.model.Doubt + "; it is saved and pinned")
	}
	return against, nil
}

// eachPart visits those of each node's files that are parts of the set with a key.
func (s *Session) eachPart(key string, files [][]slice, visit func(at place, f slice)) {
	for i, own := range files {
		for _, f := range own {
			if n, _ := s.matcher.parse(f.Path); !n.pointer && n.key == key && !f.Unheard {
				visit(place{s.carer(i, f.Path), n.part}, f)
			}
		}
	}
}

func (s *Session) sizes(key string, files [][]slice) map[place]int64 {
	sizes := map[place]int64{}
	s.eachPart(key, files, func(at place, f slice) { sizes[at] = f.Bytes })
	return sizes
}

func (s *Session) inspect(ctx context.Context, c *set, version int, lengths []map[string]int64) ([]report, objection, error) {
	paths, beside := make([][]string, len(s.Nodes)), s.sets.beside(c)
	for at, f := range c.files {
		carer := s.carer(at.node, f.path)
		paths[carer] = append(paths[carer], f.path)
	}
	reports, err := s.ask(ctx, func(i int) order {
		return order{Verb: inspect, Key: c.key, AfterNs: c.afterNs, Beside: beside, Paths: sorted(paths[i]), Lengths: lengths[i]}
	})
	switch {
	case err != nil:
		return nil, objection{}, err
	case s.sets.overwritten(c):
		return nil, objection{why: "the program wrote over it before it could be read", lasting: true}, nil
	case c.version != version:
		return nil, changedMeanwhile, nil
	}
	return reports, s.objections(reports), nil
}

func (s *Session) objections(reports []report) objection {
	for i, r := range reports {
		if r.Against != "" {
			return objection{why: "on " + s.Nodes[i].Name + ", " + r.Against, passing: r.Passing, lasting: !r.Outage, outage: r.Outage}
		}
	}
	return objection{}
}
