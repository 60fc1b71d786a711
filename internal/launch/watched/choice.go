package watched

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/format/pb"
)

// Which of the proven sets is saved, and what becomes of one that is in doubt.

// startFrom takes the files that were there when a job with no checkpoint was launched.
func (s *sets) startFrom(paths []string) {
	if s.naming.reused() {
		return
	}
	newest := ""
	for _, path := range paths {
		n, _ := s.parse(path)
		if n.key > newest {
			newest, s.model.Start = n.key, map[string]bool{}
		}
		if s.seal != "" {
			n.part = strings.TrimSuffix(n.part, ".gz") // the solver may write it either way
		}
		if n.key == newest {
			s.model.Start[n.part] = false
		}
	}
}

// lacking returns the required parts that a set does not have.
func (s *sets) lacking(c *set) []string {
	has := map[string]bool{}
	for at := range c.files {
		has[at.part] = true
	}
	return where(s.model.required(), func(part string) bool { return !has[part] })
}

// saveNewest offers the proven sets to save, until it has no objection to one.
func (s *sets) saveNewest(finished bool, save func(*set) (objection, error)) error {
	s.measurePeriod()
	ready := s.ready(finished)
	var whole, lacking []*set // newest first
	for _, c := range slices.Backward(ready) {
		if c.between = len(s.lacking(c)) > 0 || s.isUnsealed(c) || s.isPremature(c); c.between {
			c.doubted, lacking = true, append(lacking, c)
			continue
		}
		// Sets that came before the program first wrote a required part count too.
		if whole = append(whole, c); c.number > s.lastWhole && len(s.model.required()) > 0 {
			s.model.Gap, s.lastWhole = max(s.model.Gap, c.number-s.lastWhole-1), c.number
		}
	}
	slices.Reverse(whole)
	slices.Reverse(lacking)
	whole, lacking = whole[:min(len(whole), keptSets)], lacking[:min(len(lacking), keptSets)]
	// With nothing to go by, the newest could be a stump. So the oldest goes first, and serves to judge it.
	if s.model.usual == nil && len(whole) > 1 {
		if _, err := s.try(whole[len(whole)-1], save); err != nil {
			return err
		}
	}
	for _, tier := range [][]*set{whole, lacking} {
		for _, c := range tier {
			if saved, err := s.try(c, save); err != nil {
				return err
			} else if saved {
				break
			}
		}
	}
	for _, c := range ready[min(keptSets, len(ready)):] {
		// Sets that are no restart sets must not push out one that waits.
		waiting := slices.ContainsFunc(whole, func(w *set) bool { return w.step <= c.step && w.against.passing })
		if !waiting && slices.Contains(s.open, c) {
			s.drop(c)
			break
		}
	}
	return nil
}

func (s *sets) try(c *set, save func(*set) (objection, error)) (saved bool, err error) {
	// A renamed set is tried before it is known to be the last.
	if c.tried == c.version && !c.against.passing && !c.last || !slices.Contains(s.open, c) {
		return false, nil
	}
	version := c.version
	against, err := save(c)
	if c.tried, c.against = version, against; err != nil || against.why != "" {
		return false, err
	}
	s.drop(c)
	s.saved, s.passed, s.begun = c.step, row{}, 0
	return true, nil
}

// row counts sets in a row that were passed over, and those of them that had all required parts.
type row struct{ all, short int }

// rowBefore returns the row that ends before a place in open.
func (s *sets) rowBefore(end int) row {
	r := s.passed
	for _, c := range s.open[:end] {
		if !c.doubted && c.proven {
			r = row{}
		} else if c.doubted {
			if r.all++; !c.between {
				r.short++
			}
		}
	}
	return r
}

// unfit says what speaks against a set before any of its files is looked at.
func (s *sets) unfit(c *set, finished bool, now time.Time) objection {
	if why := s.missing(c); why != "" {
		return objection{why: why}
	} else if f := s.shape(c); s.passesOver(c, f) {
		return objection{why: f.why, routine: c.between && s.model.Gap > 0 || s.isUnsealed(c) || s.isPremature(c)}
	}
	return s.paired(c, finished, now)
}

