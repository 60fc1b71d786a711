package watched

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// savedSet tells whether a set is the same as the last that was saved.
type savedSet struct {
	label   string
	digests []uint64
}

// copied is a version of a set that the watchers have staged, and their reports of that.
type copied struct {
	set     *set
	version int
	reports []report
}

func (k *copied) is(c *set) bool { return k != nil && k.set == c && k.version == c.version }

// objection is why a set was not saved.
type objection struct {
	why     string
	passing bool
}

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
		case a := <-s.arrived:
			if err := s.hear(a); err != nil {
				return err
			} else if look == nil {
				look = time.After(settleFor)
			}
		case <-look:
			heard := s.sets.writes
			waiting, err := s.saveNewest(ctx, false)
			if err == nil && waiting == "" {
				err = s.copyAhead(ctx)
			}
			if look = nil; err != nil {
				return err
			} else if s.sets.writes != heard {
				look = time.After(settleFor)
			} else if waiting != "" {
				look = time.After(retryEvery)
			}
		}
	}
}

func (s *Session) finish(ctx context.Context) error {
	if _, err := s.askAll(ctx, flush); err != nil {
		return err
	}
	s.sets.prove()
	s.sets.finish()
	waiting, err := s.saveNewest(ctx, true)
	if waiting != "" {
		s.Say(waiting)
	}
	if err == nil && s.sets.saved < 0 {
		s.Say("the job wrote no complete set of " + strings.Join(s.Restart, ", ") + ", so it has no checkpoint")
	}
	return err
}

// saveNewest saves the newest set that it can, and says if a newer one may yet be saved.
func (s *Session) saveNewest(ctx context.Context, finished bool) (waiting string, err error) {
	// A copy in hand goes first. A newer set would displace it, and may be removed before it is read.
	if c := s.inHand(); c != nil && slices.Contains(s.sets.ready(), c) {
		if _, _, err := s.try(ctx, c, finished); err != nil {
			return "", err
		}
	}
	ready := s.sets.ready()
	for i, c := range ready {
		if c.settled != c.version && (i == 0 || s.fleeting) {
			if err := s.dropRemoved(ctx, ready[i:]); err != nil {
				return "", err
			}
		}
		if c.settled == c.version {
			continue
		}
		saved, later, err := s.try(ctx, c, finished)
		if waiting = cmp.Or(later, waiting); saved || err != nil {
			return waiting, err
		}
	}
	// The oldest would have been proven by now, unless its successors were heard of only during a save.
	if open := s.sets.open; len(open) > 2 && !open[len(open)-3].proven {
		if c := open[len(open)-3]; s.sets.missing(c) != "" {
			s.sayOnce(notSaved(c, s.sets.missing(c)))
		}
	}
	return waiting, nil
}

// try saves a set, gives it up, or says why it has to wait.
func (s *Session) try(ctx context.Context, c *set, finished bool) (saved bool, waiting string, err error) {
	version, against := c.version, objection{why: c.lacks}
	if against.why == "" {
		if against, err = s.save(ctx, c); err != nil {
			return false, "", err
		}
	}
	switch {
	case against.why == "":
		c.settled, s.sets.saved = version, c.step
	case !against.passing:
		c.settled = version
		s.Say(notSaved(c, against.why))
	default:
		if waiting = notSaved(c, against.why); c.proven && !finished {
			s.sayOnce(waiting)
		}
	}
	return against.why == "", waiting, nil
}

func notSaved(c *set, why string) string {
	return fmt.Sprintf("the set %s is not saved: %s", c.label, why)
}

func (s *Session) sayOnce(text string) {
	if !s.said[text] {
		s.said[text] = true
		s.Say(text)
	}
}

func (s *Session) stage(ctx context.Context, c *set) (err error) {
	shares := c.divide(len(s.Nodes), s.isShared)
	s.copied = &copied{set: c, version: c.version}
	s.copied.reports, err = s.ask(ctx, func(i int) order { return order{Verb: stage, Slices: shares[i]} })
	return err
}

