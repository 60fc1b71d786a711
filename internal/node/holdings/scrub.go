package holdings

import (
	"errors"
	"slices"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/tier"
)

const (
	// A round verifies so many bytes, which takes a core about 10 ms.
	scrubBytes = 16 << 20
	// It takes more while files are left that an earlier agent wrote. That one may have found damage, and have been unable to mark it.
	firstScrubBytes = 256 << 20
)

// scrubber verifies the files that the store lacks, a little at a time. A rotten copy would otherwise count as a domain until it was needed.
type scrubber struct {
	set       *Set
	line      []*Holding // for this lap
	chunk     int        // the next of the first in line
	inherited bool       // this is the first lap
}

// scrubFiles begins with those that were found on the disk. It ends with the agent.
func (set *Set) scrubFiles(found []*Holding) {
	s := &scrubber{set: set, line: found, inherited: true}
	for {
		select {
		case <-tick.Chore(tick.Chores, scratchPeriod):
			s.round()
		case <-set.Life.Done():
			return
		}
	}
}

func (s *scrubber) round() {
	s.set.Lock()
	told := s.set.Orders.Copies > 0
	if s.set.Unlock(); !told { // only a leader can say what the store has
		return
	}
	budget := scrubBytes
	if s.inherited {
		budget = firstScrubBytes
	}
	for len(s.line) > 0 && budget > 0 {
		if s.goOn(s.line[0], &budget) {
			s.line, s.chunk = slices.Delete(s.line, 0, 1), 0
		}
	}
	if len(s.line) == 0 {
		s.line, s.inherited = s.set.files(), false
	}
}

// goOn spends some of the budget on a file, and reports whether it is done with that.
func (s *scrubber) goOn(h *Holding, budget *int) bool {
	set, x := s.set, h.Index
	set.Lock()
	needless := set.all[x.ID] != h || slices.Contains(set.Orders.Dispensable, x.ID) || set.isReported(x.ID, set.Name)
	set.Unlock()
	if needless {
		return true
	}
	for refs := x.Refs(); s.chunk < len(refs); s.chunk++ {
		if *budget <= 0 {
			return false
		}
		*budget -= max(x.Len(refs[s.chunk]), tier.Block)
		if err := s.verify(x, refs[s.chunk]); err != nil {
			if errors.Is(err, bundle.ErrCorrupt) && set.Get(x.ID) == h { // any other error is for the probe to judge
				set.ReportDamage(x.ID, set.Name, err)
			}
			break
		}
	}
	return true
}

func (s *scrubber) verify(x *bundle.Index, ref bundle.Ref) error {
	p, release, err := s.set.ReadHeld(s.set.Life, x, ref)
	if err != nil {
		return err
	}
	defer release()
	return s.set.Sched.Do(x.Len(ref), func() error {
		_, err := s.set.Seal(x, ref, p)
		return err
	})
}