// shape says what a set lacks, by its files' names alone.
func (s *sets) shape(c *set) (f shortfall) {
	if s.isUnsealed(c) {
		return shortfall{why: "it has no " + s.seal + ", so it is no restart set", passes: math.MaxInt, grave: true, firm: true, final: true}
	} else if s.isPremature(c) {
		return shortfall{why: "it seems to hold only a function object's fields", passes: math.MaxInt}
	} else if lacking := s.lacking(c); len(lacking) > 0 && s.model.Doubt != "" {
		return shortfall{why: "it has no " + lacking[0]}
	} else if len(lacking) > 0 {
		f = shortfall{why: "it has no " + lacking[0] + ", which the job's restart sets have", passes: 2 + 2*s.model.Gap, grave: true, firm: true, final: true}
		if slices.ContainsFunc(s.after(c), func(later *set) bool { return len(s.lacking(later)) < len(lacking) }) {
			f.passes = math.MaxInt
		}
		return f
	}
	i := slices.Index(s.open, c)
	for _, neighbour := range s.open[max(i-1, 0):min(i+2, len(s.open))] {
		if part := neighbour.lacks(c); part != "" && s.model.usual == nil {
			f = shortfall{why: "it has no " + part, passes: 1, firm: true}
		}
	}
	return f
}

// passesOver reports whether a shortfall keeps a set from being saved.
func (s *sets) passesOver(c *set, f shortfall) bool {
	r := s.rowBefore(slices.Index(s.open, c))
	if f.grave && !c.between {
		r.all = r.short
	}
	if f.why == "" || !f.firm && c.last || r.all >= f.passes {
		return false
	}
	c.doubted = true
	return true
}

// verdict is what follows from a set's sizes.
type verdict struct {
	against string
	hold    string // the note for a pin of the checkpoint before it
	pin     bool   // there is none, so its own pin stands for the doubt
	model   model  // once it is saved
}

// longestNote is what a pin's note may hold.
const longestNote = 200

func (s *sets) judge(c *set, sizes map[place]int64, run string) verdict {
	var known shortfall
	if len(s.lacking(c)) > 0 {
		known = s.shape(c)
	}
	f, next, hold := s.model.judge(c, sizes, known)
	if passed := s.passesOver(c, f); passed && (!c.last || f.final) {
		return verdict{against: f.why}
	} else if passed {
		// No later set can settle it, and a rerun would write the same. So the user must.
		f, next, hold = s.model.judge(c, sizes, shortfall{why: f.why, grave: true, firm: true})
	}
	if c.step == 0 && len(s.output) > 0 && !c.last {
		s.model = next // it still serves to judge the next
		return verdict{against: "a script takes step 0 for the start, and would append that step's output again"}
	}
	v := verdict{model: next}
	if hold && (s.saved >= 0 || f.grave) {
		note := fmt.Sprintf("the set %s of %s may be unfinished: %s", c.title(), run, f.why)
		v.hold = strings.ToValidUTF8(note[:min(len(note), longestNote)], "")
	}
	if hold && f.grave {
		v.model.Doubt, v.model.Held, v.model.Alone = v.hold, s.saved, s.saved < 0
		if v.model.Alone {
			v.model.Held, v.hold, v.pin = c.step, "", true
		}
	}
	if !c.assumed {
		v.model.Assumed = 0
	}
	return v
}

// unsaved returns the newest set that should have been saved and is not, or nil. A program
// may end with a set that has none of its restart files, or only fields, if it has written such sets between others.
func (s *sets) unsaved() *set {
	required := len(s.model.required())
	for _, c := range slices.Backward(s.open) {
		between := required > 0 && len(s.lacking(c)) == required || s.hasOnlyFields(c)
		if !s.isUnsealed(c) && (s.model.Gap == 0 || !between || s.saved < 0) {
			return c
		}
	}
	return nil
}

// settleDoubt fails while the newest checkpoint is in doubt. The user vouches for it by unpinning the one that was held.
func (s *Session) settleDoubt(ctx context.Context, harm string) error {
	m := &s.sets.model
	if m.Doubt == "" {
		return nil
	}
	leader, err := operator.Dial(ctx, s.Store)
	if err != nil {
		return err
	}
	defer leader.Close()
	ctx, cancel := context.WithTimeout(ctx, maxStall)
	defer cancel()
	answer, err := leader.Do(ctx, &pb.Command{Verb: pb.Command_LIST})
	if err != nil {
		return fmt.Errorf("list the pins: %w", err)
	}
	for _, held := range slices.Backward(answer.Checkpoints) {
		// The user may have given the pin another note.
		if held.Pinned && held.Step == m.Held && m.Alone {
			return errcode.New(errcode.Unsafe, "%s, since %s. The job has no earlier checkpoint. To start over, run `kedge reset`, and remove its sets and outputs; "+
				"if the smaller sets are whole, run `kedge unpin %d`", harm, m.Doubt, held.Id)
		} else if held.Pinned && (held.PinNote == m.Doubt || held.Step == m.Held) {
			return errcode.New(errcode.Unsafe, "%s, since %s. To go back to step %d, run `kedge rollback %d`; if the smaller sets are whole, run `kedge unpin %[4]d`",
				harm, m.Doubt, held.Step, held.Id)
		}
	}
	m.vouch()
	return nil
}