// save copies a set between two inspections, and commits it if nothing has touched it meanwhile.
func (s *Session) save(ctx context.Context, c *set) (objection, error) {
	version := c.version
	if !s.copied.is(c) || s.objections(s.copied.reports).why != "" {
		if s.copied != nil {
			s.copied = nil
			if _, err := s.askAll(ctx, discard); err != nil {
				return objection{}, err
			}
		}
		if _, against, err := s.inspect(ctx, c, version); err != nil || against.why != "" {
			return against, err
		}
		if err := s.stage(ctx, c); err != nil {
			return objection{}, err
		}
	}
	staged := s.copied.reports
	s.copied = nil // what follows commits or discards it
	s.fleeting = s.fleeting || slices.ContainsFunc(staged, func(r report) bool { return r.Removed })
	inspected, against, err := s.inspect(ctx, c, version)
	if err != nil {
		return against, err
	}
	lengths, unclear := s.lengths(inspected)
	now := savedSet{label: c.label}
	for _, r := range staged {
		now.digests = append(now.digests, r.Digest)
	}
	unchanged := slices.Equal(now.digests, s.last.digests) && (s.matcher.rolling || now.label == s.last.label)
	if against = cmp.Or(against, s.objections(staged), unclear); against.why != "" || unchanged {
		_, err := s.askAll(ctx, discard)
		return against, err
	}
	committed, err := s.ask(ctx, func(i int) order {
		return order{Verb: commit, Step: c.step, Label: c.label, Lengths: lengths[i], Paths: inspected[i].Appended}
	})
	if against = s.objections(committed); against.why == "" {
		s.last = now
	}
	return against, err
}

func (s *Session) inspect(ctx context.Context, c *set, version int) ([]report, objection, error) {
	paths := make([][]string, len(s.Nodes))
	for at, f := range c.files {
		carer := s.carer(at.node, f.path)
		paths[carer] = append(paths[carer], f.path)
	}
	reports, err := s.ask(ctx, func(i int) order {
		return order{Verb: inspect, Label: c.label, Proven: c.proven, Paths: sorted(paths[i])}
	})
	against := s.objections(reports)
	switch {
	case err != nil:
	case s.sets.overwritten(c):
		against = objection{why: "the program wrote over it before it could be read"}
	case c.version != version:
		against = objection{"it changed while it was read", true}
	case against.why == "" && !c.proven:
		// A writer that died has closed its file too. The model's writers lived to write another set.
		for i, r := range reports {
			if r.Processes < s.sets.model.processes[i] {
				against = objection{"a process on " + s.Nodes[i].Name + " has gone", true}
			}
		}
	}
	return reports, against, err
}

func (s *Session) objections(reports []report) objection {
	for i, r := range reports {
		if r.Against != "" {
			return objection{"on " + s.Nodes[i].Name + ", " + r.Against, r.Passing}
		}
	}
	return objection{}
}

// lengths returns those of the outputs in each node's care. The node that appends to a file knows best.
func (s *Session) lengths(inspected []report) (lengths []map[string]int64, against objection) {
	for _, r := range inspected {
		own := map[string]int64{}
		maps.Copy(own, r.Lengths)
		lengths = append(lengths, own)
	}
	told := map[string]bool{}
	for i, r := range inspected {
		for _, path := range where(r.Appended, s.isShared) {
			bytes, existed := r.Lengths[path]
			delete(lengths[i], path)
			switch {
			case told[path] && (bytes == unknown || lengths[0][path] == bytes):
			case told[path] && lengths[0][path] != unknown:
				return nil, objection{why: "several nodes append to " + path + ", so its length at that step is not known"}
			case existed:
				lengths[0][path] = bytes
			default:
				delete(lengths[0], path)
			}
			told[path] = true
		}
	}
	for _, own := range lengths {
		for path, bytes := range own {
			if bytes == unknown {
				return nil, objection{why: "the length of " + path + " at that step is not known, as it grew again at once, or its writer's node writes no restart file"}
			}
		}
	}
	return lengths, objection{}
}
